"""A restore or a prune when the stream has changed since its last export."""

from pathlib import Path

import pytest
from moves import DATA_LOST, REWOUND, await_disks, load, save

from lab import MIB, Cluster, Lab, LocalCluster, expect, noise


def consume(cluster: Cluster, step: int) -> None:
    if cluster.get(step).code == REWOUND:
        cluster.sluice("confirm", "s", "--consumer", 0).must()
    cluster.release(step).must()


def backed_up(lab: Lab, released: int = 0) -> LocalCluster:
    """Steps 0 to 2 were put, and those from `released` on are saved."""
    cluster = lab.up()
    for step in range(3):
        cluster.put(step, b"first")
    for step in range(released):
        consume(cluster, step)
    save(cluster).must()
    return cluster


@pytest.mark.parametrize(
    ("export_saw_rewind", "options"), [(False, []), (False, ["--restore"]), (True, ["--restore"])]
)
def test_import_mixes_attempts(lab: Lab, export_saw_rewind: bool, options: list[str]) -> None:
    cluster = backed_up(lab, released=1)
    cluster.sluice("rewind", "s", 0).must()
    if export_saw_rewind:
        save(cluster).must()
    cluster.put(0, b"again", "--attempt", 1)
    refused = load(cluster, *options)
    expect(cluster.steps() == [0], "the discarded attempt's steps follow the new one's")
    expect(refused.code == 1 and "step 0" in refused.err, refused)
    assert load(cluster, "--skip-gaps").code == 1
    assert cluster.steps() == [0]
    load(cluster, "--restore", "--skip-gaps").must()
    assert cluster.steps() == [0, 1, 2]


@pytest.mark.parametrize("moves", [False, True])
def test_an_old_receipt_hides_no_writers_step(lab: Lab, moves: bool) -> None:
    """After a reboot, the cluster no longer knows which step of that number it freed."""
    cluster = backed_up(lab)
    if moves:
        cluster = lab.up(name="second")
    cluster.sluice("rewind", "s", 0).must()
    load(cluster, "--restore").must()
    cluster.sluice("rewind", "s", 0).must()
    cluster.put(0, b"again", "--attempt", 2)
    consume(cluster, 0)
    await_disks(cluster)
    cluster.reboot()
    refused = load(cluster, "--restore")
    expect(refused.code == 1 and cluster.steps() == [], refused)


def test_a_named_attempt_follows_no_later_one(lab: Lab) -> None:
    cluster = backed_up(lab, released=1)
    cluster.sluice("rewind", "s", 0).must()
    cluster.put(0, b"again", "--attempt", 1)
    save(cluster).must()
    second = lab.up(name="second")
    refused = load(second, "s", "--restore", "--of-attempt", 0)
    expect(refused.code == 1 and second.steps() == [], refused)
    cluster.sluice("rewind", "s", 0).must()
    save(cluster).must()
    load(cluster, "s", "--restore", "--of-attempt", 0).must()
    expect(cluster.steps() == [1, 2], "not restored")


def test_prune_deletes_restored_steps(lab: Lab) -> None:
    cluster = backed_up(lab)
    cluster.sluice("rewind", "s", 1).must()
    save(cluster).must()
    load(cluster, "--restore").must()
    cluster.sluice("prune", "--from", "saved").must()
    second = lab.up(name="second")
    load(second, "--restore").must()
    expect(second.steps() == [0, 1, 2], "the backup of steps that are not rewound is gone")


@pytest.mark.parametrize("copy", ["none", "damaged", "rewound"])
def test_restore_discards_freed_step(lab: Lab, copy: str) -> None:
    """Its consumers would drop their results of step 1, and never get that step again."""
    cluster = lab.up("--nodes", 8)
    cluster.put(0, noise(20 * MIB))
    cluster.put(1, b"first")
    if copy == "none":
        consume(cluster, 1)
        cluster.put(2, b"first")
    save(cluster).must()
    if copy == "damaged":
        Path("saved/s/1/bytes/0").write_bytes(b"wrong")
    if copy == "rewound":
        cluster.sluice("rewind", "s", 1).must()
        cluster.put(1, b"again", "--attempt", 1)
    consume(cluster, 2 if copy == "none" else 1)
    cluster.reboot(*cluster.two_holders(voters=False))
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "lost")
    refused = load(cluster, "--restore")
    expect(refused.code == DATA_LOST and b"Rewound" not in refused.out, refused)


def test_a_damaged_file_causes_no_rewind(lab: Lab) -> None:
    backed_up(lab)
    Path("saved/s/1/bytes/0").write_bytes(b"wrong")
    refused = load(lab.up(name="second"), "--restore")
    expect(refused.code == DATA_LOST and b"Rewound" not in refused.out, refused)
