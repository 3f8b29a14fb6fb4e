"""Cost on the wire, many ranks, and clusters that are dead, newer, or in a small cgroup."""

import contextlib
import json
import os
import re
import shutil
import socket
import socketserver
import struct
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import sluice
from sluice import Client, errors
from support import (
    MIB,
    PATIENCE,
    Values,
    declaration_of,
    declare,
    hand_over,
    running_cluster,
    wait_until,
)


def traffic() -> Values:
    """Bytes both ways, and segments of data sent, on this process's TCP connections."""
    total = np.zeros(2, np.int64)
    # fromfd leaks its copy of a descriptor that is not a socket.
    for descriptor in [int(fd.name) for fd in Path("/proc/self/fd").iterdir() if fd.is_socket()]:
        with (
            contextlib.suppress(OSError),
            socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as connection,
        ):
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)
            sent, received, segments = struct.unpack("120x QQ 20x I", info)
            total += (sent + received, segments)
    return total


def test_small_arrays_share_round_trips_and_cost_linear_bytes(client: Client, stream: str) -> None:
    def cost(count: int) -> tuple[int, int]:
        arrays = {f"{index:05}": np.full(4, index) for index in range(count)}
        before = traffic()
        with hand_over(client, f"{stream}-{count}", arrays) as step:
            np.testing.assert_equal(step.read(), arrays)
            step.release()
        moved, segments = traffic() - before
        return moved, segments

    (few, _), (more, _), (most, segments) = map(cost, (100, 1_000, 10_000))
    assert most > 2 * 10_000 * 32, "the payload is counted, both ways"
    assert more < 12 * few
    assert most < 12 * more
    assert segments < 200, "a round trip for each array would take 20,000"


def test_one_stalled_rank_of_4096_is_named(cluster: Path, client: Client, stream: str) -> None:
    layout = declare(sluice.Array("t", "int64", 4096), participants=4096, fill_timeout=1)
    client.declare(stream, 7, layout)
    writers = [client.writer(stream, rank) for rank in range(4096)]
    for rank, writer in enumerate(writers):
        if rank != 2718:
            writer.put(7, {"t": np.array([rank])}, start=[rank])
    host = client.status().nodes[0].host

    with pytest.raises(errors.IncompleteError, match=re.escape(f"rank 2718 (on '{host}')")):
        client.reader(stream, "analysis").next()
    status: list[str | Path] = ["sluice", "status", "--cluster", cluster]
    assert f"rank 2718 (on {host})" in subprocess.check_output(status, text=True)
    buffers = json.loads(subprocess.check_output([*status, "--json"]))["buffers"]
    (stalled,) = (buffer for buffer in buffers if buffer["stream"] == stream)
    assert (stalled["step"], stalled["missing"]) == (7, [{"rank": 2718, "host": host}])


class LaterNode(socketserver.StreamRequestHandler):
    """Answers a hello as protocol version 99 would."""

    def handle(self) -> None:
        envelope = bytes([6, *b"sluice", 99, 0])
        self.wfile.write(struct.pack("<II", len(envelope), 0) + envelope)
        self.rfile.read()


def test_nodes_of_another_version_are_refused_with_both_named(
    cluster: Path, tmp_path: Path
) -> None:
    contact = json.loads(cluster.read_text()) | {"founders": []}
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            node = stack.enter_context(socketserver.TCPServer(("127.0.0.1", 0), LaterNode))
            threading.Thread(target=node.serve_forever).start()
            stack.callback(node.shutdown)
            contact["founders"].append(f"127.0.0.1:{node.server_address[1]}")
        (tmp_path / "cluster.json").write_text(json.dumps(contact))
        shutil.copy(cluster.with_name("cluster.key"), tmp_path)
        with pytest.raises(errors.DeniedError, match=r"version \d+ and the node version 99"):
            sluice.connect(tmp_path)


@pytest.fixture
def cgroup() -> Iterator[Path]:
    """A service's group of 512 MiB inside this process's own, whose limits still apply."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own = dict(line.split(":", 2)[1:] for line in lines)
    controller, limit = (
        ("memory", "memory.limit_in_bytes") if "memory" in own else ("", "memory.max")
    )
    group = Path(f"/sys/fs/cgroup/{controller}{own[controller]}/sluice-{os.getpid()}.service")
    with contextlib.ExitStack() as stack:
        try:
            group.mkdir()
            stack.callback(group.rmdir)
            (group / limit).write_text(str(512 * MIB))
        except OSError as error:
            pytest.skip(f"this machine gives no memory cgroup: {error}")
        yield group
        wait_until(lambda: not (group / "cgroup.procs").read_text())


def put_until_refused(writer: sluice.Writer, values: Values, patient_bytes: int) -> int:
    """Returns how many steps were taken."""
    for step in range(1_000):
        timeout = PATIENCE if step * values.nbytes <= patient_bytes else 1
        try:
            writer.put(step, {"t": values + step}, declaration_of({"t": values}), timeout=timeout)
        except errors.RetryableError:
            return step
    raise AssertionError("no put was refused")


def test_default_nodes_in_a_small_cgroup_outlive_readers_that_stop(
    cgroup: Path, tmp_path: Path
) -> None:
    up = 'echo $$ >"$0/cgroup.procs" && exec sluice up --dir "$1" --flash 256MiB'
    values = np.frombuffer(np.random.default_rng(0).bytes(8 * MIB), np.int64)
    try:
        subprocess.run(["sh", "-c", up, cgroup, tmp_path], check=True)
        client = sluice.connect(tmp_path)
        taken = put_until_refused(client.writer("backlog"), values, patient_bytes=512 * MIB)
        assert taken * values.nbytes > 512 * MIB, "the backlog is larger than the group"
        for number in range(taken):
            with client.reader("backlog", "analysis").next() as step:
                np.testing.assert_array_equal(step["t"], values + number)
                step.release()
        pids = {str(node.pid) for node in client.status().nodes if node.up}
        assert len(pids) == 3
        assert pids == set((cgroup / "cgroup.procs").read_text().split())
    finally:
        subprocess.run(["sluice", "down", "--dir", tmp_path, "--discard"], check=True)


def test_a_dead_clusters_file_and_address_are_named(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "run", memory="64MiB"):
        drafts = shutil.ignore_patterns("*.draft-*")  # The nodes rename those meanwhile.
        shutil.copytree(tmp_path / "run", tmp_path / "stale", ignore=drafts)
    stale = tmp_path / "stale/cluster.json"
    with pytest.raises(errors.UnavailableError, match=re.escape(str(stale))) as failure:
        sluice.connect(stale, timeout=1)
    assert any(node in str(failure.value) for node in json.loads(stale.read_text())["founders"])


def test_a_package_for_another_python_says_so(tmp_path: Path) -> None:
    package = shutil.copytree(Path(sluice.__file__).parent, tmp_path / "sluice")
    (extension,) = package.glob("_native.*.so")
    extension.rename(package / "_native.cpython-39-x86_64-linux-gnu.so")
    imported = subprocess.run(
        [sys.executable, "-c", "import sluice"], cwd=tmp_path, capture_output=True, check=False
    )
    last_line = imported.stderr.decode().splitlines()[-1]
    assert "built for cpython-39-x86_64-linux-gnu, and this Python is cpython-3" in last_line
