"""Sluice, Valkey with a replica and SST, from one rank host behind a capped link to readers beyond it.

    peers.py FIELDS SYSTEM,VALUES[,OPTION=X...]...        as root, from a built checkout

SYSTEM is sluice, valkey or sst, and VALUES is land, sea or noise. Sluice's options are bits and buffer.
The others take codec, which is lz4 or zstd inside Blosc, and shuffle, which is 1 for bytes or 2 for bits.
SST has that as an operator. Valkey compresses nothing on a client's link, so this script does it.
The peers need the Python of an environment with valkey-server, numcodecs and an adios2 that has Blosc.

It prints the median stall, and the median time until the last reader has its values, in ms. All are checked.
"""

import multiprocessing
import os
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

if not os.environ.get("OWN_NAMESPACES"):
    apart = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # Freed memory stays in the process, on huge pages, as in bench/peers/run.sh.
    malloc = "glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=17179869184"
    tuning = {} if sys.argv[2].startswith("sluice") else {"GLIBC_TUNABLES": malloc}
    os.execvpe(apart[0], [*apart, sys.executable, *sys.argv], os.environ | tuning | {"OWN_NAMESPACES": "1"})
import numpy as np

RANKS, NODES, STEPS, WARM_UP = int(os.environ.get("RANKS", "16")), 10, 7, 2
RANK_BYTES, RATE = 48_260_000, os.environ.get("RATE", "12500mbit")
NEAR, FAR, BUILD = "198.18.0.1", "198.18.0.2", Path("build").resolve()


def shell(script: str) -> None:
    subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def fields_of(values: str) -> list[Any]:
    fields = [f for f in map(np.load, sorted(FIELDS.glob("*_f32.npy"))) if len(f) == 50]
    if values == "sea":
        wet = np.any([f != 0 for f in fields], axis=0)
        corners = [(y, x) for y in range(2, 46) for x in range(2, 62)]
        deep, y, x = max((wet[:, y : y + 48, x : x + 64].all((1, 2)).sum(), y, x) for y, x in corners)
        fields = [f[:deep, y : y + 48, x : x + 64].copy() for f in fields]
    if values == "noise":
        random = np.random.default_rng(0)
        fields = [random.integers(0, 2**32, f.shape, "uint32").view("float32") for f in fields]
    return fields * round(RANK_BYTES / sum(f.nbytes for f in fields))


class Sluice:
    @staticmethod
    def serve() -> None:
        shell(f"""
            {BUILD}/bin/sluice init --dir conf $(seq -f {FAR}:%g 7000 {6999 + NODES})
            for i in $(seq 0 {NODES - 1}); do
              {THERE} setsid {BUILD}/bin/sluice node --cluster conf/cluster.json --id $i --host h$i \
                --state-dir n$i --memory 512MiB --threads 2 2>/dev/null &
            done
            {BUILD}/bin/sluice wait --cluster conf/cluster.json""")

    def __init__(self, stream: str, rank: int, writes: bool, mine: list[Any], options: dict[str, str]) -> None:
        sys.path.insert(0, f"{BUILD}/python")
        import sluice

        levels, rows, columns = mine[0].shape
        self.rows = slice(rank * rows, (rank + 1) * rows)
        self.buffer = int(float(options.get("buffer", 0)) * RANK_BYTES)
        bits = {"keep_bits": int(options["bits"])} if "bits" in options else {}
        arrays = [sluice.Array(f"a{i}", "float32", (levels, RANKS * rows, columns), **bits) for i in range(len(mine))]
        self.declaration = sluice.Declaration(arrays, participants=RANKS, consumers={"g": RANKS})
        client = sluice.connect("conf/cluster.json")
        self.end: Any = client.writer(stream, participant=rank) if writes else client.reader(stream, "g", rank)

    def put(self, step: int, fields: list[Any]) -> Any:
        put = step, {f"a{i}": field for i, field in enumerate(fields)}, self.declaration
        if not self.buffer:
            return self.end.put(*put, start=(0, self.rows.start, 0))
        pending = self.end.start_put(*put, start=(0, self.rows.start, 0), buffer=self.buffer)
        pending.wait_copied()
        return pending

    def get(self, step: int, fields: list[Any]) -> None:
        opened = self.end.open(step)
        for i, field in enumerate(fields):
            opened[f"a{i}"].read((slice(None), self.rows), out=field)
        opened.release()


