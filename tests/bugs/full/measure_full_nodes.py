"""Prints the figures of journal/older-figures.md. It needs up to 100 GiB, so no suite runs it.

tests/bugs/run.sh tests/bugs/full/measure_full_nodes.py -s -k restart | grep ^=
"""

import itertools
import signal
import time

import pytest
from full_site import RANKS, SMALL_FRAGMENTS, FullSite, Model, Turns

from lab import MIB, Lab, Network, Nodes, error_of

GIB = 1024 * MIB


def show(text: str) -> None:
    print(f"\n= {text}", flush=True)


def start_and_join(cluster: Nodes, node: int) -> float:
    began = time.monotonic()
    cluster.start(node)
    pid = cluster.processes[node].pid
    cluster.await_status(lambda now: now["nodes"][node]["pid"] == pid, 300)
    return time.monotonic() - began


@pytest.mark.parametrize("gib", [2, 8, 24])
def test_start(lab: Lab, gib: int) -> None:
    site = FullSite(lab, [GIB // 4, GIB // 4, gib * GIB])
    site.cluster.power_off(2)
    show(f"a node of {gib} GiB has joined after {start_and_join(site.cluster, 2):.2f} s")


@pytest.mark.parametrize(("gib", "small"), [(2, False), (8, False), (24, False), (5, True)])
def test_restart_and_repair(lab: Lab, gib: int, small: bool) -> None:
    site = FullSite(lab, [gib * GIB] * 4, SMALL_FRAGMENTS if small else ())
    site.fill(gib * GIB * 3 // 2, 12)
    node = site.cluster.status()["nodes"][3]
    fragments = f"{node['received_bytes'] // 4096} small" if small else "usual"
    figures = f"{node['memory_used'] / GIB:.1f} of {gib} GiB in {fragments} fragments"
    for name in "restarted", "empty":
        if name == "empty":
            site.cluster.wipe(3)
        else:
            site.cluster.kill(3)
        began = time.monotonic()
        figures += f"; {name}, it joined after {start_and_join(site.cluster, 3):.2f} s"
        site.await_protected()
        figures += f" and protected after {time.monotonic() - began:.2f}"
    show(figures)
    site.check()


@pytest.mark.parametrize(
    ("nodes", "mib", "flash_gib"), [(10, 512, 0), (10, 2048, 0), (10, 3800, 0), (4, 2048, 14)]
)
def test_planning(lab: Lab, nodes: int, mib: int, flash_gib: int) -> None:
    turns = Turns(lab)
    site = FullSite(lab, [mib * MIB] * nodes, SMALL_FRAGMENTS, flash=flash_gib * GIB)
    site.fill(*((flash_gib * GIB * 3 // 2, 21) if flash_gib else (6 * mib * MIB, 6)))
    fragments = site.cluster.status()["nodes"][-1]["received_bytes"] // 4096
    show(f"while {fragments} fragments a node came, the longest turns: {turns.milliseconds()[:5]}")
    turns.begin()
    site.cluster.wipe(nodes - 1)
    began = time.monotonic()
    protected = False
    while not protected:
        time.sleep(30 if flash_gib else 2)
        status, spent = site.cluster.status(), turns.milliseconds()
        protected = status["protected"] and status["nodes"][-1]["state"] == "dead"
        rebuilt = sum(node["repaired_bytes"] for node in status["nodes"][:-1]) // 4096
        show(
            f"{time.monotonic() - began:.0f} s after the death: {rebuilt} rebuilt, {protected=}, "
            f"{sum(turn > 20 for turn in spent)} turns over 20 ms, the longest {spent[:3]}"
        )
    site.check()


def test_one_large_step(lab: Lab) -> None:
    """A step of 1.8 million fragments is evicted, foreseen, and searched by a status."""
    turns = Turns(lab)
    site = FullSite(lab, [4 * GIB] * 6, SMALL_FRAGMENTS, nodes_per_host=2, flash=3 * GIB // 2)
    turns.begin()

    def report(what: str) -> None:
        show(f"{what}: the longest turns took {turns.milliseconds()[:5]} ms")
        turns.begin()

    small, large = Model("s", 128 * MIB), 7 * GIB // 2
    small.put(0)
    small.detach()
    (model := Model("s", large)).put(1)
    model.detach()
    small.connect()
    small.put(2)
    report("putting it")
    site.cluster.sluice("quota", "s", "--memory", "1GiB").must()
    while error_of(lambda: small.put(3)):
        pass
    report("evicting it")
    site.cluster.sluice("quota", "s", "--remove").must()
    small.take(0)
    time.sleep(5)
    report("foreseeing its reads")
    site.cluster.kill(4, 5)
    for _ in range(3):
        assert not any(step["stranded"] for step in site.cluster.status()["buffers"])
    report("a status without one host")


@pytest.mark.parametrize("clients", [128, 768])
@pytest.mark.parametrize("percent", [40, 85])
@pytest.mark.parametrize("nodes", [10, 32])
def test_return(lab: Lab, nodes: int, percent: int, clients: int) -> None:
    """Fragments take as long on these links as the usual ones do at 1 Gbit/s."""
    link_bytes_per_s = 125e6 / 8
    network = Network()
    site = FullSite(
        lab,
        [GIB * 3 // 4] * nodes,
        ("--min-fragment", "32KiB", "--max-fragment", "32KiB"),
        network,
    )
    room = site.cluster.status()["nodes"][0]["memory_capacity"] * (nodes - 1) * 8 // 9
    site.fill(room * percent // 100, clients // RANKS)
    for node in range(nodes):
        network.cap(node, f"{link_bytes_per_s:.0f}bps")
    held = site.cluster.status()["nodes"][-1]["memory_used"]
    site.cluster.wipe(nodes - 1)
    start_and_join(site.cluster, nodes - 1)
    began = time.monotonic()
    after = site.await_protected()["nodes"]
    done, kept = [node["repaired_bytes"] for node in after], after[-1]["memory_used"]
    took = time.monotonic() - began
    busiest = max(node["sent_bytes"] for node in after) / link_bytes_per_s
    allowed = 8 * held / nodes / link_bytes_per_s
    show(
        f"{nodes} nodes, {percent}% full: {held // MIB} MiB in {took:.1f} s, {allowed / took:.0%} "
        f"of what the links allow, and {busiest / took:.0%} of what the busiest does; "
        f"{sum(done) // MIB} MiB rebuilt, {kept // MIB} on the node"
    )


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "silent"])
@pytest.mark.parametrize("with_leader", [False, True], ids=["others", "leader"])
def test_blade(lab: Lab, how: signal.Signals, with_leader: bool) -> None:
    turns = Turns(lab)
    site = FullSite(lab, [GIB // 2] * 40, SMALL_FRAGMENTS, nodes_per_host=4)
    site.fill(10 * GIB, 10)

    def leader() -> int:
        return int(next(one["id"] for one in site.cluster.status()["nodes"] if one["leader"]))

    first_leader = leader()
    host = (first_leader // 4 + (0 if with_leader else 1)) % 10
    model, steps = Model("live", 32 * MIB, 4 * MIB), itertools.count()

    def stalls(seconds: float) -> list[float]:
        found, end = [], time.monotonic() + seconds
        while (began := time.monotonic()) < end:
            model.put(step := next(steps))
            found.append(time.monotonic() - began)
            model.take(step)
        return found

    before = stalls(5)[1:]
    turns.begin()
    for node in range(4 * host, 4 * host + 4):
        site.cluster.processes.pop(node).send_signal(how)
    began, after, leaders = time.monotonic(), stalls(8), {first_leader}
    while not site.cluster.status()["protected"] and time.monotonic() < began + 200:
        after += stalls(2)
        leaders.add(leader())
    show(
        f"{how.name}, {'with' if with_leader else 'without'} the leader: worst stall "
        f"{max(before):.2f} s before and {max(after):.2f} s after, {len(leaders | {leader()}) - 1} "
        f"new leaders, protected after {time.monotonic() - began:.0f} s, "
        f"longest turns {turns.milliseconds()[:3]} ms"
    )
    site.check()
