"""Each stream has a window that no other takes, and may have a quota."""

import time
from functools import partial
from itertools import count

import pytest

import sluice
from lab import KIB, MIB, Lab, declaration, error_of, expect, filled, refusal_of
from sluice.errors import BackpressureError, InvalidArgumentError, TooLargeError


def fill_backlog(writer: sluice.Writer, size: int, first: int = 0) -> int:
    """Returns the first step that was held."""
    for step in count(first):
        put = partial(writer.put, step, filled(size), declaration(size), timeout=2)
        if error := refusal_of(put):
            assert isinstance(error, BackpressureError)
            return step
    raise AssertionError


def keep_open(lab: Lab, steps: int, open_steps: int) -> sluice.SluiceError | None:
    """The steps would fit but for a backlog, and take more than the reserve for a lost host."""
    client, size = lab.up("--nodes", 6).connect(), 8 * MIB
    declared = declaration(size, open_steps=open_steps)
    ice, reader = client.writer("ice"), client.reader("ice", "g")
    ice.put(0, filled(size), declared)
    kept = [reader.next()]
    fill_backlog(client.writer("ocean"), size)
    for step in range(1, steps):
        if error := error_of(partial(ice.put, step, filled(size), declared, timeout=600)):
            return error
        kept.append(reader.next())
    return None


def test_declared_open_steps_have_their_room(lab: Lab) -> None:
    expect(keep_open(lab, 8, open_steps=8) is None, "the backlog took the room")


def test_unforeseen_open_steps_wait(lab: Lab) -> None:
    """The put is told what to declare, long before its timeout."""
    began = time.monotonic()
    error = keep_open(lab, 8, open_steps=0)
    expect(isinstance(error, BackpressureError) and "Declare open_steps" in str(error), error)
    expect(time.monotonic() - began < 120, "it waited for its timeout")


def late_rank_makes_small_puts(
    lab: Lab,
    puts_per_rank: int,
    piece: int = 100 * KIB,
    one_misses: range = range(-1, -1),
    aborts: bool = False,
) -> sluice.SluiceError | None:
    """Rank 1 has sealed a step of over half of memory, and runs ahead through smaller ones."""
    cluster = lab.up("--nodes", 14)
    client = cluster.connect()
    early, late = client.writer("s", 1), client.writer("s", 0)
    pieces, small = 85_000 * KIB // piece, 40 * MIB
    half = piece * pieces
    first = declaration(2 * half, participants=2, fill_timeout=600, puts_per_rank=puts_per_rank)
    early.put(0, filled(half), first, start=(half,))
    later = declaration(small + 1, participants=2, fill_timeout=600)
    for step in count(1):
        if refusal_of(partial(early.put, step, filled(small), later, start=(1,), timeout=3)):
            break
    for index in range(pieces):
        if index == one_misses.start:
            cluster.kill(13)
        elif index == one_misses.stop:
            cluster.up()
        put = partial(late.put, 0, filled(piece), first, start=(index * piece,), timeout=600)
        put = partial(put, seal=index == pieces - 1)
        if error := error_of(put):
            if not aborts or not isinstance(error, BackpressureError):
                return error
            aborts = False
            for ahead in range(1, step + 1):
                client.abort("s", ahead)
            if error := error_of(put):
                return error
    if piece < 8 * KIB and step < 4:
        pytest.skip("a slow node left less room for later steps, so the tiny puts all fitted")
    return None


def test_declared_small_puts_have_their_room(lab: Lab) -> None:
    expect(late_rank_makes_small_puts(lab, 850) is None, "later steps took the room")


def test_unforeseen_small_puts_are_cut_to_fit(lab: Lab) -> None:
    expect(late_rank_makes_small_puts(lab, 0) is None, "later steps took the room")


def test_unforeseen_small_puts_are_told_what_to_declare(lab: Lab) -> None:
    error = late_rank_makes_small_puts(lab, 0, 4 * KIB)
    expect(isinstance(error, BackpressureError) and "Declare puts_per_rank" in str(error), error)


def test_late_ranks_tiny_puts_go_on_once_later_steps_are_aborted(lab: Lab) -> None:
    error = late_rank_makes_small_puts(lab, 0, 4 * KIB, aborts=True)
    expect(error is None, error)


def test_one_unforeseen_open_step_is_told_what_to_declare(lab: Lab) -> None:
    """The reader may only be slow, so the put waits until its timeout."""
    client, size = lab.up("--nodes", 6).connect(), 8 * MIB
    ice, reader = client.writer("ice"), client.reader("ice", "g")
    ice.put(0, filled(size), declaration(size))
    for number in count():
        with client.writer(f"unread{number}") as writer:
            if refusal_of(partial(writer.put, 0, filled(size), declaration(size), timeout=2)):
                break
    kept = reader.next()
    error = refusal_of(partial(ice.put, 1, filled(4 * size), declaration(4 * size), timeout=5))
    kept.release()
    expect(isinstance(error, BackpressureError) and "open_steps of 2" in str(error), error)


