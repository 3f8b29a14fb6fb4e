"""The default timeout is a minute in which nothing moves (model.md).

More nodes are silent than the parity covers, so no get can succeed. A get that fails is tried again
from the end of its host's queue, where the wait must not count as moving.
"""

from lab import MIB, Lab, declaration, expect, filled

ANALYSIS = """
    from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
    step, pool = client.reader("s", "g").next(), ThreadPoolExecutor({gets})
    print()
    input()
    gets = [pool.submit(step.read) for _ in range({gets})]
    ended, _ = wait(gets, 150, FIRST_COMPLETED)
    print(*{{type(get.exception()).__name__ for get in ended}}, flush=True)
    os._exit(0)
"""


def test_queued_gets_never_time_out(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6)
    cluster.start_all()
    writer, part = cluster.connect().writer("s"), MIB // 4
    for number in range(4):
        writer.put(0, filled(part), declaration(MIB), start=(number * part,), seal=number == 3)
    analysis = lab.rank(ANALYSIS.format(gets=600 if trigger else 2))
    cluster.pause(4, 5)
    ended = analysis.communicate(b"\n")[0].decode().strip()
    expect(ended != "", "after 150 s, not one get has ended")
