"""While the state folders are full, one more worker that starts stops every consumer of the stream.

Trigger: the shared folder of the nodes' state runs out of room, which a running workflow survives.
A second worker joins a group that has workers, which neither makes nor changes a subscription. It
gets `unavailable`, and from then on so does every release in the stream, of any group, of steps
that are only in memory. Python repeats such a release before it opens another step, so analysis
stops.
"""

import time

from lab import Lab, declaration, error_of, expect, filled, run


def test_idle_subscribe_blocks_releases_on_full_disks(lab: Lab, trigger: bool) -> None:
    disk = lab.device("state", "32m")
    cluster = lab.nodes(3)
    for node in range(3):
        cluster.start(node, "--state-dir", disk / str(node))
    cluster.await_protected(3)
    client = cluster.connect()
    model, reader, worker = (
        client.writer("s"),
        client.reader("s", "g", timeout=10),
        client.worker("s", "plots", timeout=10),
    )

    def hand_over(numbers: range) -> None:
        for number in numbers:
            model.put(number, filled(100), declaration(100))
            reader.next().release()
            worker.next().release()

    hand_over(range(10))
    for turn in range(1, 4):
        run("dd", "if=/dev/zero", f"of={disk}/filler-{turn}", "bs=4k", quiet=True)
        hand_over(range(100 * turn, 100 * turn + 100))
        time.sleep(1.5)
    assert all(
        "cannot keep the ledger on disk" in cluster.log_file(node).read_text() for node in range(3)
    )

    if trigger:
        error_of(lambda: cluster.connect().worker("s", "plots"))
    error = error_of(lambda: hand_over(range(1000, 1010)))
    expect(error is None, f"another group's release of a step in memory: {error!r}")
