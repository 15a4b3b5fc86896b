"""The command line of vento-lab."""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from .daemons import Babeld, Bird, Daemon, Ventod, Yggdrasil
from .demo import DEMO_GROUP_SIZES, run_demo
from .display import print_message
from .errors import LabError
from .host_tables import format_host_plan, format_host_table
from .nodes import DAEMON_NICE_INCREMENT
from .record import RECORD_FILE, SCENARIO_FILE
from .runner import RunOptions, run_scenario
from .scenario import Scenario, load_scenario
from .shard import Shard, resolve_hosts
from .time_table import format_time_table
from .timeline import Timeline
from .verdict import check_records

_ERROR_STATUS = 2


def _create_range_parser(
    convert: Callable[[str], float], minimum: float, maximum: float
) -> Callable[[str], float]:
    def parse_number(text: str) -> float:
        with contextlib.suppress(ValueError):
            if minimum <= (value := convert(text)) <= maximum:
                return value
        raise argparse.ArgumentTypeError(f"expected a number from {minimum} to {maximum}, got {text!r}")

    return parse_number


_parse_seconds = _create_range_parser(float, 0, 86400)


def _parse_output_path(text: str) -> Path:
    path = Path(text)
    if path.is_dir() or not os.access(path if path.exists() else path.parent, os.W_OK):
        raise argparse.ArgumentTypeError(f"cannot write the file {text!r}")
    return path


def _parse_program_path(text: str) -> Path:
    if path := shutil.which(text):
        return Path(path).absolute()
    raise argparse.ArgumentTypeError(f"{text!r} is not an executable file")


def _add_report_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--report", type=_parse_output_path, metavar="FILE", help="write the report as JSON")
    parser.add_argument(
        "--html", type=_parse_output_path, metavar="FILE", help="write a replay as a web page"
    )


def _add_mesh_options(parser: argparse.ArgumentParser) -> None:
    _add_report_options(parser)
    add_option = parser.add_argument
    add_option(
        "--record-dir", type=Path, metavar="DIR", help="keep the record and logs in this new directory"
    )
    add_option("--group-sizes", metavar="N,N,...", help="ventod's group sizes, level 1 first")
    add_option("--lease-seconds", metavar="N", help="ventod's lease duration")
    add_option("--ventod", type=_parse_program_path, metavar="FILE", help="run another ventod binary")
    add_option(
        "--upgrade-from",
        type=_parse_program_path,
        metavar="FILE",
        help="run this ventod binary for the first start of each node",
    )
    add_option(
        "--settle-timeout",
        type=_parse_seconds,
        default=RunOptions.settle_timeout_s,
        metavar="SECONDS",
        help="the longest wait for time 0; shards always wait this long (default: %(default)s)",
    )
    add_option(
        "--idle-seconds",
        type=_parse_seconds,
        default=RunOptions.idle_duration_s,
        metavar="SECONDS",
        help="measure idle control traffic for this long after the run (default: %(default)s)",
    )
    add_option("--quiet", action="store_true", help="print no progress")