class Valkey:
    """Values of up to 1 MiB are striped over the primaries and pipelined. A put ends with WAIT."""

    @staticmethod
    def serve() -> None:
        programs = Path(sys.executable).parent
        shell(f"""
            export JE_MALLOC_CONF=thp:always,oversize_threshold:0 MALLOC_CONF=thp:always,oversize_threshold:0
            serve() {{ {THERE} setsid {programs}/valkey-server --bind {FAR} --protected-mode no --save '' --dbfilename $1.rdb \
              --disable-thp no --client-output-buffer-limit 'replica 0 0 0' --repl-diskless-sync-delay 0 --port "$@" & }}
            for port in $(seq 7100 {7099 + NODES}); do serve $port; serve $((port + 500)) --replicaof {FAR} $port; done
            for port in $(seq 7100 {7099 + NODES}); do
              until {programs}/valkey-cli -h {FAR} -p $port info replication 2>&1 | grep state=online; do sleep 0.1; done
            done""")

    def __init__(self, stream: str, rank: int, writes: bool, mine: list[Any], options: dict[str, str]) -> None:
        import numcodecs

        self.rank, self.name = rank, f"{stream}:{rank}"
        self.codec = numcodecs.Blosc(options["codec"], 1, int(options.get("shuffle", 1))) if options else None
        self.sockets = [socket.create_connection((FAR, 7100 + (rank + i) % NODES)) for i in range(NODES)]
        for one in self.sockets:
            one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = [one.makefile("rb") for one in self.sockets]

    @staticmethod
    def chunks(fields: list[Any]) -> list[Any]:
        return [chunk for field in fields for chunk in np.array_split(field.reshape(-1), -(-field.nbytes >> 20))]

    def send(self, shard: int, command: str) -> None:
        self.sockets[shard % NODES].sendall(f"{command}\r\n".encode())

    def put(self, step: int, fields: list[Any]) -> None:
        for i, chunk in enumerate(self.chunks(fields)):
            key, value = f"{self.name}:{step}:{i}", self.codec.encode(chunk) if self.codec else chunk.view("uint8")
            head = f"*3\r\n$3\r\nSET\r\n${len(key)}\r\n{key}\r\n${len(value)}\r\n".encode()
            assert self.sockets[i % NODES].sendmsg([head, value, b"\r\n"]) == len(head) + len(value) + 2
        for shard in range(NODES):
            self.send(shard, "WAIT 1 0")
        for replies in self.replies:
            assert next(line for line in replies if line != b"+OK\r\n") == b":1\r\n"
        self.send(0, f"RPUSH {self.name} {step}")
        self.replies[0].readline()

    def get(self, step: int, fields: list[Any]) -> None:
        self.send(0, f"BLPOP {self.name} 0")
        for _ in range(5):
            self.replies[0].readline()
        chunks = self.chunks(fields)
        for i in range(len(chunks)):
            self.send(i, f"GETDEL {self.name}:{step}:{i}")
        for i, chunk in enumerate(chunks):
            replies = self.replies[i % NODES]
            length = int(replies.readline()[1:])
            self.codec.decode(replies.read(length), chunk) if self.codec else replies.readinto(chunk.view("uint8"))
            replies.readline()


class Sst:
    """Each rank has a stream of its own to one reader, so SST needs no MPI and no collective."""

    @staticmethod
    def serve() -> None:
        pass

    def __init__(self, stream: str, rank: int, writes: bool, mine: list[Any], options: dict[str, str]) -> None:
        card = "ranks" if writes else "nodes"
        os.environ.update(ADIOS2_IP=NEAR if writes else FAR, ADIOS2_INTERFACE=card, ATOM_SERVER_HOST="127.0.0.1")
        from adios2 import bindings

        self.adios, self.mode = bindings.ADIOS(), bindings.Mode
        self.io = self.adios.DeclareIO("io")
        self.io.SetEngine("SST")
        self.io.SetParameters({"DataTransport": "WAN", "MarshalMethod": "BP5", "QueueLimit": "2", "StatsLevel": "0", "NetworkInterface": card})
        # By default a writer with one reader sends it the whole step within EndStep.
        self.io.SetParameter("SpeculativePreloadMode", os.environ.get("PRELOAD", "OFF"))
        self.engine = self.io.Open(f"{stream}-{rank}", self.mode.Write if writes else self.mode.Read)
        for i, field in enumerate(mine if writes else []):
            variable = self.io.DefineVariable(f"a{i}", field, list(field.shape), [0, 0, 0], list(field.shape))
            if options:
                shuffle = "BLOSC_BITSHUFFLE" if options.get("shuffle") == "2" else "BLOSC_SHUFFLE"
                settings = {"compressor": options["codec"], "clevel": "1", "doshuffle": shuffle}
                variable.AddOperation(self.adios.DefineOperator(f"o{i}", "blosc", {}), settings)

    def without_nagle(self) -> None:
        for file in Path("/proc/self/fd").iterdir():
            if file.is_socket():
                one = socket.socket(fileno=int(file.name))
                if one.family == socket.AF_INET and one.type == socket.SOCK_STREAM:
                    one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                one.detach()

    def move(self, call: Any, step: int, fields: list[Any]) -> None:
        if step == 1:
            self.without_nagle()
        self.engine.BeginStep()
        for i, field in enumerate(fields):
            call(self.io.InquireVariable(f"a{i}"), field, self.mode.Deferred)
        self.engine.EndStep()

    def put(self, step: int, fields: list[Any]) -> None:
        self.move(self.engine.Put, step, fields)

    def get(self, step: int, fields: list[Any]) -> None:
        self.move(self.engine.Get, step, fields)