def test_waiting_stream_stops_others(lab: Lab) -> None:
    """A reader keeps each step until it has the next, beside a stopped one and a newcomer."""
    client, size = lab.up("--nodes", 10).connect(), 2 * MIB
    pairs, reader = client.writer("pairs"), client.reader("pairs", "g")
    pairs.put(0, filled(size), declaration(size))
    kept = reader.next()
    fill_backlog(client.writer("stopped"), 4 * MIB)
    assert fill_backlog(client.writer("new"), 80 * MIB) == 0

    for step in range(1, 20):
        put = partial(pairs.put, step, filled(size), declaration(size), timeout=20)
        expect(error_of(put) is None, f"step {step} waits for the newcomer")
        before, kept = kept, reader.next()
        before.release()


def test_quota_caps_a_prefix(lab: Lab) -> None:
    cluster, size = lab.up("--nodes", 5), 4 * MIB
    client = cluster.connect()
    cluster.sluice("quota", "greedy*", "--memory", "40MiB").must()
    steps = sum(fill_backlog(client.writer(name), size) for name in ("greedy1", "greedy2"))
    (quota,) = cluster.status()["quotas"]
    assert quota["streams"] == "greedy*"
    assert steps * size < quota["memory_used"] <= 40 * MIB
    assert b"'greedy*': memory " in cluster.sluice("quota").out
    assert b"the quota of 'greedy*'" in cluster.sluice("status").out
    assert fill_backlog(client.writer("other"), size) > steps
    error = error_of(lambda: client.declare("greedy3", 0, declaration(40 * MIB)))
    assert isinstance(error, TooLargeError)
    assert "quota" in str(error)

    cluster.reboot(0, 1, 2, 3, 4)
    client = cluster.connect()
    assert client.status().quotas[0].quota == sluice.status.Quota(40 * MIB, None)
    client.set_quota("greedy*", memory=MIB, flash=0)
    assert cluster.status()["quotas"][0]["flash_bytes"] == 0
    cluster.sluice("quota", "greedy*", "--remove").must()
    assert client.status().quotas == []
    assert cluster.sluice("quota", "greedy*").code == 2


def test_a_declared_window_outlasts_an_export(lab: Lab) -> None:
    cluster, folder = lab.up(), lab.folder / "export"
    shape = ["--bytes", 4, "--participants", 1, "--consumers", 1]
    cluster.sluice("declare", "s", 0, *shape, "--open-steps", 3, "--puts-per-rank", 5).must()
    cluster.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "-", stdin=b"kept").must()
    cluster.sluice("export", "--to", folder).must()
    other = lab.up(name="other")
    other.sluice("import", "--from", folder).must()
    step = other.connect().reader("s", "consumers").next()
    assert (step.declaration.open_steps, step.declaration.puts_per_rank) == (3, 5)


def test_a_declared_window_outlasts_its_producer(lab: Lab) -> None:
    cluster, size = lab.up("--nodes", 6), 8 * MIB
    client, declared = cluster.connect(), declaration(size, open_steps=8, fill_timeout=2)
    first_job = lab.rank("""
        ice = client.writer("ice")
        ice.put(0, filled(8 * MIB), declaration(8 * MIB, open_steps=8, fill_timeout=2))
        input("put\\n")
    """)
    ocean = client.writer("ocean")
    held = fill_backlog(ocean, size)
    first_job.kill()
    cluster.await_status(lambda now: any(stream["lost_producers"] for stream in now["streams"]))
    fill_backlog(ocean, size, held)

    ice = client.writer("ice")
    for step in range(1, 8):
        ice.put(step, filled(size), declared, timeout=20)


def test_a_full_quota_sends_no_other_stream_to_flash(lab: Lab) -> None:
    cluster, size = lab.up("--nodes", 5, "--memory", "256MiB", "--flash", "1GiB"), 4 * MIB
    client = cluster.connect()
    calm = client.writer("calm")
    for step in range(4):
        calm.put(step, filled(size), declaration(size))
    client.set_quota("greedy", memory=20 * MIB, flash=20 * MIB)
    fill_backlog(client.writer("greedy"), size)
    status = cluster.await_status(lambda now: any(step["flash_bytes"] for step in now["buffers"]))
    expect(
        {step["stream"] for step in status["buffers"] if step["flash_bytes"]} == {"greedy"}, status
    )


def test_a_quota_that_could_mean_nothing_is_refused(lab: Lab) -> None:
    client = lab.up("--nodes", 3).connect()
    for streams, memory in (("*-ocean", MIB), ("ocean", 0)):
        error = error_of(partial(client.set_quota, streams, memory=memory))
        expect(isinstance(error, InvalidArgumentError), error)


def test_too_few_declared_steps_are_told_so(lab: Lab) -> None:
    error = keep_open(lab, 8, open_steps=2)
    expect(isinstance(error, BackpressureError) and "Declare open_steps" in str(error), error)


def test_a_waiting_step_is_refused_by_a_lowered_quota(lab: Lab) -> None:
    client, size = lab.up("--nodes", 5).connect(), 4 * MIB
    writer = client.writer("s")
    client.set_quota("s", memory=20 * MIB)
    held = fill_backlog(writer, size)
    client.set_quota("s", memory=MIB)
    error = error_of(partial(writer.put, held, filled(size), declaration(size), timeout=60))
    expect(isinstance(error, TooLargeError), error)


def test_small_puts_that_fill_all_nodes_but_one_are_told_what_to_declare(lab: Lab) -> None:
    error = late_rank_makes_small_puts(lab, 0, 4 * KIB, one_misses=range(7500))
    expect(isinstance(error, BackpressureError) and "Declare puts_per_rank" in str(error), error)
