"""An export says when it lacks a step, and never spoils what its folder has."""

import shutil
import signal
from pathlib import Path

from moves import DATA_LOST, INCOMPLETE, await_disks, load, read_on, save

from lab import MIB, PATIENCE, SLUICE, Lab, LocalCluster, expect, noise, shell


def damage(file: str) -> None:
    Path(file).write_bytes(bytes(byte ^ 1 for byte in Path(file).read_bytes()))


def test_export_hides_lost_steps(lab: Lab) -> None:
    """After a reboot, both commands say that steps are lost, and so does the next cluster."""
    first = lab.up()
    first.put(0, b"only in memory")
    await_disks(first)
    first.reboot()
    first.sluice("rewind", "s", 1).must()
    first.put(1, b"later", "--attempt", 1)
    first.sluice("close", "s", "--attempt", 1).must()
    expect(save(first, "s").code == DATA_LOST, "the export hid the loss")

    second = lab.up(name="second")
    expect(load(second).code == DATA_LOST, "the import hid the loss")
    seen = read_on(second)
    expect(seen == ["exit 6", "exit 5", 1, "exit 4"], seen)
    expect(read_on(first) == seen, "the move changed what the consumer sees")
    expect(save(first, "s").code == 0, "every consumer has been told")


def test_a_step_that_was_saved_before_it_was_lost_comes_back(lab: Lab) -> None:
    """It does so in a stream that is still in doubt, whose writers need a rewind as before."""
    first = lab.up()
    first.put(0, b"saved")
    save(first).must()
    first.put(1, b"not saved")
    await_disks(first)
    first.reboot()
    exported = save(first, "s")
    expect(exported.code == DATA_LOST and "from step 1 on" in exported.err, exported)

    second = lab.up(name="second")
    expect(load(second).code == DATA_LOST, "the import hid the loss")
    expect(second.gives(0, b"saved"), "the saved step is gone")
    expect(second.try_put(1, b"anew").code == DATA_LOST, "the stream went on with no rewind")


def test_export_empties_backup(lab: Lab) -> None:
    """A cluster that has lost every disk leaves the saved steps alone."""
    first = lab.up()
    first.put(0, b"the only copy")
    save(first).must()
    nodes = [node["id"] for node in first.nodes()]
    first.power_off()
    for node in nodes:
        shutil.rmtree(first.folder / f"node-{node}")
    first.up("--accept-loss-after", 0)
    save(first)

    second = lab.up(name="second")
    load(second).must()
    expect(second.steps() == [0] and second.gives(0, b"the only copy"), "the backup was emptied")


def test_next_job_overwrites_export(lab: Lab) -> None:
    """A second cluster from the same `sluice init` file does not replace the first one's steps."""
    nodes = lab.nodes(3)
    nodes.start_all()
    nodes.put(0, b"first job")
    save(nodes).must()
    nodes.wipe(0, 1, 2)
    for note in nodes.folder.glob("cluster.founded-*"):
        note.unlink()
    nodes.start_all()
    nodes.put(0, b"second job")
    nodes.put(0, b"another stream", stream="t")
    exported = save(nodes)
    expect(exported.code == 1 and "another folder" in exported.err, exported)

    second = lab.up(name="second")
    load(second).must()
    expect(second.gives(0, b"first job"), "the first job's step was replaced")
    expect(second.gives(0, b"another stream", "t"), "the export did not save what it could")


def test_export_revives_rewound_step(lab: Lab) -> None:
    """A step that was rewound does not stand in for the one that was put anew and lost."""
    first = lab.up()
    for step in (0, 1):
        first.put(step, b"diverged")
    save(first).must()
    first.sluice("rewind", "s", 1).must()
    first.put(1, b"corrected", "--attempt", 1)
    first.reboot()
    expect(save(first).code == DATA_LOST, "the export hid the loss")

    second = lab.up(name="second")
    load(second)
    expect(second.steps() == [0], "the rewound step came back")


def test_export_trusts_manifest_of_lost_step(lab: Lab) -> None:
    """The files of a step that the cluster has lost are checked, since only they are left."""
    first = lab.up()
    first.put(0, b"saved")
    save(first).must()
    await_disks(first)
    first.reboot()
    first.sluice("rewind", "s", 1).must()
    expect(save(first, "s").code == 0, "the folder has all that was lost")
    damage("saved/s/0/bytes/0")
    exported = save(first, "s")
    expect(exported.code == DATA_LOST and "damaged" in exported.err, exported)


