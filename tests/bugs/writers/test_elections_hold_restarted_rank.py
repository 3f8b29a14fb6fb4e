"""A restarted rank's put waits for its dead predecessor for as long as elections follow each other.

Trigger: an unnamed program is killed and started again at once, while the lead changes every second
or two. Other puts go on meanwhile.
"""

import time

from lab import Lab, declaration, expect, filled

SECONDS = 25


def test_elections_hold_restarted_rank(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    client = cluster.connect()
    halves = declaration(200, participants=2, fill_timeout=600)
    old = lab.rank("""
        writer = client.writer("s", 0)
        writer.put(0, filled(100), declaration(200, participants=2, fill_timeout=600))
        print()
        input()
    """)
    writers = [client.writer("s", rank) for rank in range(2)]
    put = writers[1].start_put(0, filled(100), halves, start=(100,), timeout=None)
    old.kill()

    others, served = client.writer("other"), 0
    end = time.monotonic() + SECONDS
    while not put.done() and time.monotonic() < end:
        others.put(served, filled(100), declaration(100))
        served += 1
        leaders = [node.id for node in client.status().nodes if node.leader]
        if trigger and leaders:
            cluster.kill(*leaders)
            cluster.start(*leaders)
        time.sleep(1.2)
    expect(put.done(), f"it still waits after {SECONDS} s, in which {served} other puts were made")
    put.wait()
