"""A step that a reader needs gets its room, and keeps it."""

import threading
from collections.abc import Callable
from functools import partial
from itertools import count

import sluice
from lab import KIB, MIB, Lab, declaration, error_of, eventually, expect, filled, noise


def run_ahead(writer: sluice.Writer, size: int, wait: float = 2) -> None:
    """Puts steps until one is held."""
    for step in count():
        error = error_of(partial(writer.put, step, filled(size), declaration(size), timeout=wait))
        if isinstance(error, sluice.errors.BackpressureError):
            return
        assert error is None or isinstance(error, sluice.errors.UnavailableError)


def succeeds(call: Callable[[], object]) -> bool:
    return error_of(call) is None


def test_repeated_put_needs_room_twice(lab: Lab) -> None:
    """With a declaration, and from the command, which has none."""
    cluster = lab.up("--nodes", 5)
    size = 56 * MIB  # With its parity, over half of memory.
    with cluster.connect() as client:
        for _ in range(2):
            writer = client.writer("python")
            put = partial(writer.put, 0, filled(size), declaration(size + 1), seal=False)
            expect(succeeds(put), "the repeat found no room")
            writer.detach()
        client.abort("python", 0)

    field = noise(size)
    shape = ["--bytes", size + 4, "--participants", 1, "--consumers", 1]
    cluster.sluice("declare", "s", 0, *shape).must()
    command = partial(cluster.sluice, "put", "s", 0, "--run=script", "--participant=0", "--offset")
    command(0, "--no-seal", "-", stdin=field).must()
    expect(command(0, "--no-seal", "-", stdin=field).code == 0, "the repeat found no room")
    assert command(0, "--no-seal", "-", stdin=noise(size, 1)).code != 0
    command(size, "-", stdin=b"tail").must()
    assert cluster.gives(0, field + b"tail")


def test_a_put_past_the_expected_bytes_is_refused_before_it_is_stored(lab: Lab) -> None:
    writer = lab.up().connect().writer("s")
    declared = declaration(128 * MIB, expected_bytes=8)
    error = error_of(lambda: writer.put(0, filled(128 * MIB), declared))
    expect(isinstance(error, sluice.errors.InvalidArgumentError), error)


def test_k27_repair_takes_promised_room(lab: Lab) -> None:
    cluster = lab.up("--nodes", 6, "--memory", "128MiB")
    client = cluster.connect()
    size = 100 * MIB
    declared = declaration(size, participants=2, fill_timeout=600)
    early, late = client.writer("s", 0), client.writer("s", 1)
    early.put(0, filled(MIB), declared, start=(0,))
    for field in range(5):
        with client.writer(f"field{field}") as other:
            other.put(0, filled(52 * MIB), declaration(52 * MIB))

    dead = next(node["id"] for node in cluster.nodes() if not node["voter"])
    cluster.kill(dead)
    cluster.await_status(lambda status: status["nodes"][dead]["state"] == "dead")
    cluster.reaches(lambda status: status["protected"], 5)  # Only if repair takes the room.
    put = partial(late.put, 0, filled(size - MIB), declared, start=(MIB,))
    expect(succeeds(put), "repair took the late rank's room")
    client.reader("s", "g").release(0)
    cluster.await_protected()


def test_a_reader_that_keeps_two_steps_open_gets_a_third(lab: Lab) -> None:
    client = lab.up().connect()
    size = 2 * MIB
    ice, reader = client.writer("ice"), client.reader("ice", "g")
    ice.put(0, filled(size), declaration(size))
    kept = [reader.next()]
    run_ahead(client.writer("ocean"), size)
    ice.put(1, filled(size), declaration(size))
    kept.append(reader.next())
    put = partial(ice.put, 2, filled(size), declaration(size), timeout=30)
    expect(succeeds(put), "the backlog took the room")