def _add_shard_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("one shard of a run on several hosts").add_argument
    add_option("--hosts", metavar="HOST,HOST,...", help="names or IPv4 addresses, in one order on all hosts")
    add_option("--host-index", type=int, metavar="N", help="the index of this host in --hosts, from 0")
    add_option(
        "--start-time",
        type=_create_range_parser(float, time.time() // 1 - 86400, time.time() // 1 + 86400),
        metavar="UNIX_TIME",
        help="when all hosts start their daemons",
    )
    add_option(
        "--port",
        type=_create_range_parser(int, 1, 65534),
        default=4789,
        metavar="N",
        help="the first of three UDP ports (default: %(default)s)",
    )
    add_option(
        "--clock-uncertainty",
        type=_parse_seconds,
        default=0.05,
        metavar="SECONDS",
        help="the largest error of a host's clock, if it cannot be measured (default: %(default)s)",
    )
    add_option(
        "--mover-probe-rate",
        type=_create_range_parser(int, 1, 100000),
        default=Daemon.mover_probe_rate,
        metavar="N",
        help="the most rounds per second that this host sends to migrating nodes (default: %(default)s)",
    )


def _create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="vento-lab",
        description="Runs one real daemon per network namespace and checks Vento's promises from outside.",
        epilog="Exit status: 0 if every promise held, 1 on a violation, 2 on bad input or a failed run.",
    )
    commands = parser.add_subparsers(dest="command", required=True)

    run_parser = commands.add_parser("run", help="run a scenario")
    run_parser.add_argument("scenario", type=Path, metavar="SCENARIO", help="a scenario or topology as JSON")
    _add_mesh_options(run_parser)
    run_parser.add_argument(
        "--daemon", choices=("vento", "babeld", "bird", "yggdrasil"), default="vento", help="(default: vento)"
    )
    run_parser.add_argument(
        "--hello-seconds",
        type=_create_range_parser(float, 0.01, 600),
        metavar="SECONDS",
        help="babeld's hello interval",
    )
    run_parser.add_argument(
        "--stagger-seconds",
        type=_parse_seconds,
        metavar="SECONDS",
        help="spread babeld's cold start over this long, so that it does not overload the host",
    )
    run_parser.add_argument(
        "--upgraded-percent",
        type=_create_range_parser(float, 0, 100),
        metavar="P",
        help="with --upgrade-from, this share of the nodes runs the new binary from the first start",
    )
    run_parser.add_argument(
        "--control-delay-ms",
        type=_create_range_parser(float, 0, 60000),
        default=0,
        metavar="MS",
        help="every link delays control packets by this much more than other packets",
    )
    run_parser.add_argument(
        "--link-stall-s",
        type=_create_range_parser(float, 0, 10),
        default=0,
        metavar="SECONDS",
        help="every 10 s, a third of the links hold their control packets for this long",
    )
    run_parser.add_argument(
        "--unlimited-cold-start", action="store_true", help="apply the scenario's cpu_mips only from time 0"
    )
    run_parser.add_argument(
        "--require-settled",
        action="store_true",
        default=None,
        help="exit with status 2 and no report if the cold start exceeds --settle-timeout",
    )
    run_parser.add_argument(
        "--kill-coordinator",
        action="store_true",
        default=None,
        help="after the last event, kill the smallest network's top coordinator as it starts to move",
    )
    run_parser.add_argument(
        "--end-when-settled",
        type=_parse_seconds,
        metavar="SECONDS",
        help="end early, once the mesh has been settled for this long after the last event",
    )
    _add_shard_options(run_parser)

    demo_parser = commands.add_parser("demo", help="merge two small islands under traffic")
    _add_mesh_options(demo_parser)
    demo_parser.set_defaults(
        end_when_settled=None,
        require_settled=None,
        kill_coordinator=None,
        unlimited_cold_start=False,
        group_sizes=DEMO_GROUP_SIZES,
        idle_seconds=3,
        settle_timeout=15,
    )

    check_parser = commands.add_parser("check", help="judge kept records, such as those of several shards")
    check_parser.add_argument(
        "directories", type=Path, nargs="+", metavar="DIR", help="a --record-dir of the run"
    )
    _add_report_options(check_parser)
    check_parser.add_argument(
        "--all-violations", action="store_true", help="print every violation before the summary"
    )

    table_parser = commands.add_parser("time-table", help="print where the time of a merge or a start went")
    table_parser.add_argument(
        "records", type=Path, nargs="+", metavar="RECORD", help="each --record-dir of a run, or record files"
    )
    table_parser.add_argument(
        "--scenario", type=Path, metavar="FILE", help="the scenario of a record file, such as the simulator's"
    )
    table_parser.add_argument(
        "--between",
        type=_parse_seconds,
        nargs=2,
        metavar=("START", "END"),
        help="describe the first event from START on, until END; both are seconds since time 0",
    )

    plan_parser = commands.add_parser("plan-hosts", help="print what each host of a run would carry")
    plan_parser.add_argument("scenario", type=Path, metavar="SCENARIO", help="a scenario or topology as JSON")
    plan_parser.add_argument(
        "--host-count",
        type=_create_range_parser(int, 1, 100000),
        required=True,
        metavar="N",
        help="the number of names in --hosts",
    )

    host_parser = commands.add_parser("host-table", help="print the hosts' load, stolen time and delays")
    host_parser.add_argument(
        "directories", type=Path, nargs="+", metavar="DIR", help="a --record-dir of the run"
    )
    return parser


def _get_given_options(arguments: argparse.Namespace, *options: str) -> dict[str, object]:
    values = {option: getattr(arguments, option[2:].replace("-", "_")) for option in options}
    return {option: value for option, value in values.items() if value is not None}


def _reject_options(arguments: argparse.Namespace, reason: str, *options: str) -> None:
    if given_options := _get_given_options(arguments, *options):
        raise LabError(f"{', '.join(given_options)}: {reason}")


def _require_options(arguments: argparse.Namespace, *options: str) -> None:
    if missing_options := [option for option in options if not _get_given_options(arguments, option)]:
        raise LabError(f"the following options are required: {', '.join(missing_options)}")


