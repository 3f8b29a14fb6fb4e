"""An import harms nothing that the cluster has, and its steps behave as those that were put."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from moves import DATA_LOST, INCOMPLETE, REWOUND, TRY_AGAIN, load, moved, read_on, save

from lab import (
    MIB,
    PATIENCE,
    SLUICE,
    Cluster,
    Lab,
    Outcome,
    Status,
    declaration,
    error_of,
    expect,
    filled,
    noise,
    run,
)
from sluice import errors


def _only_on_flash(now: Status) -> list[int]:
    """The steps after the first that have left memory."""
    return [step["step"] for step in now["buffers"] if step["step"] and not step["memory_bytes"]]


def test_import_aborts_kept_steps(lab: Lab) -> None:
    """With --skip-gaps too, it leaves alone the steps that a reboot has kept on flash."""
    cluster = lab.up("--memory", "96MiB", "--flash", "1GiB")
    for step in range(10):
        cluster.put(step, b"first attempt")
    save(cluster).must()
    cluster.sluice("rewind", "s", 1).must()
    for step in range(1, 10):
        cluster.put(step, noise(18 * MIB, step), "--attempt", 1)
    before = cluster.await_status(_only_on_flash)
    cluster.reboot()
    kept = cluster.steps()
    assert kept
    assert load(cluster, "--skip-gaps").code == DATA_LOST
    expect(cluster.steps() == kept, "steps were aborted")
    cluster.sluice("next", "s", "--consumer", 0)  # It is told of the loss.
    for step in _only_on_flash(before):
        expect(cluster.gives(step, noise(18 * MIB, step)), f"step {step} was changed")


def test_import_aborts_whole_step(lab: Lab) -> None:
    """A repeat needs no file of a step that is whole in the cluster."""
    first = lab.up()
    first.put(0, b"whole")
    second = moved(lab, first)
    Path("saved/s/0/bytes/0").unlink()
    repeated = load(second, "--skip-gaps")
    expect(second.gives(0, b"whole") and repeated.code == 0, repeated)


def test_import_unreadable_blocks_readers(lab: Lab) -> None:
    """With --skip-gaps, consumers get past a step whose file gives a read error."""
    first = lab.up()
    for step in range(3):
        first.put(step, b"data")
    save(first).must()
    chunk = Path("saved/s/1/bytes/0")
    chunk.unlink()
    chunk.symlink_to(chunk.name)
    second = lab.up(name="second")
    assert load(second, "--skip-gaps").code == 1
    expect(second.steps() == [0, 2], second.steps())


def test_import_rewind_untold(lab: Lab) -> None:
    """A consumer hears of a rewind to steps that it read before the move."""
    first = lab.up()
    for step in range(3):
        first.put(step, b"old")
    for step in range(2):
        first.release(step).must()
    second = moved(lab, first)
    second.sluice("rewind", "s", 1).must()
    second.put(1, b"new", "--attempt", 1)
    second.sluice("close", "s", "--attempt", 1).must()
    seen = read_on(second)
    expect(seen == ["exit 5", 1, "exit 4"], seen)


def test_a_rewind_is_told_after_an_export_of_an_earlier_release(lab: Lab) -> None:
    """That export says neither how far a group had read, nor which groups had no step left."""
    stores = Path(__file__).parents[1] / "upgrade" / "stores"
    run("tar", "-xf", stores / "0.2.0-export.tar.xz").must()
    cluster = lab.up("--memory", "128MiB", "--nodes", 4)
    assert load(cluster, "ocean").code == INCOMPLETE
    client = cluster.connect()
    client.rewind("ocean", 0)
    told = error_of(client.reader("ocean", "g", timeout=10).next)
    expect(isinstance(told, errors.RewoundError), told)

    unnamed = ("ocean", "--group", "daily", "--consumer", 0)
    expect(cluster.sluice("next", *unnamed).code == REWOUND, "the other group was not told")
    cluster.sluice("confirm", *unnamed).must()
    client.writer("ocean").put(0, filled(1), declaration(1, consumers={"daily": 1, "late": 1}))
    expect(cluster.sluice("next", *unnamed).code == 0, "it was told twice")
    told = error_of(client.reader("ocean", "late").next)
    expect(isinstance(told, errors.RewoundError), told)


def test_a_waiting_consumer_hears_only_the_rewinds_that_it_is_owed(lab: Lab) -> None:
    """Both ranks wait in the new cluster. Only one of them had heard of the rewind."""
    first = lab.up()
    client = first.connect()
    layout = declaration(1, consumers={"g": 2})
    client.writer("s").put(0, filled(1), layout)
    client.reader("s", "g", 0).next().release()
    client.rewind("s", 0)
    client.writer("s").put(0, filled(1), layout)
    reader = client.reader("s", "g", 0)
    assert isinstance(error_of(reader.next), errors.RewoundError)
    reader.confirm()
    save(first).must()

    second = lab.up(name="second")
    told, untold = (second.connect().reader("s", "g", rank, timeout=2) for rank in (0, 1))
    for waiting in (told, untold):
        while not isinstance(error_of(waiting.next), errors.NotYetError):
            pass
        waiting.timeout = PATIENCE
    load(second).must()
    expect(error_of(told.next) is None, "it was told twice")
    expect(isinstance(error_of(untold.next), errors.RewoundError), "it was never told")


def test_relay_after_import_never_times_out(lab: Lab) -> None:
    """Readers get the declaration that the step was put with."""
    first = lab.up()
    layout = declaration(8, participants=2, fill_timeout=200, expected_bytes=6, queue_limit=5)
    client = first.connect()
    for rank in range(2):
        client.writer("s", rank).put(0, filled(2), layout, start=(4 * rank,))
    before = client.observer("s").open(0).declaration
    after = moved(lab, first).connect().reader("s", "g").next().declaration
    expect(after == before, after)


def test_import_mutes_producer_lost(lab: Lab) -> None:
    """The stream keeps the model's fill timeout, by which a writer is lost."""
    first = lab.up()
    first.connect().writer("s").put(0, filled(1), declaration(1, fill_timeout=2))
    second = moved(lab, first)
    lab.rank("writer = client.writer('s'); print(); time.sleep(1000)").kill()
    expect(second.reaches(lambda now: now["streams"][0]["lost_count"] == 1), "it is not lost")


