"""`sluice check`. How well it foretells a stall is shown by measure_check.py."""

import json
import os
import signal
import subprocess

from checking import launch

from lab import MIB, SLUICE, Lab, Network, Status, expect, open_bug, run

FEW = ["--ranks-per-host", 2]


def test_a_check_sizes_a_cluster_and_leaves_no_step(lab: Lab) -> None:
    cluster = lab.nodes(4)
    cluster.start_all()
    words = ["check", "--cluster", cluster.file, *FEW, "--step", "1GiB", "--period", "10h"]
    first, *others = launch([[]] * 3, *words, "--json")
    assert [(other.code, other.out) for other in others] == [(0, b"")] * 2
    report = json.loads(first.out)
    room = cluster.status()["nodes"][0]["memory_capacity"]
    needed = report["nodes_needed"]
    assert (needed - 2) * room < 2 * 1024 * MIB * 9 / 8 <= (needed - 1) * room
    present, larger = report["forecasts"]
    assert (present["nodes"], larger["nodes"]) == (4, needed)
    assert present["stall_s"] > larger["stall_s"] > report["least_stall_s"] > 0
    cluster.await_status(lambda now: not now["buffers"])


def test_a_check_names_each_limit_that_is_too_low(lab: Lab) -> None:
    network = Network()
    cluster = lab.nodes(3, network=network)
    cluster.start_all()
    run(*network.on(4), "ip", "link", "set", "eth0", "mtu", 1500).must()
    odd = 'hostname odd; mount -o remount,ro,bind /dev/shm; ulimit -n 66; exec "$@"'
    places = [network.on(3), [*network.on(4), "unshare", "--uts", "--mount", "sh", "-ec", odd, "-"]]
    words = ["check", "--cluster", cluster.file, *FEW, "--model-hosts", 100]
    first, second = launch(places, *words, "--step", "1000TB", "--period", "1s")
    assert (first.code, second.code) == (1, 0)
    for trouble in (
        "No number of such nodes keeps up",
        "On odd, /dev/shm is full or cannot be written",
        "On odd, a rank may open too few files for 3 nodes. Run `ulimit -n 67`",
        "On odd, the hard limit on open files would be too low for a node with 200 ranks",
        "On odd, the MTU is below the 9000",
    ):
        assert trouble in first.text


def test_a_check_that_lacks_a_host_names_it_and_leaves_no_step(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    (alone,) = launch([[]], "check", "--cluster", cluster.file, "--wait", 20, hosts=2)
    assert alone.code == 1
    assert "not all 2 hosts took part" in alone.err
    assert "rank 1 did not" in alone.err
    cluster.await_status(lambda now: not now["buffers"])


def test_a_check_refuses_a_cluster_that_is_in_use(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"kept")
    cluster.await_status(lambda now: now["buffers"])
    assert "stream 's' " in cluster.sluice("check", *FEW).err
    cluster.release(0).must()
    cluster.await_status(lambda now: not now["buffers"])
    assert "a check would hold it up" in cluster.sluice("check", *FEW).err
    assert [stream["name"] for stream in cluster.status()["streams"]] == ["s"]


def test_a_check_gives_no_figures_if_a_node_is_lost_meanwhile(lab: Lab) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()

    def start(task: int) -> "subprocess.Popen[bytes]":
        words = ["check", *FEW, "--hosts", 2, "--host-index", task, "--wait", 120, "--json"]
        named = {**os.environ, "SLUICE_RUN": "once"}
        process = lab.spawn(SLUICE, *words, env=named, stdout=subprocess.PIPE)
        cluster.await_status(lambda now: has_put(now, task))
        return process

    def has_put(now: Status, task: int) -> bool:
        if task == 0:
            return [step["missing_count"] for step in now["buffers"]] == [1]
        return any(step["step"] == 1 for step in now["buffers"])

    first = start(0)
    first.send_signal(signal.SIGSTOP)
    second = start(1)
    cluster.kill(4)
    first.send_signal(signal.SIGCONT)
    assert (first.communicate()[0], first.returncode, second.wait()) == (b"", 75, 0)

    cluster.start_all()
    again = cluster.sluice("check", "--hosts", 2, env={"SLUICE_RUN": "once"})
    assert "let `sluice run` draw a new name" in again.err


@open_bug("killed_check_keeps_its_steps")
def test_killed_check_keeps_its_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    named = {**os.environ, "SLUICE_RUN": "killed"}
    task = lab.spawn(SLUICE, "check", "--hosts", 2, "--wait", 120, env=named)
    cluster.await_status(lambda now: now["buffers"])
    task.send_signal(signal.SIGKILL if trigger else signal.SIGTERM)
    task.wait()
    gone = cluster.reaches(lambda now: not now["buffers"], 5 if trigger else 90)
    expect(gone, "its step is still there")


def test_a_check_says_how_it_is_launched(lab: Lab) -> None:
    assert "`sluice run --`" in run(SLUICE, "check", "--hosts", 2).err
    assert "--hosts is 1" in run(SLUICE, "check", env={"SLURM_PROCID": "1"}).err
