"""Two voters whose ledgers differ, and a third that can only copy one of them."""

import time
from pathlib import Path

import pytest

from lab import Lab, Nodes, eventually, expect
from lab.ties import await_tie, damage


def tie(lab: Lab, odd: int) -> tuple[Nodes, list[Path]]:
    """Returns the cluster and its copies of the ledger. Node 2 has lost its own."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"the only copy", stream="ocean")
    copies = [cluster.state_folder(node) / "ledger/ledger.copy" for node in range(3)]
    cluster.await_protected()
    assert eventually(lambda: all(b"ocean" in copy.read_bytes() for copy in copies))
    # Votes that the copy lacked would be counted again at the start, and would mend it.
    assert eventually(lambda: time.time() - copies[odd].stat().st_mtime > 3)
    cluster.kill(0, 1, 2)
    damage(copies[odd], b"ocean", b"ocdan")
    copies[2].unlink()
    next(cluster.memory_folder(2).rglob("ledger.log")).unlink()
    for node in range(3):
        cluster.start(node)
    await_tie(cluster)
    return cluster, copies


@pytest.mark.parametrize("odd", [0, 1])
def test_fault_during_tie_spreads_damage(lab: Lab, odd: int) -> None:
    """The sound ledger outlasts a reboot of its host, and the operator's command chooses it."""
    sound, third = 1 - odd, 2
    cluster, copies = tie(lab, odd)
    refused = cluster.sluice("recover", "--accept-loss", "--wait", 3)
    expect(refused.code == 75, refused)

    cluster.kill(sound)
    next(cluster.memory_folder(sound).rglob("ledger.log")).unlink()
    expect(not cluster.reaches(lambda now: now["quorum"], 7), "it went on without the sound ledger")
    for stream in ("ocean", "ocdan"):
        got = cluster.get(0, stream, wait=1)
        expect(got.code == 75 and "not declared" not in got.err, got)
    cluster.kill(odd, third)
    for node in range(3):
        cluster.start(node)
    await_tie(cluster)

    cluster.kill(odd)
    cluster.sluice("recover", "--accept-loss").must()
    expect(cluster.gives(0, b"the only copy", stream="ocean"), "the damaged ledger has won")
    cluster.start(odd)
    status = cluster.await_protected(3)
    assert [step["stream"] for step in status["buffers"]] == ["ocean"]
    assert eventually(lambda: b"ocdan" not in copies[odd].read_bytes())


def test_copy_without_its_note_breaks_tie(lab: Lab, trigger: bool) -> None:
    """The third voter restarts without the note that says that its ledger is a copy."""
    cluster, copies = tie(lab, 0)
    note = copies[2].with_name("ledger.standing")
    assert eventually(lambda: copies[2].exists() and note.exists())
    cluster.kill(2)
    if trigger:
        note.unlink()  # As if that write had failed.
    cluster.start(2)

    cluster.reaches(lambda now: now["quorum"], 7)
    got = cluster.get(0, "ocean", wait=1)
    expect("not declared" not in got.err, got)
