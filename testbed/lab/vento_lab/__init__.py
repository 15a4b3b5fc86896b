"""Runs one real routing daemon per network namespace and records what the kernel does. See docs/lab.md."""

from .daemons import Babeld, Bird, Daemon, Ventod, Yggdrasil
from .errors import LabError
from .mesh import Mesh
from .programs import get_program_path
from .scenario import Operation, Scenario, load_scenario, parse_scenario

__all__ = [
    "Babeld",
    "Bird",
    "Daemon",
    "LabError",
    "Mesh",
    "Operation",
    "Scenario",
    "Ventod",
    "Yggdrasil",
    "get_program_path",
    "load_scenario",
    "parse_scenario",
]
