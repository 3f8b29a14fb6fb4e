"""The default timeout is a minute in which nothing moves (model.md).

More nodes are silent than the parity covers, so no get can succeed. A get that fails is tried again
from the end of its host's queue, where the wait must not count as moving.
"""

from lab import MIB, Lab, declaration, expect, filled

ANALYSIS = """
    from concurrent.futures import ThreadPoolExecutor, wait
    step, pool = client.reader("s", "g").next(), ThreadPoolExecutor({gets})
    print()
    input()
    gets = [pool.submit(step.read) for _ in range({gets})]
    ended, _ = wait(gets, {seconds}, "{until}")
    print(len(ended), flush=True)
    os._exit(0)
"""


def gets_that_end(lab: Lab, gets: int, seconds: int, until: str) -> int:
    cluster = lab.nodes(6)
    cluster.start_all()
    writer, part = cluster.connect().writer("s"), MIB // 4
    for number in range(4):
        writer.put(0, filled(part), declaration(MIB), start=(number * part,), seal=number == 3)
    analysis = lab.rank(ANALYSIS.format(gets=gets, seconds=seconds, until=until))
    cluster.pause(4, 5)
    return int(analysis.communicate(b"\n")[0])


def test_queued_gets_never_time_out(lab: Lab, trigger: bool) -> None:
    ended = gets_that_end(lab, 600 if trigger else 2, 150, "FIRST_COMPLETED")
    expect(ended > 0, "after 150 s, not one get has ended")


def test_queued_gets_overrun_their_timeout(lab: Lab, trigger: bool) -> None:
    """Those that have their turn receive bytes from the sound nodes, which is no progress."""
    gets = 600 if trigger else 2
    ended = gets_that_end(lab, gets, 90, "ALL_COMPLETED")
    expect(ended == gets, f"after 90 s, {gets - ended} gets go on")
