"""The scenario operations on the daemons' state directories."""

import random
import shutil
from collections.abc import Sequence
from pathlib import Path

from .daemons import NodeFiles
from .errors import LabError


def _replace_contents(directory: Path, source: Path | None) -> None:
    """Keeps `directory` itself, which a running daemon may have open."""
    directory.mkdir(0o700, exist_ok=True)
    for path in directory.iterdir():
        path.unlink(missing_ok=True)
    if source is not None and source.exists():
        shutil.copytree(source, directory, dirs_exist_ok=True)


def _corrupt_file(path: Path) -> None:
    """Changes about one byte in eight, and at least one."""
    content = bytearray(path.read_bytes() or b"\0")
    for offset in random.sample(range(len(content)), 1 + len(content) // 8):
        content[offset] ^= random.randrange(1, 256)
    path.write_bytes(content)


def apply_state_operation(name: str, nodes: Sequence[NodeFiles]) -> None:
    for files in nodes:
        snapshot_directory = files.directory / "snapshot"
        match name:
            case "wipe_state":
                _replace_contents(files.state_directory, None)
            case "snapshot_state":
                _replace_contents(snapshot_directory, files.state_directory)
            case "restore_state":
                _replace_contents(files.state_directory, snapshot_directory)
            case "corrupt_state":
                for path in files.state_directory.iterdir():
                    _corrupt_file(path)
            case "clone_state":
                if files != nodes[0]:
                    _replace_contents(files.state_directory, nodes[0].state_directory)
            case _:
                raise LabError(f"unknown operation {name!r}")
