"""A rank can be restarted alone, although its job once overlapped with the one before it."""

from stepped_ranks import put, start

from lab import Lab, expect


def test_old_clash_stops_restarted_rank(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    first = [start(lab, rank, SLUICE_RUN=1) for rank in range(2)]
    assert [put(rank, 0) for rank in first] == ["ok", "ok"]
    second = [start(lab, rank, SLUICE_RUN=2) for rank in range(2)]
    if trigger:
        assert "Fenced" in put(first[0], 1)
    for rank in first:
        rank.kill()
    for step in range(1, 20):
        assert [put(rank, step) for rank in second] == ["ok", "ok"]
    second[1].kill()
    second[1].wait()
    second[1] = start(lab, 1, SLUICE_RUN=2)
    answers = [put(rank, 20) for rank in second]
    expect(answers == ["ok", "ok"], answers)