def test_import_blocks_end_of_stream(lab: Lab) -> None:
    """The stream ends once the model's own ranks have closed, however many the import used."""
    first = lab.up("--memory", "128MiB")
    first.put(0, noise(40 * MIB))
    second = moved(lab, first, "--memory", "128MiB")
    second.connect().writer("s").close()
    expect(second.status()["streams"][0]["closed"], "it waits for the importer's ranks")


def test_import_gives_step_up(lab: Lab) -> None:
    """A producer that was lost in the importing cluster is not missed in an imported step."""
    first = lab.up()
    client = first.connect()
    client.writer("s").put(0, filled(1), declaration(1, consumers={"g": 2}))
    client.reader("s", "g", 0).release(0)
    save(first).must()
    second = lab.up(name="second")
    declared = "declaration(1, fill_timeout=1, consumers={'g': 2})"
    crashing = f"w = client.writer('s'); w.put(9, filled(1), {declared})"
    lab.rank(f"{crashing}; print(); time.sleep(1000)").kill()
    second.await_status(lambda now: now["streams"][0]["lost_count"] == 1)

    # The part that has the step's only share is missing, so the step stays unfinished meanwhile.
    lab.spawn(SLUICE, "import", "--from", "saved", "--part", "1/2", "--wait", PATIENCE)
    second.await_status(lambda now: now["buffers"][0]["step"] == 0)
    reader = second.connect().reader("s", "g", 1, timeout=3)
    waited = error_of(reader.next)
    expect(isinstance(waited, errors.RetryableError), waited)
    load(second).must()
    reader.timeout = PATIENCE
    expect(reader.next().number == 0, "the step was given up")


def test_import_redelivers_kept_step(lab: Lab) -> None:
    """A step that is only kept for observers goes to no consumer, not even one that waits."""
    first = lab.up()
    client = first.connect()
    with client.writer("s") as writer:
        writer.put(0, filled(1), declaration(1, keep_newest=True))
    client.reader("s", "g").release(0)
    save(first).must()
    second = lab.up(name="second")
    reader = second.connect().reader("s", "g", timeout=PATIENCE)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(error_of, reader.next)
        load(second).must()
    expect(isinstance(waiting.result(), errors.EndOfStreamError), "it was delivered again")
    assert second.steps() == [0]


def test_k24_dead_importer_hangs_readers(lab: Lab) -> None:
    """Readers get `incomplete` for a step that an import left unfinished, which nobody else can
    fill, and a repeat finishes it."""
    first = lab.up()
    first.put(0, b"data")
    save(first).must()
    second = lab.up(name="second")
    importer = lab.spawn(SLUICE, "import", "--from", "saved", "--part", "1/2")
    second.await_status(lambda now: now["buffers"])
    importer.kill()
    expect(second.get(0, wait=PATIENCE).code == INCOMPLETE, "the reader was not told")
    other = second.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "-", stdin=b"else")
    expect(other.code == 1 and "import" in other.err, other)
    load(second).must()
    expect(second.gives(0, b"data"), "the repeat did not finish it")


