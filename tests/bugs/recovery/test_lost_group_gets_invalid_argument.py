"""A consumer whose steps were all lost is called a mistake when its stream ends.

Trigger: all hosts reboot within a second of the first step that names a group, and the stream is
then rewound and closed with no new step.
"""

from lab import Lab, declaration, error_of, expect, filled
from lab.full_disk import FullDisk
from sluice.errors import DataLostError, EndOfStreamError, RewoundError


def test_lost_group_gets_invalid_argument(lab: Lab, trigger: bool) -> None:
    disk = FullDisk(lab)
    cluster = disk.start(lab.nodes(3))
    writer = cluster.connect().writer("s")
    writer.put(0, filled(8), declaration(8, consumers={"early": 1}))
    cluster.sluice("rewind", "other", 0).must()  # Step 0 is in the copy on disk.
    if trigger:
        disk.fill(cluster)  # This stands in for the second by which the copy lags.
    late = declaration(8, consumers={"late": 1})
    if error_of(lambda: writer.put(1, filled(8), late, timeout=5)):
        assert trigger
        return  # To wait for the disks is right too.
    if not trigger:
        cluster.sluice("rewind", "other", 0).must()
    disk.reboot(cluster)

    client = cluster.connect()
    client.rewind("s", 0)
    client.close_stream("s")
    reader = client.reader("s", "late")
    errors = [error_of(reader.next) for _ in range(3)]
    expect(
        all(isinstance(error, DataLostError | RewoundError | EndOfStreamError) for error in errors)
        and isinstance(errors[-1], EndOfStreamError),
        f"its group was named by an acknowledged step, but it gets {errors}",
    )
