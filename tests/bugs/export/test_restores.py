"""A backup keeps the only copy of a step through every stage of a restore."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from moves import DATA_LOST, TRY_AGAIN, await_disks, load, moved, save

from lab import MIB, Cluster, Lab, Nodes, declaration, expect, filled, noise, shell

STEPS = [0, 1, 2]


def back_up(cluster: Cluster, data: bytes = b"only copy") -> None:
    for step in STEPS:
        cluster.put(step, data)
    save(cluster).must()


def lose_two_hosts(lab: Lab) -> Nodes:
    cluster = lab.nodes(5)
    cluster.start_all()
    back_up(cluster, noise(2 * MIB))
    cluster.wipe(*cluster.two_holders())
    cluster.await_status(lambda status: [n["state"] for n in status["nodes"]].count("dead") == 2)
    return cluster


def test_import_passes_unreadable_steps(lab: Lab) -> None:
    """The cluster lists the steps, and does not yet call them lost."""
    imported = load(lose_two_hosts(lab), "--wait", 3)
    expect(imported.code == TRY_AGAIN and b"Imported" not in imported.out, imported)
    # Tried again instead, it would hold up every step of the other streams.
    expect("3 steps were not imported" in imported.err, imported)


def purge_flash(lab: Lab) -> Cluster:
    """Steps 0 to 3 are saved. Their spill files are gone, and no get has missed them yet."""
    cluster = lab.up("--flash", "300MiB")
    for step in range(4):
        cluster.put(step, noise(20 * MIB, step))
    cluster.await_status(lambda status: any(s["memory_bytes"] == 0 for s in status["buffers"]))
    save(cluster).must()
    for file in list(Path("cluster").rglob("segment-*")):
        file.unlink()
    return cluster


def test_import_passes_steps_whose_flash_is_gone(lab: Lab) -> None:
    imported = load(purge_flash(lab))
    expect(imported.code == DATA_LOST, imported)


def restore_around_an_export(cluster: Cluster) -> None:
    """A regular export falls between a restore's rewind and its import."""
    cluster.sluice("rewind", "s", 0).must()
    save(cluster).must()
    expect(load(cluster).code == 1, "an import that restored nothing succeeded")
    imported = load(cluster, "--restore")
    expect(cluster.steps() == [0, 1, 2, 3], imported)


def test_advised_rewind_empties_backup(lab: Lab) -> None:
    cluster = purge_flash(lab)
    assert "rewind" in load(cluster).err
    restore_around_an_export(cluster)


def test_rewind_over_unnoticed_purge(lab: Lab) -> None:
    restore_around_an_export(purge_flash(lab))


def test_a_restore_rewinds_over_purged_flash_by_itself(lab: Lab) -> None:
    cluster = purge_flash(lab)
    load(cluster, "--restore").must()
    expect(all(cluster.gives(step, noise(20 * MIB, step)) for step in range(4)), "not restored")


def test_rewind_over_stranded_steps_empties_backup(lab: Lab) -> None:
    """A regular export falls between the rewind that the restore needs and its import."""
    cluster = lose_two_hosts(lab)
    cluster.sluice("rewind", "s", 0).must()
    save(cluster)
    imported = load(cluster, "--restore")
    expect(cluster.steps() == STEPS, imported)


def test_second_rewind_empties_backup(lab: Lab) -> None:
    """The same, after the model had gone on from its checkpoint."""
    cluster = lab.up()
    back_up(cluster)
    await_disks(cluster)
    cluster.reboot()
    cluster.sluice("rewind", "s", 3).must()
    cluster.put(3, b"later", "--attempt", 1)
    cluster.sluice("rewind", "s", 0).must()
    save(cluster)
    imported = load(cluster, "--restore")
    expect(cluster.steps() == STEPS, imported)


def test_export_drops_restored_steps(lab: Lab) -> None:
    """Steps are restored, the model goes on, and the hosts reboot once more."""
    cluster = lab.up()
    back_up(cluster)
    await_disks(cluster)
    cluster.reboot()
    cluster.sluice("rewind", "s", 0).must()
    load(cluster, "--restore").must()
    cluster.put(3, b"later", "--attempt", 1)
    await_disks(cluster)
    cluster.reboot()
    save(cluster, "s")
    second = lab.up(name="second")
    imported = load(second)
    expect(second.steps() == STEPS, imported)


def test_import_calls_step_folder_damaged(lab: Lab) -> None:
    cluster = lab.up()
    back_up(cluster)
    imported = cluster.sluice("import", "--from", "saved/s/0")
    expect(imported.code != DATA_LOST and "is one step" in imported.err, imported)


def test_export_drops_half_restored_step(lab: Lab) -> None:
    """One part of a restore is lost, and a regular export comes before the repeat."""
    cluster = lab.nodes(5, "--memory", "256MiB")
    cluster.start_all()
    data = noise(70 * MIB)  # Of several batches.
    cluster.put(0, data)
    save(cluster).must()
    holders = cluster.two_holders()
    cluster.power_off(*holders)
    for node in holders:
        cluster.start(node)
    cluster.await_status(lambda status: status["buffers"][0]["state"] == "lost")
    cluster.sluice("rewind", "s", 0).must()
    assert load(cluster, "--restore", "--part", "0/2", "--wait", 3).code == TRY_AGAIN
    save(cluster)
    imported = load(cluster)
    expect(imported.code == 0 and cluster.gives(0, data), imported)


def test_older_backup_called_imported(lab: Lab) -> None:
    """An import does not succeed with steps that this cluster was never given."""
    first = lab.up()
    first.put(0, b"monday")
    first.sluice("export", "--to", "monday").must()
    first.release(0).must()
    first.put(1, b"tuesday")
    imported = moved(lab, first).sluice("import", "--from", "monday")
    expect(imported.code != 0, imported)


def test_export_drops_restored_steps_again(lab: Lab) -> None:
    """The restore reads a read-only mount of the folder, and so leaves no receipt."""
    cluster = lab.up()
    back_up(cluster)
    cluster.sluice("rewind", "s", 0).must()
    shell("mkdir view; mount --bind saved view; mount -o remount,ro,bind view")
    cluster.sluice("import", "--from", "view", "--restore").must()
    shell("umount view")
    cluster.put(3, b"later", "--attempt", 1)
    await_disks(cluster)
    cluster.reboot()
    save(cluster, "s")
    second = lab.up(name="second")
    imported = load(second, "--restore")
    expect(second.steps() == STEPS, imported)


def test_dormant_streams_crowd_out_import(lab: Lab) -> None:
    """The new cluster has room for fewer names, and its one unread step has the last."""
    lab.tmpfs("second", "512m")  # The import waits for the disks once for each stream.
    cluster = lab.up("--memory", "256MiB")
    cluster.put(0, b"unread", stream="z")
    client = cluster.connect()

    def finish(name: str) -> None:
        with client.writer(name) as writer:
            writer.put(0, filled(1), declaration(1))
        client.reader(name, "g").release(0)
        client.rewind(name, 0)

    with ThreadPoolExecutor(64) as pool:  # Each waits for the disks.
        list(pool.map(finish, (f"m{number}" for number in range(4500))))
    save(cluster).must()
    second = lab.up(name="second")
    imported = load(second)
    expect(second.steps("z") == [0], imported)
