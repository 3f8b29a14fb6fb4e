"""The command line: `local`, `record` and `check`."""

import argparse
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .check import report
from .faults import ClusterError, Faults, LocalCluster
from .machine import MachineLog
from .record import Record
from .workload import STREAMS, Settings, Workload

CLUSTER_OPTIONS = {
    "nodes": "5",
    "memory": "64MiB",
    "flash": "128MiB",
    "parity": "1",
    "ledger-memory": None,
    "hosts": None,
}


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def parse_arguments() -> argparse.Namespace:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--sluice", type=Path, default="build/bin/sluice")
    load.add_argument("--recorder", type=Path, default="build/bin/history_recorder")
    load.add_argument("--seed", type=int, default=1)
    load.add_argument("--seconds", type=float, default=25, help="how long the producers go on")
    load.add_argument("--patience", type=float, default=90, help="seconds until a wait is a hang")
    load.add_argument("--pace-ms", type=int, default=20, help="a producer's sleep between steps")
    names = [stream.name for stream in STREAMS]
    usual = [name for name in names if name not in {"huge", "wide"}]
    load.add_argument("--streams", nargs="+", choices=names, default=usual)

    parser = argparse.ArgumentParser(prog="python3 -m history")
    commands = parser.add_subparsers(required=True)
    local = commands.add_parser("local", parents=[load], help="start a cluster, fail it, and check")
    for name, default in CLUSTER_OPTIONS.items():
        local.add_argument(f"--{name}", dest=name, default=default, help="as for `sluice up`")
    local.set_defaults(run=run_local)

    record = commands.add_parser("record", parents=[load], help="load a running cluster")
    record.add_argument("--cluster", type=Path, required=True)
    record.add_argument("--out", type=Path, required=True, help="a folder for the record")
    record.add_argument("--peers", type=parse_address, nargs="+", default=[], metavar="HOST:PORT")
    record.add_argument("--machine", type=int, default=0, help="this machine's place in --peers")
    record.set_defaults(run=run_record)

    check = commands.add_parser("check", help="check a record")
    check.add_argument("folders", type=Path, nargs="+", help="one from each machine")
    check.set_defaults(run=lambda args: report(Record.load(args.folders)))
    return parser.parse_args()


def settings_from(
    args: argparse.Namespace, cluster: Path, peers: list[tuple[str, int]]
) -> Settings:
    return Settings(
        args.sluice,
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


def run_local(args: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"sluice-history-{args.seed}-"))
    log = MachineLog(folder, 0)
    cluster = LocalCluster(args.sluice, folder / "cluster", args.patience)
    cluster.up(*(f"--{name}={vars(args)[name]}" for name in CLUSTER_OPTIONS if vars(args)[name]))
    try:
        with ThreadPoolExecutor() as pool:
            load = pool.submit(Workload(settings_from(args, cluster.file, []), log).run)
            try:
                Faults(cluster, log, args.seed).run(args.seconds)
                load.result()
                cluster.check_for_crashes()
            except (ClusterError, ProcessLookupError) as error:
                log.write("cluster_failure", message=str(error))
    finally:
        for path in cluster.folder.glob("node-*/*.log"):
            shutil.copy(path, folder / f"{path.parent.name}.{path.name}")
        cluster.down()
    kept = report(Record.load([folder]))
    if kept:
        shutil.rmtree(folder)
    else:
        print(f"The record and the nodes' logs are in {folder}")
    return kept


if __name__ == "__main__":
    arguments = parse_arguments()
    sys.exit(0 if arguments.run(arguments) else 1)
