"""The command line: `local` for one machine, and the other commands for several."""

import argparse
import re
import shlex
import shutil
import sys
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from functools import partial
from pathlib import Path

from .changes import Changes
from .check import report
from .cluster import ClusterError, LocalCluster
from .commands import Commands
from .disasters import DECKS, LOSSES, Disasters
from .doctor import report_doctored
from .dormancy import crowded
from .faults import Ailments, Losses, calm
from .host import VERBS, Host
from .legs import Legs
from .lineage import WAYS
from .machine import MachineLog
from .mounts import MountedCluster, Mounts
from .nemesis import Fault, Nemesis
from .partitions import Partitions, RoutedCluster, enter_own_network
from .record import Record
from .workload import DOOMED_STREAMS, STREAMS, USUAL_STREAMS, Settings, Workload

KINDS = ("losses", "ailments", "membership", "commands", "calm")
REST_SECONDS = (0, 0.3, 1, 1, 2, 6)
CLUSTER_OPTIONS = {
    "nodes": "5",
    "flash": "128MiB",
    "flash-rate": None,
    "parity": "1",
    "hosts": None,
    "racks": None,
    "survive": None,
}


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def parse_size(text: str) -> int:
    size = re.fullmatch(r"(\d+)([MG])iB", text)
    if size is None:
        raise argparse.ArgumentTypeError(f"{text} is not a whole number of MiB or GiB")
    return int(size[1]) << (20 if size[2] == "M" else 30)


def parse_arguments() -> argparse.Namespace:
    program = argparse.ArgumentParser(add_help=False)
    program.add_argument("--sluice", type=Path, default="build/bin/sluice")
    outside = argparse.ArgumentParser(add_help=False)
    outside.add_argument("--cluster", type=Path, required=True)
    outside.add_argument("--out", type=Path, required=True, help="a folder for the record")

    load = argparse.ArgumentParser(add_help=False, parents=[program])
    load.add_argument("--recorder", type=Path, default="build/bin/history_recorder")
    load.add_argument("--seed", type=int, default=1)
    load.add_argument("--seconds", type=float, default=25, help="how long the producers go on")
    load.add_argument("--patience", type=float, default=90, help="seconds until a wait is a hang")
    load.add_argument("--pace-ms", type=int, default=20, help="a producer's sleep between steps")
    names = [stream.name for stream in STREAMS]
    load.add_argument("--streams", nargs="+", choices=names, default=USUAL_STREAMS)

    parser = argparse.ArgumentParser(prog="python3 -m history")
    commands = parser.add_subparsers(required=True)
    local = commands.add_parser("local", parents=[load], help="start a cluster, fail it, and check")
    for name, default in CLUSTER_OPTIONS.items():
        local.add_argument(f"--{name}", dest=name, default=default, help="as for `sluice up`")
    local.add_argument("--memory", type=parse_size, default="64MiB", help="of each node")
    local.add_argument(
        "--faults", nargs="+", choices=(*KINDS, "partitions", "mounts"), default=KINDS
    )
    local.add_argument("--disaster-seconds", type=float, default=0, help="go past the parity first")
    local.add_argument("--disasters", choices=DECKS, default=DECKS[0])
    local.add_argument("--crowd", action="store_true", help="make idle streams go dormant")
    local.add_argument("--legs", nargs="+", choices=WAYS, default=[], help="models that restart")
    local.add_argument("--python", type=Path, default="/usr/bin/python3", help="for the legs")
    local.add_argument("--keep", action="store_true", help="keep the record of a good run too")
    local.add_argument("--sanitized", action="store_true", help="nodes may outgrow --memory")
    local.set_defaults(run=run_local)

    record = commands.add_parser("record", parents=[load, outside], help="load a running cluster")
    record.add_argument("--peers", type=parse_address, nargs="+", default=[], metavar="HOST:PORT")
    record.add_argument("--machine", type=int, default=0, help="this machine's place in --peers")
    record.set_defaults(run=run_record)

    host = commands.add_parser("host", parents=[program, outside], help="run or fail one node")
    host.add_argument("--id", type=int, required=True)
    host.add_argument("--memory-dir", type=Path, required=True, help="what a reboot empties")
    host.add_argument("--state-dir", type=Path, required=True, help="its disk")
    host.add_argument("--options", type=shlex.split, default=[], help="more for `sluice node`")
    host.add_argument("verbs", nargs="+", choices=VERBS, help="done in turn")
    host.set_defaults(run=run_host)

    note = commands.add_parser("note", parents=[program, outside], help="mark a fault in a record")
    note.add_argument("--machine", type=int, default=0, help="as given to `record` here")
    note.add_argument("--patience", type=float, default=90, help="seconds to wait for health")
    note.add_argument("kind", choices=("fault", "disaster", "recovered"))
    note.add_argument("name")
    note.add_argument("--loses", nargs="*", choices=LOSSES, default=[], help="of a disaster")
    note.set_defaults(run=run_note)

    check = commands.add_parser("check", help="check a record")
    check.add_argument("folders", type=Path, nargs="+", help="one from each machine")
    check.set_defaults(run=lambda args: report(Record.load(args.folders)))

    doctor = commands.add_parser("doctor", help="see whether changes to a record are noticed")
    doctor.add_argument("folders", type=Path, nargs="+")
    doctor.set_defaults(run=lambda args: report_doctored(Record.load(args.folders)))
    return parser.parse_args()


def settings_from(
    args: argparse.Namespace, cluster: Path, peers: list[tuple[str, int]]
) -> Settings:
    return Settings(
        args.sluice.absolute(),
        args.recorder,
        cluster,
        args.seed,
        args.seconds,
        args.patience,
        args.pace_ms,
        args.streams,
        peers,
    )


