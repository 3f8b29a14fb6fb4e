"""No rewind deletes a saved step. The operator restores it, or prunes it."""

from pathlib import Path

import xarray
from moves import DATA_LOST, REWOUND, await_disks, load, read_on, save

from lab import MIB, Cluster, Lab, LocalCluster, declaration, expect, filled, noise


def prune(cluster: Cluster) -> None:
    cluster.sluice("prune", "--from", "saved").must()


def hear_of_rewind(cluster: Cluster) -> None:
    assert cluster.sluice("next", "s", "--consumer", 0).code == REWOUND
    cluster.sluice("confirm", "s", "--consumer", 0).must()


def rewound_backup(lab: Lab, first: int = 1) -> LocalCluster:
    """Steps 0 to 2 are saved, and an export has seen the rewind to `first`."""
    cluster = lab.up()
    for step in range(3):
        cluster.put(step, b"first %d" % step)
    save(cluster).must()
    cluster.sluice("rewind", "s", first).must()
    assert b"--restore" in save(cluster).must().out
    return cluster


def test_an_import_asks_what_to_do_with_rewound_steps(lab: Lab) -> None:
    cluster = rewound_backup(lab)
    asked = load(cluster)
    expect(asked.code == 1 and "--restore" in asked.err and "prune" in asked.err, asked)
    expect(cluster.steps() == [0], "a rewound step came back unasked")
    for _ in range(2):
        load(cluster, "--restore").must()
        expect(all(cluster.gives(step, b"first %d" % step) for step in range(3)), "not restored")
        save(cluster).must()
    prune(cluster)
    second = lab.up(name="second")
    load(second).must()
    expect(second.steps() == [0, 1, 2], "a restored step was pruned")


def test_another_cluster_gets_rewound_steps_only_if_it_asks(lab: Lab) -> None:
    first = rewound_backup(lab)
    first.sluice("close", "s", "--attempt", 1).must()
    save(first).must()
    second = lab.up(name="second")
    expect(b"--restore" in load(second).must().out and second.steps() == [0], "it did not say so")
    third = lab.up(name="third")
    load(third, "--restore").must()
    expect(third.gives(2, b"first 2"), "not restored")
    expect([seen for seen in read_on(third) if seen != "exit 5"] == [0, 1, 2, "exit 4"], "unread")


def test_a_restore_that_is_half_read_goes_on_after_an_export(lab: Lab) -> None:
    cluster = rewound_backup(lab, 0)
    chunk = Path("saved/s/2/bytes/0")
    chunk.rename("away")
    assert load(cluster, "--restore").code == DATA_LOST
    cluster.release(0).must()
    save(cluster)
    Path("away").rename(chunk)
    load(cluster, "--restore").must()
    expect(cluster.steps() == [1, 2] and cluster.gives(2, b"first 2"), "it did not finish")


def test_steps_that_a_writer_has_replaced_are_kept_and_not_mixed_in(lab: Lab) -> None:
    cluster = rewound_backup(lab)
    cluster.put(1, b"again 1", "--attempt", 1)
    save(cluster).must()
    load(cluster).must()
    second = lab.up(name="second")
    load(second, "--restore").must()
    expect(second.steps() == [0, 1] and second.gives(1, b"again 1"), "attempts were mixed")

    kept = next(Path("saved/.rewound/s").glob("1-*"))
    values = xarray.open_dataset(kept, engine="zarr", consolidated=False)["bytes"].values
    expect(bytes(values) == b"first 1", "the earlier attempt's step is gone")
    refused = load(cluster, "s", "--restore", "--of-attempt", 0)
    expect(refused.code == 1 and cluster.gives(1, b"again 1"), refused)
    cluster.sluice("rewind", "s", 1).must()
    load(cluster, "s", "--restore", "--of-attempt", 0).must()
    hear_of_rewind(cluster)
    expect(cluster.gives(1, b"first 1") and cluster.gives(2, b"first 2"), "not restored")


def test_a_writer_whose_steps_no_export_saw_has_replaced_them_too(lab: Lab) -> None:
    cluster = lab.up()
    for step in range(3):
        cluster.put(step, b"first")
    for step in range(2):
        cluster.release(step).must()
    save(cluster).must()
    cluster.sluice("rewind", "s", 0).must()
    hear_of_rewind(cluster)
    cluster.put(0, b"again", "--attempt", 1)
    cluster.get(0).must()
    cluster.release(0).must()
    save(cluster).must()
    load(cluster, "--restore").must()
    expect(cluster.steps() == [], "a step of the discarded attempt came back")


def test_prune_deletes_rewound_steps_and_no_other(lab: Lab) -> None:
    cluster = rewound_backup(lab)
    cluster.put(1, b"again 1", "--attempt", 1)
    cluster.release(0).must()
    save(cluster).must()
    for _ in range(2):
        prune(cluster)
        left = sorted(str(chunk) for chunk in Path("saved").rglob("bytes/0"))
        expect(left == ["saved/s/0/bytes/0", "saved/s/1/bytes/0"], left)
    refused = load(cluster, "s", "--restore", "--of-attempt", 0)
    expect("no rewound step of attempt 0" in refused.err, refused)


def test_restore_rewinds_a_stream_that_is_in_doubt(lab: Lab) -> None:
    cluster = lab.up()
    for step in range(3):
        cluster.put(step, b"saved")
    cluster.release(0).must()
    save(cluster).must()
    await_disks(cluster)
    cluster.reboot()
    assert load(cluster).code == DATA_LOST
    restored = load(cluster, "--restore").must()
    expect(b"to step 1" in restored.out and cluster.steps() == [1, 2], restored)


def with_a_lost_step(lab: Lab) -> tuple[LocalCluster, bytes]:
    cluster = lab.up("--nodes", 8)
    data = noise(20 * MIB)
    cluster.put(0, data)
    save(cluster).must()
    cluster.reboot(*cluster.two_holders(voters=False))
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "lost")
    return cluster, data


def test_restore_discards_nothing_that_the_folder_lacks(lab: Lab) -> None:
    cluster, data = with_a_lost_step(lab)
    cluster.put(1, b"not saved")
    refused = load(cluster, "--restore")
    expect(refused.code == DATA_LOST and "lacks its step 1" in refused.err, refused)
    save(cluster)
    chunk = Path("saved/s/1/bytes/0")
    chunk.write_bytes(b"not sound")
    refused = load(cluster, "--restore")
    expect("damaged" in refused.err and cluster.gives(1, b"not saved"), refused)
    chunk.write_bytes(b"not saved")
    load(cluster, "--restore").must()
    hear_of_rewind(cluster)
    expect(cluster.gives(0, data) and cluster.gives(1, b"not saved"), "not restored")


def test_restore_does_not_rewind_a_running_model(lab: Lab) -> None:
    cluster, _ = with_a_lost_step(lab)
    with cluster.connect().writer("s") as writer:
        refused = load(cluster, "--restore")
        expect(refused.code == DATA_LOST and "stop the model" in refused.err, refused)
        writer.put(1, filled(1), declaration(1))
