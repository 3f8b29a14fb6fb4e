"""Puts, whole gets and thin gets of one rank host behind a capped link. Every value is checked.

    links.py FIELDS CASE...        as root, from a built checkout

FIELDS is a folder of float32 .npy files of 50 levels each. A case is MODE,VALUES,RANKS,RATE, such
as auto,land,16,12500mbit. VALUES is land, sea or noise, and RATE may be none. MODE is a setting of
SLUICE_PACKING, or `stream`: the layout that lost, built on top of raw puts. It packs a rank's
arrays into one stream of blocks, with an index that a reader fetches first.

Options may follow, such as ,bits=12 or ,type=f64. With ,buffer=0.55 a put's time ends when its arrays
are free. Those in capitals go into the ranks' environment. With $ONE_NODE, the ranks can reach only one of three
nodes, which has eight threads, and there is no parity.
"""

import ctypes
import multiprocessing
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

if not os.environ.get("OWN_NAMESPACES"):
    apart = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    os.execvpe(apart[0], [*apart, sys.executable, *sys.argv], os.environ | {"OWN_NAMESPACES": "1"})
sys.path.insert(0, "build/python")
import numpy as np

import sluice

ONE_NODE = bool(os.environ.get("ONE_NODE"))
HOSTS = ["198.18.0.2", "198.18.1.2", "198.18.1.2"] if ONE_NODE else ["198.18.0.2"] * 10
STRIPES = "--parity 0 --data-fragments 1" if ONE_NODE else ""
NODE = "--memory 2GiB --threads 8" if ONE_NODE else "--memory 512MiB --threads 2"
NODES, HOST_BYTES, STEPS, BLOCK = len(HOSTS), 772_000_000, 6, 16384
SLUICE, CLUSTER = Path("build/bin/sluice").resolve(), "/dev/shm/conf/cluster.json"


def shell(script: str) -> None:
    subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def fields_of(values: str, ranks: int, kind: str) -> list[Any]:
    fields = [f for f in map(np.load, sorted(Path(sys.argv[1]).glob(f"*_{kind}.npy"))) if len(f) == 50]
    if values == "sea":
        wet = np.any([f != 0 for f in fields], axis=0)
        corners = [(y, x) for y in range(2, 46) for x in range(2, 62)]
        deep, y, x = max((wet[:, y : y + 48, x : x + 64].all((1, 2)).sum(), y, x) for y, x in corners)
        fields = [f[:deep, y : y + 48, x : x + 64].copy() for f in fields]
    if values == "noise":
        random = np.random.default_rng(0)
        fields = [random.integers(0, 2**32, f.shape, "uint32").view("float32") for f in fields]
    count = round(HOST_BYTES / max(ranks, 4) / fields[0].nbytes)
    return [fields[i % len(fields)] for i in range(count)]


def node_seconds() -> float:
    nodes = [p for p in Path("/proc").glob("[0-9]*") if (p / "comm").read_text() == "sluice\n"]
    return sum(int(t.read_text().split()[0]) for p in nodes for t in p.glob("task/*/schedstat")) / 1e9


class Native:
    def __init__(self, mine: list[Any], rank: int, ranks: int) -> None:
        bits = int(os.environ.get("bits", "0")) or None
        self.buffer = float(os.environ.get("buffer", "0")) * sum(field.nbytes for field in mine)
        precision = {"keep_bits": bits} if bits else {}
        levels, rows, columns = mine[0].shape
        self.mine, self.rows = mine, slice(rank * rows, (rank + 1) * rows)
        self.arrays = [sluice.Array(f"a{i}", mine[0].dtype, (levels, ranks * rows, columns), **precision) for i in range(len(mine))]

    def put(self, writer: Any, number: int, declaration: Any) -> Any:
        pieces = {f"a{i}": field for i, field in enumerate(self.mine)}
        if not self.buffer:
            return writer.put(number, pieces, declaration, start=(0, self.rows.start, 0))
        pending = writer.start_put(number, pieces, declaration, start=(0, self.rows.start, 0), buffer=self.buffer)
        pending.wait_copied()
        return pending

    def get(self, step: Any, i: int, columns: slice, out: Any) -> None:
        step[f"a{i}"].read((slice(None), self.rows, columns), out=out)


