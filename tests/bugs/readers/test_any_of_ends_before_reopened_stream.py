"""Waiting for any of many streams ends with `end_of_stream`, although one is open and has a step.

Trigger: one member of an ensemble has closed its stream, and is run again (a rewind, or just a new
writer) while the reader waits for another member, which then closes. No fault is needed. The loop
ends cleanly, and the new steps are never read. If the other member stays quiet instead, the call
does not see them until its timeout, and with no timeout never.
Cause: `AwaitAny` in src/client/any_reader.cpp. A peek that is answered with `end_of_stream` is
counted off for the rest of the call, and is never asked again, so "all have ended" adds up answers
of different times.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("any_of_ends_before_reopened_stream")
def test_any_of_ends_before_reopened_stream(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client, models = cluster.connect(), cluster.connect()
    south = models.writer("south")
    north = models.writer("north")
    north.put(0, filled(8), declaration(8))
    if trigger:
        north.close()
    members = client.any_of([client.reader("north", "g"), client.reader("south", "g")])
    members.next().release()

    def read_to_the_end() -> list[tuple[str, int]]:
        read = []
        for step in members:
            read.append((step.stream, step.number))
            step.release()
        return read

    with ThreadPoolExecutor() as pool:
        reading = pool.submit(read_to_the_end)
        time.sleep(2)  # Nothing shows that a call waits.
        assert not reading.done()
        north = models.writer("north")
        north.put(1, filled(8), declaration(8))
        north.close()
        south.close()
        read = reading.result(80)
    expect(read == [("north", 1)], f"the loop ended with {read}, and left {cluster.steps('north')}")