def test_import_two_half_filled(lab: Lab) -> None:
    """Any number of half-filled last steps gives the exit code that the Slurm recipe excuses."""
    first = lab.up()
    writer = first.connect().writer("s")
    for step in range(2):
        writer.put(step, filled(1), declaration(2, participants=2), start=(0,))
    assert save(first).code == INCOMPLETE
    imported = load(lab.up(name="second"))
    expect(imported.code == INCOMPLETE, imported)


def test_import_full_backlog(lab: Lab) -> None:
    """A backlog that does not begin at step 0 fits in a cluster like the one that held it."""
    options = ("--nodes", 8, "--memory", "64MiB")
    first = lab.up(*options)
    first.put(0, b"read")
    first.release(0).must()
    for step in (1, 2):
        first.put(step, noise(70 * MIB))
    save(first).must()
    first.sluice("down", "--dir", first.folder, "--discard").must()
    imported = load(lab.up(*options, name="second"))
    expect(imported.code != TRY_AGAIN, imported)
    imported.must()


def test_import_after_rewind_fails(lab: Lab) -> None:
    """After a rewind, a used number takes a step that one of its consumers had released."""
    first, second = lab.up(), lab.up(name="second")
    for cluster in (first, second):
        client = cluster.connect()
        client.writer("s").put(0, filled(1), declaration(1, consumers={"g": 2}))
        client.reader("s", "g", 0).release(0)
    save(first).must()
    second.sluice("rewind", "s", 0).must()
    imported = load(second)
    expect(imported.code == 0, imported)
    assert second.status()["buffers"][0]["lagging"][0]["unreleased"] == [0, 1]


def test_news_that_a_used_stream_cannot_carry_is_a_gap(lab: Lab) -> None:
    first, second = lab.up(), lab.up(name="second")
    first.put(0, b"read")
    first.release(0).must()
    first.sluice("rewind", "s", 0).must()
    first.put(0, b"anew", "--attempt", 1)
    save(first).must()
    second.put(7, b"its own")
    refused = load(second)
    expect(refused.code == 1 and second.steps() == [7], refused)
    load(second, "--skip-gaps").must()


def test_import_lockstep_stalls(lab: Lab) -> None:
    """Two streams that do not fit at once come through to a consumer that reads them in step."""
    first = lab.up("--nodes", 4, "--memory", "256MiB")
    order = [(stream, step) for step in range(10) for stream in ("ice", "ocean")]
    client = first.connect()
    for stream, step in order:
        client.writer(stream).put(step, filled(12 * MIB, step), declaration(12 * MIB))
    save(first).must()
    first.sluice("down", "--dir", first.folder, "--discard").must()

    client = lab.up("--nodes", 4, name="second").connect()
    importer = lab.spawn(SLUICE, "import", "--from", "saved")

    def read_in_step() -> None:
        for stream, number in order:
            with client.reader(stream, "g", timeout=PATIENCE).open(number) as step:
                assert np.array_equal(step["a"][:], filled(12 * MIB, number)["a"])
                step.release()

    expect(error_of(read_in_step) is None and importer.wait() == 0, "the import stalled")


def import_over_old_receipts(lab: Lab, data: bytes) -> tuple[Outcome, Cluster]:
    """Release 0.2.0 imported steps by plain puts, and left receipts that name no attempt."""
    first = lab.up()
    for step in range(3):
        first.put(step, b"saved")
    save(first).must()
    second = lab.up(name="second")
    for step in range(2):
        second.put(step, data)
    second.release(0).must()
    cluster = f"{json.loads(second.file.read_text())['cluster_id']}-{second.status()['founding']}"
    index = json.loads(Path("saved/.sluice.json").read_text())
    for entry in index["contents"]["streams"][0]["steps"][:2]:
        receipt = Path("saved/s", str(entry["step"]), f".imported-{cluster}")
        receipt.write_text(f"{entry['fingerprint']:016x}\n")
    return load(second), second


def test_import_cannot_be_repeated_after_upgrade(lab: Lab) -> None:
    """It changes nothing, and the way out that the changelog gives works."""
    imported, cluster = import_over_old_receipts(lab, b"saved")
    assert (imported.code, cluster.steps()) == (1, [1])
    assert "rewind" in imported.err
    cluster.sluice("rewind", "s", 0).must()
    load(cluster).must()
    assert cluster.steps() == [0, 1, 2]


def test_old_receipt_vouches_for_other_step(lab: Lab) -> None:
    """Every founding from one cluster file shares those receipts."""
    imported, cluster = import_over_old_receipts(lab, b"other")
    expect(imported.code == 1 and cluster.gives(1, b"other"), imported)
