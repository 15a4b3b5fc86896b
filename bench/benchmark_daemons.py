"""The daemons that the benchmark compares. Each is one column of its table."""

from dataclasses import dataclass
from pathlib import Path

from vento_lab import Babeld, Bird, Daemon, Scenario, Ventod, Yggdrasil, get_program_path


@dataclass(frozen=True)
class Column:
    name: str
    # The value of `vento-lab --daemon`.
    daemon: str
    hello_interval_s: float | None = None
    # Holds the ventod and vento-sim of another version.
    program_directory: Path | None = None

    @property
    def is_vento(self) -> bool:
        return self.daemon == "vento"

    def get_program(self, name: str) -> Path:
        return self.program_directory / name if self.program_directory else get_program_path(name)

    def list_lab_options(self) -> list[str]:
        options = [f"--daemon={self.daemon}"]
        if self.hello_interval_s:
            options.append(f"--hello-seconds={self.hello_interval_s}")
        return [*options, f"--ventod={self.get_program('ventod')}"] if self.is_vento else options

    def create_daemon(self, scenario: Scenario) -> Daemon:
        if self.daemon == "babeld":
            return Babeld(scenario, self.hello_interval_s)
        if self.daemon == "bird":
            return Bird(scenario)
        return Ventod(program=self.get_program("ventod")) if self.is_vento else Yggdrasil(scenario)


COLUMNS = {
    column.name: column
    for column in (
        Column("vento", "vento"),
        Column("babeld", "babeld"),
        Column("babeld-hello-1s", "babeld", 1),
        Column("babeld-hello-0.1s", "babeld", 0.1),
        Column("bird", "bird"),
        Column("yggdrasil", "yggdrasil"),
    )
}
