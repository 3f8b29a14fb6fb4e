"""A step that was unfinished when its stream was rewound to a later one."""

import time

from lab import PATIENCE, Lab, declaration, error_of, expect, filled
from sluice import Client
from sluice.errors import ConflictError, IncompleteError

STEP = declaration(10, fill_timeout=3600)


def cut_off_first_step(client: Client, stream: str) -> None:
    client.declare(stream, 0, STEP)
    client.rewind(stream, 1)
    client.writer(stream).put(1, filled(10), STEP)


def test_cut_off_step_blames_timeout(lab: Lab) -> None:
    """Readers and `status` name the rewind, and each thing that they advise works."""
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    readers = {name: client.reader(name, "g") for name in ("released", "aborted", "rewound")}
    for stream, reader in readers.items():
        cut_off_first_step(client, stream)
        error = error_of(reader.next)
        assert isinstance(error, IncompleteError)
        expect("a rewind cut the step off" in str(error) and "restart" not in str(error), error)
    said = cluster.sluice("status").out.decode()
    expect(said.count("was cut off by a rewind") == len(readers) and "overdue" not in said, said)

    readers["released"].release(0)
    assert readers["released"].next().number == 1
    client.abort("aborted", 0)
    assert readers["aborted"].next().number == 1
    refusal = error_of(lambda: client.writer("rewound").put(0, filled(10), STEP))
    assert isinstance(refusal, ConflictError)
    client.rewind("rewound", 0)
    client.writer("rewound").put(0, filled(10), STEP)


def test_reader_waits_for_cut_off_step(lab: Lab) -> None:
    """A reader that calls again does not wait for a step that nobody can finish."""
    client = lab.up("--nodes", 3).connect()
    cut_off_first_step(client, "s")
    reader = client.reader("s", "g", timeout=2 * PATIENCE)
    assert isinstance(error_of(reader.next), IncompleteError)
    began = time.monotonic()
    assert isinstance(error_of(lambda: reader.open(0)), IncompleteError)
    waited = time.monotonic() - began
    assert waited > 0.4, "a loop would spin"
    expect(waited < PATIENCE, "it waited until its time was up")
    assert reader.next().number == 1