def run_record(args: argparse.Namespace) -> bool:
    Workload(
        settings_from(args, args.cluster, args.peers), MachineLog(args.out, args.machine)
    ).run()
    return True


def run_host(args: argparse.Namespace) -> bool:
    folders = args.memory_dir, args.state_dir, args.out
    host = Host(args.sluice, args.cluster, args.id, folders, args.options)
    for verb in args.verbs:
        getattr(host, verb)()
    return True


def run_note(args: argparse.Namespace) -> bool:
    """Waits for the cluster to be healthy: a fault may then begin, or a disaster has ended."""
    LocalCluster(args.sluice, args.cluster.parent, args.patience).await_health()
    log = MachineLog(args.out, args.machine, notes=True)
    if args.kind == "disaster":
        log.write("fault", name=args.name)
    log.write(args.kind, name=args.name, loses=args.loses)
    return True


def under_load(
    settings: Settings, log: MachineLog, strike: Callable[[float], None], legs: Sequence[Legs] = ()
) -> None:
    with ThreadPoolExecutor(1 + len(legs)) as pool:
        models = [pool.submit(each.run) for each in legs]
        load = pool.submit(Workload(settings, log).run, models)
        strike(settings.seconds)
        for task in [*models, load]:
            task.result()


def fail_under_load(args: argparse.Namespace, nemesis: Nemesis) -> None:
    settings = settings_from(args, nemesis.cluster.file, [])
    losses, changes = Losses(nemesis), Changes(nemesis)
    operator = Commands(nemesis, changes)
    mounts = (
        Mounts(nemesis, nemesis.cluster) if isinstance(nemesis.cluster, MountedCluster) else None
    )

    def legs(given: Settings) -> list[Legs]:
        folder, doomed = nemesis.log.folder, bool(args.disaster_seconds)
        return [Legs(WAYS[way], given, args.python, folder, doomed=doomed) for way in args.legs]

    if args.disaster_seconds:
        # No join without a drain, which lists it: the cluster file must name a node that survives.
        between = [losses.crash, losses.lose_disk, losses.kill_all]
        between += [] if args.racks else [changes.drain_and_lose]
        doomed = replace(settings, seconds=args.disaster_seconds, streams=DOOMED_STREAMS)
        disasters = Disasters(nemesis, changes, mounts.deck() if mounts else between)
        deck = mounts.disasters if mounts else getattr(disasters, args.disasters)
        under_load(doomed, nemesis.log, partial(disasters.run, deck), legs(doomed))
    decks: dict[str, list[Fault]] = {
        "losses": losses.deck(),
        "ailments": Ailments(nemesis).deck(),
        "membership": changes.deck(),
        "commands": operator.deck(),
        "calm": [calm],
        "mounts": mounts.deck() if mounts else [],
    }
    if isinstance(nemesis.cluster, RoutedCluster):
        decks["partitions"] = Partitions(nemesis, nemesis.cluster).deck()
        settings = replace(settings, hosts=nemesis.cluster.client_hosts())
        if "carried" in args.streams or "calls" in args.legs:
            nemesis.cluster.slow_down_a_client_host()
    faults = [fault for kind in args.faults for fault in decks[kind]]
    rests = REST_SECONDS if "losses" in args.faults else REST_SECONDS[:-1]  # Others take longer.

    def strike(seconds: float) -> None:
        with crowded(nemesis.cluster) if args.crowd else nullcontext():
            nemesis.run(seconds, faults, rests)

    under_load(settings, nemesis.log, strike, [] if args.disaster_seconds else legs(settings))
    nemesis.cluster.check_for_crashes()
    copy_logs(nemesis.cluster, nemesis.log.folder)
    if not isinstance(nemesis.cluster, RoutedCluster):  # Its nodes are not of `sluice up`.
        operator.take_down()


def copy_logs(cluster: LocalCluster, folder: Path) -> None:
    for path in cluster.folder.glob("node-*/*.log"):
        shutil.copy(path, folder / f"{path.parent.name}.{path.name}")


def run_local(args: argparse.Namespace) -> bool:
    mounted = "mounts" in args.faults
    routed = mounted or "partitions" in args.faults
    if routed:
        if (args.disaster_seconds and not mounted) or {"membership", "commands"} & set(args.faults):
            sys.exit("partitions and mounts go only with each other, losses, ailments and calm")
        enter_own_network()
    folder = Path(tempfile.mkdtemp(prefix=f"sluice-history-{args.seed}-"))
    log = MachineLog(folder, 0)
    kind = MountedCluster if mounted else RoutedCluster if routed else LocalCluster
    cluster = kind(args.sluice, folder / "cluster", args.patience)
    cluster.found({name: vars(args)[name] for name in (*CLUSTER_OPTIONS, "memory")})
    log.write("founded", nodes=list(range(int(args.nodes))))
    if not args.sanitized:
        log.write("memory", bytes=args.memory)
    try:
        fail_under_load(args, Nemesis(cluster, log, args.seed))
    except (ClusterError, ProcessLookupError) as error:
        log.write("cluster_failure", message=str(error))
    finally:
        copy_logs(cluster, folder)
        cluster.down()
    kept = report(Record.load([folder]))
    if kept and not args.keep:
        shutil.rmtree(folder)
    else:
        print(f"The record and the nodes' logs are in {folder}")
    return kept


if __name__ == "__main__":
    arguments = parse_arguments()
    sys.exit(0 if arguments.run(arguments) else 1)
