"""What a deep backlog, thousands of waiting streams, a crowded core and starved nodes cost.

Run it as root, with the Python package on the path. Nothing outlasts the script. The last line is
JSON, whose fields bench/README.md explains.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
from emulation import isolate, now, shell

import sluice

MIB = 2**20
MOST_STREAMS = 16_384
FORKS = multiprocessing.get_context("fork")
Figures = dict[str, float]


class Cluster:
    def __init__(self, program: Path, folder: Path, nodes: int, memory_mib: int) -> None:
        self.program, self.folder, self.memory = program, folder, memory_mib * MIB
        self.file = folder / "cluster.json"
        shell(
            f"SPDLOG_LEVEL=info {program} up --dir {folder} --nodes {nodes} --flash 0 "
            f"--memory {memory_mib}MiB --threads 1"
        )
        self.pids = [node["pid"] for node in self.nodes()]

    def nodes(self) -> list[dict[str, Any]]:
        status = shell(f"{self.program} status --json --cluster {self.file} || true")
        return list(json.loads(status)["nodes"])

    def connect(self) -> sluice.Client:
        return sluice.connect(self.file)

    def cpu_seconds(self) -> float:
        tasks = (task for pid in self.pids for task in Path(f"/proc/{pid}/task").iterdir())
        return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9

    def health(self, case: str) -> Figures:
        nodes = self.nodes()
        logs = "".join(log.read_text() for log in self.folder.rglob("*.log"))
        return {
            f"{case}_peak": max(node["peak_rss_bytes"] for node in nodes) / self.memory,
            f"{case}_deaths": sum(node["times_declared_dead"] for node in nodes),
            f"{case}_new_leaders": logs.count(" leads in term ") - 1,
        }

    def bench(self, workload: dict[str, Any], *words: str, cores: str) -> dict[str, Any]:
        file = self.folder / "workload.json"
        cluster = {"nodes": len(self.pids), "memory": "64MiB"}
        file.write_text(json.dumps(workload | {"name": "limits", "cluster": cluster}))
        bench = f"{self.program} bench {file} --json --watch 0 --cluster {self.file}"
        return dict(json.loads(shell(f"taskset -c {cores} {bench} {' '.join(words)}")))


@contextmanager
def running(options: argparse.Namespace, nodes: int, memory_mib: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        try:
            yield Cluster(options.program.resolve(), Path(folder), nodes, memory_mib)
        finally:
            shell(f"{options.program.resolve()} down --dir {folder} --discard")


def apart(work: Callable[..., None], *arguments: object) -> multiprocessing.process.BaseProcess:
    process = FORKS.Process(target=work, args=arguments, daemon=True)
    process.start()
    return process


def finish(processes: list[multiprocessing.process.BaseProcess]) -> None:
    for process in processes:
        process.join()
        if process.exitcode != 0:
            raise SystemExit("a rank failed")


def one_number(group: str) -> sluice.Declaration:
    return sluice.Declaration([sluice.Array("a", "int64", (1,))], consumers={group: 1})


class Bystander:
    """Another stream, whose steps are put and read one at a time."""

    def __init__(self, cluster: Cluster) -> None:
        client = cluster.connect()
        self.writer, self.reader = client.writer("other"), client.reader("other", "g")
        self.steps = 0

    def put_seconds(self) -> float:
        began = now()
        self.writer.put(self.steps, {"a": np.full(1, self.steps)}, one_number("g"))
        took = now() - began
        with self.reader.next() as step:
            assert step["a"][0] == self.steps
            step.release()
        self.steps += 1
        time.sleep(0.005)
        return took

    def puts(self, going_on: Callable[[], bool] = bool) -> list[float]:
        times = [self.put_seconds() for _ in range(200)]
        while going_on():
            times.append(self.put_seconds())
        return times


def compare(case: str, loaded: list[float], calm: list[float]) -> Figures:
    return {
        f"{case}_put": statistics.median(loaded) / statistics.median(calm),
        f"{case}_put_worst_ms": max(loaded) * 1e3,
        f"{case}_calm_put_worst_ms": max(calm) * 1e3,
    }


def write_steps(cluster: Cluster, stream: str, steps: range, pause: float = 0) -> None:
    writer = cluster.connect().writer(stream)
    for step in steps:
        time.sleep(pause)
        writer.put(step, {"a": np.full(1, step)}, one_number("archive"), timeout=None)
    writer.detach()


def read_steps(cluster: Cluster, stream: str, steps: range, ranks: range, ready: Any) -> None:
    def read(reader: sluice.Reader) -> None:
        try:
            for number in steps:
                with reader.next() as step:
                    assert step["a"][0] == number
                    step.release()
        except BaseException as error:
            print(repr(error), flush=True)
            os._exit(1)

    readers = [cluster.connect().reader(stream, "analysis", r, timeout=None) for r in ranks]
    threads = [threading.Thread(target=read, args=(reader,)) for reader in readers]
    for thread in threads:
        thread.start()
    ready.wait()
    for thread in threads:
        thread.join()


def step_cost(
    cluster: Cluster, stream: str, first: int, readers: int, bystander: Bystander | None = None
) -> tuple[float, list[float]]:
    """Of a step for which so many readers wait: the nodes' CPU, and the bystander's puts."""
    steps, shares = range(first, first + 10), 8
    cluster.connect().subscribe(stream, "analysis", readers)
    ready = FORKS.Barrier(shares + 1)
    ranks = [
        apart(read_steps, cluster, stream, steps, range(share, readers, shares), ready)
        for share in range(shares)
    ]
    ready.wait()
    before = cluster.cpu_seconds()
    ranks.append(apart(write_steps, cluster, stream, steps, 0.5))
    puts = bystander.puts(lambda: any(rank.is_alive() for rank in ranks)) if bystander else []
    finish(ranks)
    spent = (cluster.cpu_seconds() - before) / len(steps)
    cluster.connect().unsubscribe(stream, "analysis")
    return spent, puts


def backlog(options: argparse.Namespace) -> Figures:
    with running(options, 4, 1024) as cluster:
        bystander = Bystander(cluster)
        calm = bystander.puts()
        usual, _ = step_cost(cluster, "ice", 0, options.readers)
        first = options.steps // 5
        finish([apart(write_steps, cluster, "ocean", range(first))])
        behind, _ = step_cost(cluster, "ocean", first, options.readers)
        finish([apart(write_steps, cluster, "ocean", range(first + 10, options.steps))])
        _, puts = step_cost(cluster, "ocean", options.steps, options.readers, bystander)
        figures = {"backlog_cpu": behind / usual} | compare("backlog", puts, calm)
        return figures | cluster.health("backlog")


def start_members(cluster: Cluster, members: int) -> dict[str, Any]:
    """Or as many as the nodes admit. Each has a stream of its own, and puts one step."""
    size = 512 * 1024
    declared = sluice.Declaration([sluice.Array("a", "uint8", (size,))], consumers={"g": 1})
    data = np.random.default_rng(1).integers(0, 256, size, np.uint8)
    clients = [cluster.connect() for _ in range(8)]
    writers = {}
    with suppress(sluice.errors.TooLargeError):
        for n in range(members):
            writers[f"m{n}"] = clients[n % len(clients)].writer(f"m{n}")
    return {
        name: (writer, writer.start_put(0, {"a": data}, declared, timeout=None))
        for name, writer in writers.items()
    }


def cost_of_taking_turns(options: argparse.Namespace, memory_mib: int) -> float:
    with running(options, 4, memory_mib) as cluster:
        analysis, before = cluster.connect(), cluster.cpu_seconds()
        members = start_members(cluster, 1000)
        waiting = dict(members)
        while waiting:
            time.sleep(0.01)
            for name in [name for name, (_, put) in waiting.items() if put.done()]:
                waiting.pop(name)[1].wait()
                analysis.reader(name, "g", timeout=None).release(0)
        spent = cluster.cpu_seconds() - before
        for writer, _ in members.values():
            writer.close()
        return spent


def keep_members_waiting(cluster: Cluster, members: int, ready: Any) -> None:
    started = start_members(cluster, members)
    print(f"{len(started)} streams", flush=True)
    ready.wait()
    while started:
        time.sleep(1)


def streams(options: argparse.Namespace) -> Figures:
    figures = {
        "streams_cpu": cost_of_taking_turns(options, 128) / cost_of_taking_turns(options, 768)
    }
    with running(options, 4, 256) as cluster:
        bystander = Bystander(cluster)
        calm = bystander.puts()
        ready = FORKS.Barrier(2)
        members = apart(keep_members_waiting, cluster, MOST_STREAMS, ready)
        ready.wait(300)
        end = now() + 10
        figures |= compare("streams", bystander.puts(lambda: now() < end), calm)
        figures |= cluster.health("streams")
        members.kill()
    return figures


def crowd_of(producers: int, cells: int, readers: int, steps: int) -> dict[str, Any]:
    return {
        "values": "noise",
        "steps": steps,
        "arrays": [{"name": "field", "dtype": "float32", "shape": [producers, cells]}],
        "producers": {"grid": [producers, 1]},
        "consumers": [{"name": "analysis", "grid": [1, readers]}],
    }


def ranks(options: argparse.Namespace) -> Figures:
    def step_seconds(count: int) -> float:
        with running(options, 8, 512) as cluster:
            workload, core = crowd_of(count, 16384, 1, 6), options.cores.split(",")[0]
            result = cluster.bench(workload, "--ranks-per-process 1", cores=core)
            return float(1 / result["steps_per_s"])

    few, many = step_seconds(640), step_seconds(1280)
    return {"ranks_640_s": few, "ranks_step": many / few}


def starved(options: argparse.Namespace) -> Figures:
    """It needs the cpu controller of cgroup v1."""
    groups = [Path(f"/sys/fs/cgroup/cpu/limits-{os.urandom(4).hex()}") for _ in range(3)]
    try:
        with running(options, len(groups), 512) as cluster:
            for group, pid in zip(groups, cluster.pids, strict=True):
                group.mkdir()
                (group / "cpu.cfs_period_us").write_text("20000")
                (group / "cpu.cfs_quota_us").write_text("2000")
                (group / "cgroup.procs").write_text(str(pid))
            words = "--ranks-per-process 1024", "--ranks-per-client 32"
            result = cluster.bench(crowd_of(4096, 512, 256, 4), *words, cores=options.cores)
            return {"starved_step_s": 1 / result["steps_per_s"]} | cluster.health("starved")
    finally:
        for group in filter(Path.exists, groups):
            while (group / "cgroup.procs").read_text():
                time.sleep(0.1)
            group.rmdir()


def main() -> None:
    cases = {case.__name__: case for case in (backlog, streams, ranks, starved)}
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("program", type=Path, help="the `sluice` that runs the nodes")
    add("--cases", nargs="+", choices=cases, default=list(cases))
    add("--steps", type=int, default=50_000, help="of the deepest backlog")
    add("--readers", type=int, default=1024)
    add("--cores", default="0,1,2", help="of starved nodes' clients; a crowd has only the first")
    options = parser.parse_args()
    isolate()
    shell("ip link set lo up; mount -t tmpfs none /dev/shm")
    os.environ["SLUICE_RUN"] = "benchmark"
    figures: Figures = {}
    for name in options.cases:
        figures |= cases[name](options)
        print(json.dumps({key: round(value, 2) for key, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