class Stream:
    def __init__(self, mine: list[Any], rank: int, ranks: int) -> None:
        self.mine, self.codec = mine, ctypes.CDLL("/dev/shm/stream.so")
        room = mine[0].nbytes + (1 << 19)
        self.start, self.scratch = rank * room, np.ones((len(mine), room), "uint8")
        self.index_bytes = 4 * (-(-mine[0].size // BLOCK) + 1)
        self.whole = np.ones_like(mine[0])
        self.arrays = [sluice.Array(f"a{i}", "uint8", (ranks * room,)) for i in range(len(mine))]

    def put(self, writer: Any, number: int, declaration: Any) -> None:
        puts = []
        for i, field in enumerate(self.mine):
            length = self.codec.Pack(field.ctypes, *field.shape, self.scratch[i].ctypes)
            piece, last = {f"a{i}": self.scratch[i, :length]}, i == len(self.mine) - 1
            puts.append(writer.start_put(number, piece, declaration, start=(self.start,), seal=last))
        for put in puts:
            put.wait()

    def get(self, step: Any, i: int, columns: slice, out: Any) -> None:
        array = step[f"a{i}"]
        length = int(array[self.start : self.start + self.index_bytes].view("uint32")[-1])
        array.read(slice(self.start, self.start + length), out=self.scratch[i, :length])
        whole = out if out.size == self.whole.size else self.whole
        assert self.codec.Unpack(self.scratch[i].ctypes, whole.size, whole.ctypes)
        if whole is not out:
            out[...] = whole[:, :, columns]


def rank_main(rank: int, ranks: int, mode: str, stream: str, fields: list[Any], barrier: Any, results: Any) -> None:
    os.environ["SLUICE_PACKING"] = "off" if mode == "stream" else mode
    mine = [np.roll(field, rank * 3 + i, 0) for i, field in enumerate(fields)]
    layout = (Stream if mode == "stream" else Native)(mine, rank, ranks)
    declaration = sluice.Declaration(layout.arrays, participants=ranks, consumers={"check": ranks})
    client = sluice.connect(CLUSTER)
    reader, figures = client.reader(stream, "check", rank), []
    with client.writer(stream, participant=rank) as writer:
        for number in range(STEPS):
            nodes_ran = node_seconds() if rank == 0 else 0
            barrier.wait(120)
            began, ran = time.monotonic(), time.process_time()
            pending = layout.put(writer, number, declaration)
            own = [time.monotonic() - began]
            if pending:
                pending.wait()
            saved, ran = time.monotonic() - began, time.process_time() - ran
            step = reader.next()
            nodes_ran = node_seconds() - nodes_ran if rank == 0 else 0
            stored = sum(b.memory_bytes for b in client.status().buffers) if rank == 0 else 0
            for columns in slice(None), slice(30, 31):
                got = [np.ones(field[:, :, columns].shape, field.dtype) for field in mine]
                barrier.wait(120)
                began = time.monotonic()
                for i, out in enumerate(got):
                    layout.get(step, i, columns, out)
                own.append(time.monotonic() - began)
                barrier.wait(120)
                for out, field in zip(got, mine, strict=True):
                    given = field[:, :, columns]
                    if bits := os.environ.get("bits"):
                        assert (abs(out - given) <= abs(given) * 2.0 ** -(int(bits) + 1) + 1e-37).all()
                    else:
                        assert out.tobytes() == given.tobytes()
            step.release()
            figures.append([*own, stored, saved, ran, nodes_ran])
    results.put(figures)


def run_case(number: int, case: str, there: str) -> None:
    mode, values, count, rate, *more = case.split(",")
    options = dict(option.split("=") for option in more)
    os.environ.update(options)
    ranks = int(count)
    limit = "pfifo" if rate == "none" else f"tbf rate {rate} burst 256kb limit 16mb"
    for side in "tc qdisc replace dev ranks", f"{there} tc qdisc replace dev nodes":
        shell(f"{side} root {limit}")
        if rate == "none":
            shell(f"{side.replace('replace', 'delete')} root")
    fields = fields_of(values, ranks, options.get("type", "f32"))
    shared = fields, multiprocessing.Barrier(ranks), multiprocessing.Manager().Queue()
    processes = [multiprocessing.Process(target=rank_main, args=(rank, ranks, mode, f"s{number}", *shared)) for rank in range(ranks)]
    for process in processes:
        process.start()
    slowest = np.max([shared[2].get(timeout=100) for _ in processes], axis=0)
    for process in processes:
        process.join()
    for name in options:
        del os.environ[name]
    put, get, column, stored, saved, ran, nodes_ran = (statistics.median(each[1:]) for each in slowest.T)
    given = ranks * sum(field.nbytes for field in fields)
    raw = given * (1 if ONE_NODE else 1.125)
    print(
        f"{case} put {put * 1e3:.0f} first {slowest[0, 0] * 1e3:.0f} get {get * 1e3:.0f}",
        f"column {column * 1e3:.0f} packed {raw / stored:.2f} saved {saved * 1e3:.0f}",
        f"core-s/GB {ran * ranks / given * 1e9:.2f} and {nodes_ran / given * 1e9:.2f}",
        flush=True,
    )


staging = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
time.sleep(0.2)
THERE = f"nsenter --net=/proc/{staging.pid}/ns/net"
shell(f"""
    mount -t tmpfs none /dev/shm; cd /dev/shm
    ip link add ranks mtu 9000 type veth peer nodes mtu 9000 netns {staging.pid}
    ip address add 198.18.0.1/24 dev ranks; ip link set ranks up
    {THERE} sh -ec 'ip address add 198.18.0.2/24 dev nodes; ip link set nodes up; ip link set lo up'
    {THERE} ip address add 198.18.1.2/32 dev lo
    {SLUICE} init --dir conf {STRIPES} {" ".join(f"{host}:{7000 + i}" for i, host in enumerate(HOSTS))}
    for i in $(seq 0 {NODES - 1}); do
      {THERE} setsid {SLUICE} node --cluster {CLUSTER} --id $i --host h$i --state-dir n$i \
        {NODE} 2>/dev/null &
    done
    {SLUICE} wait --cluster {CLUSTER}""")
if any(case.startswith("stream") for case in sys.argv[2:]):
    shell(f"""g++ -std=c++20 -O2 -DFMT_HEADER_ONLY -shared -fPIC -Isrc -Iinclude \
        {Path(__file__).with_name("stream.cpp")} build/*/libsluice_{{packing,base}}.a \
        -lfmt -o /dev/shm/stream.so""")
for numbered in enumerate(sys.argv[2:]):
    run_case(*numbered, THERE)
