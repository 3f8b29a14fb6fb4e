"""A stream goes dormant, or is forgotten, while some of its users are still there."""

import json
import os
import signal

import sluice
from lab import Lab, declaration, error_of, eventually, expect, filled, open_bug, wait_until
from sluice.errors import EndOfStreamError, NotYetError, UnavailableError


def hand_over(client: sluice.Client, stream: str, step: int = 0) -> None:
    with client.writer(stream) as writer:
        writer.put(step, filled(1), declaration(1))
    client.reader(stream, "g").release(step)


def crowd_out(client: sluice.Client, prefix: str = "s") -> None:
    """Other streams come and go until those whose names begin so are dormant."""
    for batch in range(100):
        if not any(stream.name.startswith(prefix) for stream in client.status().streams):
            return
        for other in range(50):
            hand_over(client, f"other-{batch}-{other}")
    raise AssertionError("the stream never went dormant")


@open_bug("k31_dormant_stream_never_ends")
def test_k31_dormant_stream_never_ends(lab: Lab) -> None:
    """A stream ends once every rank has closed, though it was dormant in between."""
    client = lab.up().connect()
    writers = [client.writer("s", rank) for rank in range(2)]
    for rank, writer in enumerate(writers):
        writer.put(0, filled(1), declaration(2, participants=2), start=(rank,))
    writers[0].close()
    writers[1].detach()
    client.reader("s", "g").release(0)
    crowd_out(client)
    client.writer("s", 1).close()

    told = error_of(client.reader("s", "g", timeout=3).next)
    expect(isinstance(told, EndOfStreamError), told)


@open_bug("dormant_stream_keeps_live_rank_lost")
def test_dormant_stream_keeps_live_rank_lost(lab: Lab) -> None:
    """A rank that was paused past its lease stops being lost when it runs again."""
    client = lab.up().connect()
    rank = lab.rank("""
        writer = client.writer("s")
        writer.put(0, filled(1), declaration(1, fill_timeout=1))
        print()
        input()
    """)
    client.reader("s", "g").release(0)
    rank.send_signal(signal.SIGSTOP)
    wait_until(lambda: client.status().streams[0].lost_count, "the rank to be lost")
    crowd_out(client)
    rank.send_signal(signal.SIGCONT)

    reader = client.reader("s", "g", timeout=1)
    back = eventually(lambda: isinstance(error_of(reader.next), NotYetError), 5)
    expect(back, "the rank is still lost")


@open_bug("k10_old_writer_after_forget")
def test_k10_old_writer_after_forget(lab: Lab) -> None:
    """A writer from before `forget` does not deliver its step twice."""
    cluster = lab.up()
    client = cluster.connect()
    old = client.writer("s")
    old.put(0, filled(1), declaration(1))
    client.reader("s", "g").release(0)
    client.close_stream("s")
    crowd_out(client)
    cluster.sluice("forget").must()

    error_of(lambda: old.put(0, filled(1), declaration(1), timeout=10))
    expect(not cluster.steps(), "step 0 is there again")


@open_bug("forget_strands_reader")
def test_forget_strands_reader(lab: Lab) -> None:
    """A reader of a forgotten stream gets an answer that it can act on."""
    cluster = lab.up()
    client = cluster.connect()
    client.rewind("s", 0)
    hand_over(client, "s")
    reader = client.reader("s", "g", timeout=3)
    assert isinstance(error_of(reader.next), EndOfStreamError)
    crowd_out(client)
    cluster.sluice("forget").must()
    with cluster.connect().writer("s") as writer:
        writer.put(1, filled(1), declaration(1))

    told = error_of(reader.next)
    expect(not isinstance(told, UnavailableError), told)


@open_bug("dormancy_fails_rewind_that_took_effect", race=True)
def test_dormancy_fails_rewind_that_took_effect(lab: Lab) -> None:
    """A rewind whose answer was lost succeeds, though its stream went dormant before the retry."""
    cluster = lab.up()
    follower = next(node for node in cluster.nodes() if not node["leader"])
    caller = lab.rank("""
        import json, threading
        stop, started, errors = threading.Event(), threading.Barrier(49), []
        def rewind(stream, own):  # It repeats so that the fault catches some on their way.
            own.rewind(stream, 0)
            started.wait()
            try:
                while not stop.is_set():
                    own.rewind(stream, 0)
            except sluice.SluiceError as error:
                errors.append(repr(error))
        threads = [
            threading.Thread(target=rewind, args=(f"s{n}", sluice.connect())) for n in range(48)
        ]
        for thread in threads:
            thread.start()
        started.wait()
        time.sleep(0.2)
        print()
        sys.stdin.read()
        stop.set()
        for thread in threads:
            thread.join()
        print(json.dumps(errors))
    """)
    os.kill(follower["pid"], signal.SIGSTOP)
    caller.send_signal(signal.SIGSTOP)
    cluster.kill(follower["id"])
    crowd_out(cluster.connect())
    caller.send_signal(signal.SIGCONT)

    errors = json.loads(caller.communicate()[0])
    expect(not errors, errors)
