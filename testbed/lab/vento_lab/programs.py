"""Locations of the programs that the lab runs."""

import os
import shutil
from pathlib import Path

from .errors import LabError


def get_program_path(name: str) -> Path:
    """Returns a Vento program in $VENTO_BIN_DIR, by default build/bin of the source tree."""
    directory = Path(os.environ.get("VENTO_BIN_DIR", Path(__file__).parents[3] / "build" / "bin"))
    path = (directory / name).resolve()
    if not path.is_file():
        raise LabError(f"{path} does not exist; run 'make build'")
    return path


def find_system_program(name: str, package: str) -> Path:
    """Searches $PATH, and /usr/sbin, which an unprivileged user's $PATH omits."""
    path = shutil.which(name, path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin"]))
    if path is None:
        raise LabError(f"{name} is not installed; install the package {package}")
    return Path(path)