def _create_daemon(arguments: argparse.Namespace, scenario: Scenario, shard: Shard | None) -> Daemon:
    if arguments.daemon != "babeld":
        _reject_options(arguments, "only for --daemon babeld", "--hello-seconds", "--stagger-seconds")
    if arguments.daemon != "vento":
        _reject_options(
            arguments,
            "only for --daemon vento",
            "--group-sizes",
            "--lease-seconds",
            "--ventod",
            "--upgrade-from",
            "--kill-coordinator",
        )
    if arguments.upgrade_from is None:
        _reject_options(arguments, "only with --upgrade-from", "--upgraded-percent")
    if arguments.daemon == "babeld":
        return Babeld(scenario, arguments.hello_seconds, arguments.stagger_seconds or 0)
    if arguments.daemon != "vento":
        return Bird(scenario) if arguments.daemon == "bird" else Yggdrasil(scenario)
    daemon = _create_ventod(arguments, shard)
    upgraded_count = round(len(scenario.nodes) * (arguments.upgraded_percent or 0) / 100)
    # The scenario is the seed, so every shard draws the same nodes.
    daemon.upgraded_nodes.update(random.Random(scenario.text).sample(scenario.nodes, upgraded_count))
    return daemon


def _create_ventod(arguments: argparse.Namespace, shard: Shard | None) -> Ventod:
    options = _get_given_options(arguments, "--group-sizes", "--lease-seconds")
    key = shard.derive_mesh_key() if shard else None
    daemon = Ventod([f"{option}={value}" for option, value in options.items()], arguments.ventod, key)
    daemon.first_program = arguments.upgrade_from
    if options:
        daemon.check_arguments()
    return daemon


def _create_shard(arguments: argparse.Namespace) -> Shard | None:
    if arguments.hosts is None:
        _reject_options(arguments, "only with --hosts", "--host-index", "--start-time")
        _require_options(arguments, "--report")
        return None
    _reject_options(arguments, "a shard only records; use 'vento-lab check' afterwards", "--report", "--html")
    _reject_options(
        arguments,
        "a shard cannot tell whether the mesh has settled",
        "--end-when-settled",
        "--require-settled",
    )
    _require_options(arguments, "--host-index", "--start-time", "--record-dir")
    names = arguments.hosts.split(",")
    if not 0 <= arguments.host_index < len(names):
        raise LabError(f"--host-index: expected 0 to {len(names) - 1}, got {arguments.host_index}")
    if os.geteuid() != 0:
        raise LabError("--hosts: creating VXLAN devices on the host's network needs root")
    return Shard(
        resolve_hosts(names),
        arguments.host_index,
        arguments.start_time,
        arguments.port,
        arguments.clock_uncertainty,
    )


def _print_time_table(arguments: argparse.Namespace) -> None:
    if not arguments.records[0].is_dir():
        _require_options(arguments, "--scenario")
    record_paths = [path / RECORD_FILE if path.is_dir() else path for path in arguments.records]
    timeline = Timeline(
        arguments.scenario or arguments.records[0] / SCENARIO_FILE, record_paths, arguments.between
    )
    print(format_time_table(timeline), end="")


def _run_command(arguments: argparse.Namespace) -> int:
    if arguments.command == "time-table":
        _print_time_table(arguments)
        return 0
    if arguments.command == "plan-hosts":
        print(format_host_plan(load_scenario(arguments.scenario), arguments.host_count), end="")
        return 0
    if arguments.command == "host-table":
        print(format_host_table(arguments.directories), end="")
        return 0
    if arguments.command == "check":
        _require_options(arguments, "--report")
        return check_records(
            arguments.directories,
            arguments.report,
            arguments.html,
            prints_all_violations=arguments.all_violations,
        )
    options = RunOptions(
        report_path=arguments.report,
        html_path=arguments.html,
        record_directory=arguments.record_dir,
        shard=_create_shard(arguments) if arguments.command == "run" else None,
        settle_timeout_s=arguments.settle_timeout,
        idle_duration_s=arguments.idle_seconds,
        is_quiet=arguments.quiet,
        kills_coordinator=bool(arguments.kill_coordinator),
        requires_settled_start=bool(arguments.require_settled),
        has_unlimited_cold_start=arguments.unlimited_cold_start,
        end_hold_s=arguments.end_when_settled,
    )
    # With this privilege the daemons keep the caller's priority, and do not yield to unrelated processes.
    with contextlib.suppress(PermissionError):
        os.nice(-DAEMON_NICE_INCREMENT)
    if arguments.command == "demo":
        return run_demo(_create_ventod(arguments, None), options)
    scenario = load_scenario(arguments.scenario)
    scenario.add_link_attributes(
        {"control_delay_ms": arguments.control_delay_ms, "control_stall_s": arguments.link_stall_s}
    )
    daemon = _create_daemon(arguments, scenario, options.shard)
    daemon.mover_probe_rate = arguments.mover_probe_rate
    return run_scenario(scenario, daemon, options)


def main() -> int:
    arguments = _create_parser().parse_args()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        return _run_command(arguments)
    except KeyboardInterrupt:
        print_message("vento-lab: interrupted")
    except (LabError, OSError, subprocess.SubprocessError) as error:
        print_message(f"vento-lab: {error}")
    except Exception:
        # Python's own exit status for an exception is 1, which would mean a violation.
        traceback.print_exc()
    return _ERROR_STATUS
