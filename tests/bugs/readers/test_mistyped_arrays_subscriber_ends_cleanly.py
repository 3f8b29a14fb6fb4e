"""A subscriber that has mistyped its array's name gets no step and a clean end, while the steps
that it wanted are freed.

Trigger: `arrays=["tmep"]`. The analysis exits with 0 when the run is over, and nothing can be
redone. A mistyped group gets `invalid_argument` at the end of the stream, and `sluice archive
--arrays` warns at once and exits with 1, for just this reason.
"""

from lab import Lab, error_of, expect
from lab.models import hours


def test_mistyped_arrays_subscriber_ends_cleanly(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    client.subscribe("ocean", "maps", arrays=["sts" if trigger else "sst"])
    hours(cluster, range(4), consumers={"analysis": 1}).close()
    read: list[int] = []

    def maps() -> None:
        for step in client.reader("ocean", "maps"):
            read.append(step.number)
            step.release()

    expect(
        error_of(maps) is not None or read == [0, 1, 2, 3], f"it ended cleanly, having read {read}"
    )
