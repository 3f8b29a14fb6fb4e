"""What an import says it has put can be read, by everyone who is due to read it."""

from moves import DATA_LOST, INCOMPLETE, await_disks, load, read_on, save

import sluice
from lab import MIB, PATIENCE, SLUICE, Lab, declaration, error_of, expect, filled, noise
from sluice import errors


def test_restore_skips_discarded_steps(lab: Lab) -> None:
    """A consumer that is told to discard its results gets those steps again from the backup."""
    cluster = lab.up()
    with cluster.connect() as client:
        writer = client.writer("s")
        for step in range(3):
            writer.put(step, filled(1, step), declaration(1, consumers={"fast": 1, "slow": 1}))
        fast = client.reader("s", "fast")
        for _ in range(2):
            fast.next().release()
    save(cluster).must()
    await_disks(cluster)
    cluster.reboot()
    refused = load(cluster)
    assert refused.code == DATA_LOST
    assert "rewind the stream" in refused.err
    cluster.sluice("rewind", "s", 0).must()
    for _ in range(2):
        load(cluster, "--restore").must()

    fast = cluster.connect().reader("s", "fast", timeout=PATIENCE)
    try:
        due, got = 2, fast.next().number
    except errors.RewoundError as rewound:
        due, got = rewound.step or 0, fast.next().number
    expect(got == due, f"it has results only before step {due}, and is given step {got}")


def test_import_calls_lost_step_imported(lab: Lab) -> None:
    """An import into a cluster that has lost the step either brings it back, or fails."""
    cluster = lab.up("--nodes", 8)
    data = noise(20 * MIB)
    cluster.put(0, data)
    save(cluster).must()
    cluster.reboot(*cluster.two_holders(voters=False))
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "lost")
    imported = load(cluster)
    expect(imported.code != 0 or cluster.gives(0, data), imported)
    assert "rewind the stream" in imported.err
    cluster.sluice("rewind", "s", 0).must()
    load(cluster, "--restore").must()
    assert cluster.gives(0, data)


def test_keep_open_import_does_not_fit(lab: Lab) -> None:
    """What a cluster held fits one like it, with the option that the Slurm recipe gives."""
    first = lab.up("--nodes", 4)
    client = first.connect()
    with client.writer("grid") as grid:
        grid.put(0, filled(16 * MIB), declaration(16 * MIB))
    ocean = client.writer("ocean")
    for step in range(6):
        ocean.put(step, filled(4 * MIB, step), declaration(4 * MIB))
    save(first).must()
    first.sluice("down", "--dir", first.folder, "--discard").must()
    imported = load(lab.up("--nodes", 4, name="second"), "--keep-open", "--wait", 10)
    expect(imported.code == 0, imported)


def test_import_stalls_streams_read_in_turn(lab: Lab) -> None:
    """Streams that do not fit at once come through to a consumer that reads one after another."""
    first = lab.up("--nodes", 4, "--memory", "256MiB")
    order = [(stream, step) for stream in "abcd" for step in range(2)]
    client = first.connect()
    for stream, step in order:
        client.writer(stream).put(step, filled(24 * MIB, step), declaration(24 * MIB))
    save(first).must()
    first.sluice("down", "--dir", first.folder, "--discard").must()

    client = lab.up("--nodes", 4, name="second").connect()
    importer = lab.spawn(SLUICE, "import", "--from", "saved")

    def read_in_turn() -> None:
        for stream, number in order:
            client.reader(stream, "g", timeout=15).open(number).release()

    expect(error_of(read_in_turn) is None and importer.wait() == 0, "the import stalled")


def test_imported_give_up_hits_new_step(lab: Lab) -> None:
    """The number of an unfinished step is free after a move, even if a group was giving it up."""
    layout = declaration(2, participants=2, consumers={"g": 2, "other": 1}, fill_timeout=1)

    def put(client: sluice.Client, rank: int) -> None:
        client.writer("s", rank).put(0, filled(1), layout, start=(rank,))

    first = lab.up()
    client = first.connect()
    put(client, 0)
    reader = client.reader("s", "g", 0, timeout=PATIENCE)
    assert isinstance(error_of(reader.next), errors.IncompleteError)
    reader.release(0)
    assert save(first).code == INCOMPLETE

    second = lab.up(name="second")
    assert load(second).code == INCOMPLETE
    client = second.connect()
    for rank in range(2):
        put(client, rank)
    answers = [error_of(client.reader("s", "g", rank, timeout=10).next) for rank in range(2)]
    expect(answers == [None, None], answers)


def test_lone_part_leaves_stale_index(lab: Lab) -> None:
    """After a part of an export has exited with 0, an import brings no rewound step back."""
    first = lab.up()
    for step in range(2):
        first.put(step, b"data")
    first.sluice("close", "s").must()
    save(first).must()
    first.sluice("rewind", "s", 1).must()
    first.sluice("close", "s", "--attempt", 1).must()
    if save(first, "--part", "1/2", "--wait", 5).code != 0:
        return
    second = lab.up(name="second")
    load(second).must()
    seen = read_on(second)
    expect(seen == [0, "exit 4"], seen)
