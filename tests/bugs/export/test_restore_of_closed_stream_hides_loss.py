"""A restore of a stream that was closed when it was saved, and had more steps afterwards."""

import pytest
from moves import DATA_LOST, load, read_on, save

from lab import Lab, expect


@pytest.mark.parametrize("restore", [[], ["--keep-open"]])
def test_restore_of_closed_stream_hides_loss(lab: Lab, restore: list[str]) -> None:
    """One job puts steps 0 to 2 and closes, the next 3 and 4, and after a wipe a third puts 5."""
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in range(3):
        cluster.put(step, b"saved")
    cluster.sluice("close", "s").must()
    save(cluster).must()
    for step in (3, 4):
        cluster.put(step, b"lost")
    cluster.wipe(0, 1, 2)
    cluster.found_anew()

    if load(cluster, *restore).code == DATA_LOST:
        return
    cluster.put(5, b"later")
    cluster.sluice("close", "s").must()
    seen = read_on(cluster)
    expect(f"exit {DATA_LOST}" in seen, f"nobody was told of steps 3 and 4: {seen}")
