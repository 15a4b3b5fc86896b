"""Authorities, and the steps of the operator's guide that use them."""

import subprocess

from daemon_network import VENTOCTL


def run_ventoctl(*arguments):
    return subprocess.check_output([VENTOCTL, *arguments], text=True)


class Authority:
    def __init__(self, path):
        self.path = path
        path.write_text(run_ventoctl("authority", "keygen"))
        self.public_key = run_ventoctl("authority", "public", path).strip()

    def enroll_key(self, public_key, *prefixes):
        flags = [flag for prefix in prefixes for flag in ("--announce", prefix)]
        return run_ventoctl("enroll", "--authority-key", self.path, *flags, public_key)

    def enroll_host(self, host, *prefixes):
        get_certificate_path(host).write_text(self.enroll_key(get_public_key(host), *prefixes))

    def revoke_keys(self, host, *public_keys):
        result = host.run_ventoctl("revoke", "--authority-key", self.path, *public_keys)
        assert result.returncode == 0, result.stderr


def get_public_key(host):
    return host.get_report("status")["public_key"]


def get_certificate_path(host):
    return host.directory / "certificate"


def format_settings(host, authorities=(), has_mesh_key=False):
    """Returns the configuration of `host`, with its certificate if it has one."""
    text = f'key-file = "{host.key_path}"\n' if has_mesh_key else ""
    text += f"authorities = {[authority.public_key for authority in authorities]}\n"
    if authorities and get_certificate_path(host).exists():
        text += f'certificate-file = "{get_certificate_path(host)}"\n'
    return text
