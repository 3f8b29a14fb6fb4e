"""A command's waits share one --wait, and a signal ends them."""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from lab import SLUICE, Lab, LocalCluster, eventually, expect, wait_until

RETRY_LATER = 75


def signal_all(pids: list[int], how: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, how)


def pids_of(cluster: LocalCluster) -> list[int]:
    return [node["pid"] for node in cluster.nodes()]


def put_from_pipe(lab: Lab, cluster: LocalCluster, wait: int) -> "subprocess.Popen[bytes]":
    place = ["--participant", 0, "--offset", 0, "--cluster", cluster.file, "--wait", wait]
    return lab.spawn(SLUICE, "put", "s", 0, *place, "-", stdin=subprocess.PIPE, bufsize=0)


def feed(put: "subprocess.Popen[bytes]") -> None:
    """No more than a pipe holds, since the put takes nothing before its step has room."""
    assert put.stdin is not None
    put.stdin.write(bytes(100))


def end_input(put: "subprocess.Popen[bytes]") -> None:
    assert put.stdin is not None
    put.stdin.close()


def ends_within(command: "subprocess.Popen[bytes]", seconds: float) -> bool:
    return eventually(lambda: command.poll() is not None, seconds)


def test_a_put_leaves_out_the_time_of_its_pipe(lab: Lab) -> None:
    """Its step is never declared."""
    put = put_from_pipe(lab, lab.up(), wait=8)
    time.sleep(10)
    feed(put)
    end_input(put)
    expect(not ends_within(put, 2.5), "it gave up at once")


def test_a_put_leaves_out_a_stall_in_the_middle_of_its_pipe(lab: Lab) -> None:
    cluster = lab.up()
    ranks = ["--participants", 1, "--consumers", 1]
    cluster.sluice("declare", "s", 0, "--bytes", 2**21, *ranks).must()
    nodes = pids_of(cluster)
    put = put_from_pipe(lab, cluster, wait=8)
    assert put.stdin is not None
    put.stdin.write(bytes(2**21))  # More than a pipe holds, so the put is now reading.
    signal_all(nodes, signal.SIGSTOP)
    time.sleep(8)
    end_input(put)
    expect(not ends_within(put, 2.5), "it gave up at once")


def test_a_put_from_a_pipe_counts_the_time_to_connect(lab: Lab) -> None:
    cluster = lab.up()
    nodes = pids_of(cluster)
    signal_all(nodes, signal.SIGSTOP)
    put = put_from_pipe(lab, cluster, wait=16)
    time.sleep(8)
    signal_all(nodes, signal.SIGCONT)
    feed(put)
    end_input(put)
    expect(ends_within(put, 14), "it began its wait again after the pipe")
    assert put.returncode == RETRY_LATER


@pytest.mark.parametrize("verb", ["up", "add"])
def test_a_start_counts_the_wait_for_its_turn(lab: Lab, verb: str) -> None:
    cluster = lab.up()
    signal_all(pids_of(cluster), signal.SIGSTOP)
    turn = os.open(cluster.folder, os.O_RDONLY)
    fcntl.flock(turn, fcntl.LOCK_EX)
    start = lab.spawn(SLUICE, verb, "--dir", cluster.folder, "--wait", 10)
    time.sleep(9)
    os.close(turn)
    expect(ends_within(start, 8), "it began its wait again once it had its turn")
    assert start.returncode == RETRY_LATER


def catches(pid: int, how: signal.Signals) -> bool:
    mask = Path(f"/proc/{pid}/status").read_text().split("SigCgt:")[1].split()[0]
    return bool(int(mask, 16) >> (how - 1) & 1)


def test_a_signal_ends_a_wait_for_a_quorum(lab: Lab) -> None:
    """`remove` catches signals, so it must look for them."""
    cluster = lab.up()
    cluster.kill(1, 2)
    remove = lab.spawn(SLUICE, "remove", 1, "--cluster", cluster.file, "--wait", 600)
    wait_until(lambda: catches(remove.pid, signal.SIGTERM), "it to start")
    remove.terminate()
    expect(ends_within(remove, 60), "it went on polling")