def test_k28_idle_stream_deadlock(lab: Lab) -> None:
    """A backlog leaves room for a stream that a reader waits for, and that has had no step."""
    cluster = lab.up("--nodes", 8, "--memory", "96MiB")
    client, size = cluster.connect(), 100 * MIB
    reader = cluster.connect().reader("ice", "g", timeout=None)
    threading.Thread(target=lambda: error_of(reader.next), daemon=True).start()
    run_ahead(client.writer("ocean"), size)
    put = partial(client.writer("ice").put, 0, filled(size), declaration(size), timeout=60)
    expect(succeeds(put), "the backlog took the room")


def test_k29_gap_shuts_out_flash(lab: Lab) -> None:
    """Memory holds one step. A stream that counts from 1 still gets ahead through flash."""
    writer = lab.up("--flash", "256MiB").connect().writer("s")
    size = 24 * MIB
    writer.put(1, filled(size), declaration(size))
    put = partial(writer.put, 2, filled(size), declaration(size), timeout=15)
    expect(succeeds(put), "room is kept for step 0")


def test_flash_backlog_fills_index(lab: Lab) -> None:
    client = lab.up("--flash", "150MiB").connect()
    size = 8 * MIB
    declared = declaration(size, participants=2, fill_timeout=600)
    early, late = client.writer("s", 0), client.writer("s", 1)
    early.put(0, filled(KIB), declared)
    run_ahead(client.writer("backlog"), 140_000, wait=6)
    put = partial(late.put, 0, filled(size - KIB), declared, start=(KIB,), timeout=30)
    expect(succeeds(put), "the backlog took the late rank's place in the stores' indexes")


def test_oversize_step_accepted_while_node_dead(lab: Lab) -> None:
    cluster = lab.up()
    cluster.kill(2)
    cluster.await_status(lambda status: status["nodes"][2]["state"] == "dead")
    error = error_of(lambda: cluster.connect().declare("s", 0, declaration(50 * MIB)))
    expect(isinstance(error, sluice.errors.TooLargeError), error)


def test_full_ledger_not_in_status(lab: Lab) -> None:
    cluster = lab.up()
    writer = cluster.connect().writer("s")

    def gives_reason() -> bool:
        return b"ledger" in cluster.sluice("status").out

    step = 0
    while True:
        # Unlike attributes, arrays never leave the ledger.
        names = ["a", *(f"{array}_{step}" for array in range(800))]
        arrays = [sluice.Array(name, "uint8", (1,)) for name in names]
        declared = sluice.Declaration(arrays, consumers={"g": 1})
        error = error_of(partial(writer.put, step, filled(1), declared, timeout=2))
        assert error is None or isinstance(error, sluice.errors.RetryableError)
        if isinstance(error, sluice.errors.BackpressureError):
            # It may only have waited for earlier steps' records to be put away.
            pending = writer.start_put(step, filled(1), declared, timeout=None)
            expect(eventually(lambda: pending.done() or gives_reason()), "it gives no reason")  # noqa: B023
            if not pending.done():
                break
            pending.wait()
        step += error is None
    reader = cluster.connect().reader("s", "g")
    for earlier in range(step):
        reader.release(earlier)
    pending.wait()
    assert cluster.status()["ledger_full"] == ""


def test_two_parities_stop_puts(lab: Lab) -> None:
    """While a node of a protected cluster is down, puts go to the other nodes."""
    cluster = lab.up("--nodes", 3, "--parity", 2)
    cluster.kill(0)
    cluster.await_status(lambda status: status["nodes"][0]["state"] == "dead")
    # A busy machine may delay one.
    quick = (cluster.try_put(0, b"x", stream=stream, wait=2).code == 0 for stream in "ab")
    expect(any(quick), "puts wait")
    steps = {0: b"x", 1: noise(4 * MIB, 1)}
    for step, data in steps.items():
        put = cluster.try_put(step, data)
        expect(put.code == 0, put)
    cluster.up()
    cluster.await_status(lambda status: status["protected"])
    used = {node["memory_used"] for node in cluster.status()["nodes"]}
    expect(min(used) > 4 * MIB, "the node that returned did not get its copy")
    cluster.kill(1)
    expect(all(cluster.gives(*step) for step in steps.items()), "one more loss took a step")
