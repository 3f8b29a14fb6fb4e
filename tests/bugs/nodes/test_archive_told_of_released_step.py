"""A group is told of a loss from the first step that it had not released, or else not at all."""

from lab import Lab, error_of, expect
from lab.archives import archive, steps_in
from lab.models import put
from lab.scripted import reboot
from sluice.errors import DataLostError, EndOfStreamError, RewoundError


def test_archive_told_of_released_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as client:
        client.subscribe("s", "archive")
        if trigger:
            client.subscribe("s", "slow")
        with client.writer("s") as model:
            put(model, *range(8), consumers={})
    archive(cluster).must()
    reboot(cluster)
    again = archive(cluster)
    assert steps_in() == list(range(8))
    expect(again.code == 0, again)


def test_each_group_is_told_from_its_own_first_step(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    client, released = cluster.connect(), {"slow": 0, "fast": 5, "done": 8}
    with client.writer("s") as model:
        put(model, *range(8), consumers=dict.fromkeys(released, 1))
    running = {group: client.reader("s", group) for group in released}
    for group, count in released.items():
        for _ in range(count):
            running[group].next().release()
    for restarts in (False, True):
        reboot(cluster)
        new = {group: cluster.connect().reader("s", group) for group in released}
        readers = new if restarts else running
        slow, fast, done = (error_of(reader.next) for reader in readers.values())
        told = [error.step for error in (slow, fast) if isinstance(error, DataLostError)]
        expect(told == [0, 5] and isinstance(done, EndOfStreamError), (slow, fast, done))
    client.rewind("s", 0)
    expect(isinstance(error_of(running["done"].next), RewoundError), "the rewind is not told")
