"""`any_of` does not end while a stream that was reopened has a step."""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, declaration, expect, filled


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
