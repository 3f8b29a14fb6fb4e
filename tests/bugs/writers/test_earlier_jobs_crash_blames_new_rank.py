"""A new job's rank has its whole fill timeout, although the last job crashed."""

import time

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import EndOfStreamError, NotYetError, ProducerLostError

FIRST_JOB = """
    writers = [client.writer("s", rank) for rank in range(2)]
    for rank, writer in enumerate(writers):
        writer.put(0, filled(1), declaration(2, participants=2, fill_timeout=2), start=(rank,))
    for writer in writers if {ends_well} else []:
        writer.close()
    print()
"""


def test_earlier_jobs_crash_blames_new_rank(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    lab.rank(FIRST_JOB.format(ends_well=not trigger)).wait()
    reader = client.reader("s", "g")
    reader.next().release()
    assert isinstance(error_of(reader.next), ProducerLostError | EndOfStreamError)
    client.close_stream("s")
    time.sleep(15)  # The old rank has now been silent for longer than the new step's timeout.

    writer = client.writer("s", 0)
    writer.put(1, filled(1), declaration(2, participants=2, fill_timeout=15))
    reader.timeout = 3
    error = error_of(reader.next)
    expect(isinstance(error, NotYetError), error)