def test_export_part_skips_mending(lab: Lab) -> None:
    """Whichever part runs alone exits with 0 only once the other's share is mended too."""
    cluster = lab.up()
    for step in (0, 1):
        cluster.put(step, b"right")
    save(cluster).must()
    for part in ("0/2", "1/2"):
        chunks = [Path(f"saved/s/{step}/bytes/0") for step in (0, 1)]
        for chunk in chunks:
            chunk.unlink()
        save(cluster, "--part", part, "--wait", 10).must()
        expect(all(chunk.exists() for chunk in chunks), f"part {part} left a chunk missing")


def test_a_draft_that_has_rotted_is_not_published(lab: Lab) -> None:
    """Part 0 reads the files of a part that reported in an earlier run."""
    cluster = lab.up()
    cluster.put(1, b"right")
    helper = lab.spawn(SLUICE, "export", "--to", "saved", "--part", "1/2")
    assert cluster.reaches(lambda _: list(Path("saved").glob(".drafts/*/.reports/*/.sluice.json")))
    helper.kill()
    helper.wait()
    damage(str(next(Path("saved").glob(".drafts/*/bytes/0"))))
    save(cluster, "--part", "0/2").must()
    expect(Path("saved/s/1/bytes/0").read_bytes() == b"right", "it kept the rotten chunk")


def test_export_skips_unput_step(lab: Lab) -> None:
    """A step whose producer died before its first put is a gap, if a complete one follows."""
    first = lab.up()
    first.put(0, b"first")
    first.sluice("declare", "s", 1, "--bytes", 6, "--participants", 1, "--consumers", 1).must()
    first.put(2, b"third")
    expect(save(first).code == INCOMPLETE, "the export hid the gap")
    second = lab.up(name="second")
    expect(load(second).code != 0 and second.steps() == [0], "the import passed the gap")


def fingerprint_of(cluster: LocalCluster, step: int) -> object:

    with cluster.connect() as client:
        return client.observer("s").open(step)["bytes"].__dask_tokenize__()


def test_restored_cluster_repeats_fingerprint(lab: Lab) -> None:
    """A step that is put after a restore from copies is not taken for the one from before."""
    memory = lab.tmpfs("memory", "512m")
    cluster = lab.up("--memory-dir", memory)
    cluster.put(0, b"checkpoint")
    cluster.kill(how=signal.SIGTERM)
    shell("cp -a cluster disks-copy && mkdir memory-copy && cp -a memory/. memory-copy")
    cluster.up()
    cluster.put(1, b"short")
    before = fingerprint_of(cluster, 1)
    save(cluster).must()
    cluster.kill(how=signal.SIGTERM)
    shell("rm -r cluster memory/* && cp -a disks-copy cluster && cp -a memory-copy/. memory")
    cluster.up()
    cluster.put(1, b"rather longer")
    expect(fingerprint_of(cluster, 1) != before, "two steps have one fingerprint")
    exported = save(cluster)
    expect(exported.code == 1 and "another folder" in exported.err, exported)
    expect(Path("saved/s/1/bytes/0").read_bytes() == b"short", "the only copy was replaced")


def test_export_drafts_fill_disk(lab: Lab) -> None:
    """A step that does not fit on the disk leaves its room to those that do."""
    disk = lab.device("disk", "12m")
    cluster = lab.up("--memory", "128MiB")
    cluster.put(0, noise(17 * MIB))
    cluster.put(1, noise(8 * MIB))
    exported = cluster.sluice("export", "--to", disk / "saved", "--threads", 1)
    assert exported.code == 1, exported
    expect((disk / "saved/s/1").exists(), exported)


def test_export_stops_at_racing_rewind(lab: Lab) -> None:
    """A stream that is rewound during an export holds it up no more than one that is not."""
    cluster = lab.up()
    cluster.put(1, b"waits for part 1", stream="a")
    cluster.put(0, b"rewound", stream="z")
    words = [SLUICE, "export", "--to", "saved", "--wait", 10 * PATIENCE, "--part"]
    leader = lab.spawn(*words, "0/2")
    assert cluster.reaches(lambda _: Path("saved/.sluice.json").exists())
    cluster.sluice("rewind", "z", 0).must()
    lab.spawn(*words, "1/2")
    expect(cluster.reaches(lambda _: leader.poll() is not None), "it waits for the rewound step")
    expect(leader.returncode == 0 and Path("saved/a/1").exists(), leader.returncode)