def rank_main(system: Any, stream: str, rank: int, writes: bool, fields: list[Any], options: dict[str, str], barrier: Any, results: Any) -> None:
    if not writes:
        import ctypes

        assert ctypes.CDLL(None).setns(os.open(f"/proc/{staging.pid}/ns/net", os.O_RDONLY), 0) == 0
    mine = [np.roll(field, rank * 3 + i, 0) for i, field in enumerate(fields)]
    end, got, times = system(stream, rank, writes, mine, options), [field.copy() for field in mine], []
    for step in range(STEPS):
        for field in got:
            field.fill(-1)
        barrier.wait(60)
        began = time.monotonic()
        pending = end.put(step, mine) if writes else end.get(step, got)
        times.append((began, time.monotonic()))
        if pending:
            pending.wait()
        barrier.wait(60)
        assert writes or all(np.array_equal(a.view("uint32"), b.view("uint32")) for a, b in zip(got, mine, strict=True))
    results.put((writes, times))
    barrier.wait(60)
    os._exit(0)


def sent() -> int:
    return int(next(line for line in Path("/proc/net/dev").read_text().splitlines() if "ranks:" in line).split()[9])


def run_case(number: int, case: str) -> None:
    name, values, *more = case.split(",")
    fields, results = fields_of(values), multiprocessing.Manager().Queue()
    shared = fields, dict(option.split("=") for option in more), multiprocessing.Barrier(2 * RANKS), results
    ends = [(SYSTEMS[name], f"s{number}", rank, writes) for rank in range(RANKS) for writes in (True, False)]
    processes, before = [multiprocessing.Process(target=rank_main, args=(*end, *shared), daemon=True) for end in ends], sent()
    for process in processes:
        process.start()
    reports = [results.get(timeout=60) for _ in processes]
    puts, gets = (np.array([times[WARM_UP:] for writes, times in reports if writes == kind]) for kind in (True, False))
    stall, read = (1e3 * np.median(each[..., 1].max(0) - puts[..., 0].min(0)) for each in (puts, gets))
    share = (sent() - before) / STEPS / RANKS / sum(field.nbytes for field in fields)
    print(f"{case} stall {stall:.0f} read {read:.0f} sent {share:.2f}", flush=True)


SYSTEMS: dict[str, Any] = {"sluice": Sluice, "valkey": Valkey, "sst": Sst}
FIELDS = Path(sys.argv[1]).resolve()
staging = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
while Path(f"/proc/{staging.pid}/ns/net").readlink() == Path("/proc/self/ns/net").readlink():
    time.sleep(0.01)
THERE = f"nsenter --net=/proc/{staging.pid}/ns/net"
shell(f"""
    mount -t tmpfs none /dev/shm; ip link set lo up
    ip link add ranks mtu 9000 type veth peer nodes mtu 9000 netns {staging.pid}
    ip address add {NEAR}/24 dev ranks; ip link set ranks up
    tc qdisc add dev ranks root tbf rate {RATE} burst 256kb limit 16mb
    {THERE} sh -ec 'ip address add {FAR}/24 dev nodes; ip link set nodes up; ip link set lo up'""")
os.chdir("/dev/shm")
for used in {case.split(",")[0] for case in sys.argv[2:]}:
    SYSTEMS[used].serve()
for numbered in enumerate(sys.argv[2:]):
    run_case(*numbered)
