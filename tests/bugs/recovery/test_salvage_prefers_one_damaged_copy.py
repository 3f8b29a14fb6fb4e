"""A salvage takes one damaged copy of the ledger over two sound ones of the same entry, overwrites
those, and reports nothing. The durable steps' stream then reads as not yet declared.

Trigger: a bit flips in an idle ledger, its node writes the copy, and all hosts reboot. No tie is
needed. The test edits the copy as that node would have written it. The control damages node 1's.
"""

import time
from pathlib import Path

import pytest

from lab import THREE, Lab, expect, wait_until
from lab.flash import FLASH, content
from lab.nodes import Nodes
from lab.ties import await_tie, damage


def cut_power_at_rest(lab: Lab) -> tuple[Nodes, int, list[Path]]:
    """Returns the cluster, a durable step and the copies of the ledger."""
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    for step in range(15):
        cluster.put(step, content(step), stream="ocean")
    status = cluster.await_status(lambda now: any(step["durable"] for step in now["buffers"]))
    step = next(step["step"] for step in status["buffers"] if step["durable"])
    copies = [cluster.state_folder(node) / "ledger/ledger.copy" for node in THREE]
    time.sleep(1)  # The call for the status was an entry too.
    wait_until(lambda: all(time.time() - copy.stat().st_mtime > 4 for copy in copies), "quiet")

    cluster.power_off(*THREE)
    return cluster, step, copies


def test_salvage_prefers_one_damaged_copy(lab: Lab, trigger: bool) -> None:
    cluster, step, copies = cut_power_at_rest(lab)
    damage(copies[0 if trigger else 1], b"ocean", b"ocdan")
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    given = cluster.gives(step, content(step), stream="ocean", wait=10)
    expect(given, f"the streams are {[stream['name'] for stream in cluster.status()['streams']]}")


@pytest.mark.parametrize("odd", [0, 1])
def test_salvage_guesses_between_two_copies(lab: Lab, trigger: bool, odd: int) -> None:
    """The third disk is lost too. The cluster should wait, as it does in any other tie."""
    cluster, step, copies = cut_power_at_rest(lab)
    cluster.wipe(2)
    if trigger:
        damage(copies[odd], b"ocean", b"ocdan")
    for node in THREE:
        cluster.start(node)
    wait_until(
        lambda: "differ" in (told := cluster.sluice("status", "--wait", 1)).err or told.code == 0,
        "a tie, or the end of the repair",
    )
    got = cluster.get(step, "ocean", wait=5)
    expect(got.out == content(step) or "differ" in got.err, got)
    if trigger:
        await_tie(cluster)
        cluster.kill(odd)
        cluster.sluice("recover", "--accept-loss").must()
        cluster.start(odd)
    expect(cluster.gives(step, content(step), stream="ocean"), "the damaged ledger has won")
    status = cluster.await_protected(3)
    assert [stream["name"] for stream in status["streams"]] == ["ocean"]
