"""An import of another run's folder is refused, and leaves the stream as it was."""

import pytest

from lab import Cluster, Lab, declaration, expect, filled


def put(cluster: Cluster, steps: range, value: int) -> None:
    model = cluster.connect().writer("s")
    for number in steps:
        model.put(number, filled(8, value), declaration(8))
    model.detach()


@pytest.mark.parametrize("saved_steps", [1, 3])
@pytest.mark.parametrize("is_freed", [False, True], ids=["live", "freed"])
def test_wrong_folder_changes_stream(
    lab: Lab, trigger: bool, saved_steps: int, is_freed: bool
) -> None:
    earlier = lab.up("--nodes", 3, name="earlier")
    earlier.sluice("subscribe", "s", "plots", "--max-lag", 4).must()
    put(earlier, range(saved_steps), 1)
    earlier.sluice("close", "s").must()
    earlier.sluice("export", "--to", "saved").must()

    cluster = lab.up("--nodes", 3)
    put(cluster, range(1), 2)
    if is_freed:
        cluster.connect().reader("s", "g").next().release()
    before = cluster.status()["streams"]
    if trigger:
        refused = cluster.sluice("import", "--from", "saved")
        assert (refused.code, "--restore" in refused.err) == (1, True), refused
    after = cluster.status()["streams"]
    expect(after == before, f"{before} became {after}")

    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("import", "--from", "saved", "--restore").must()
    assert cluster.steps() == list(range(saved_steps))
    (stream,) = cluster.status()["streams"]
    assert stream["closed"]
    assert [each["group"] for each in stream["subscriptions"]] == ["plots"]
