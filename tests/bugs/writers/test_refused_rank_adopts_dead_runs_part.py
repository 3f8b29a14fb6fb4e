"""No rank adopts a dead run's part once a put of the step has failed with `conflict`."""

import pytest

import sluice
from lab import Lab, declaration, error_of, expect, filled

OLD_RANK = """
    writer = client.writer("s", 0, run="old")
    writer.put(0, filled(1, 1), declaration(2, participants=2, fill_timeout=1, attrs={"job": 1}))
    print()
    time.sleep(1000)
"""


@pytest.mark.parametrize("way", ["other attribute", "begins next step first"])
def test_refused_rank_adopts_dead_runs_part(lab: Lab, trigger: bool, way: str) -> None:
    """The model is restarted without a rewind. Only its rank 0 gives the declaration."""
    cluster = lab.up()
    old = lab.rank(OLD_RANK)
    old.kill()
    old.wait()
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")

    job = 2 if trigger and way == "other attribute" else 1
    halves = declaration(2, participants=2, fill_timeout=1, attrs={"job": job})
    new = [cluster.connect().writer("s", rank, run="new") for rank in range(2)]
    if trigger and way == "begins next step first":
        error_of(lambda: new[0].put(1, filled(1, 2), halves, seal=False))
    refusal = error_of(lambda: new[0].put(0, filled(1, 2), halves))
    assert isinstance(refusal, sluice.errors.ConflictError)
    error_of(lambda: new[0].put(1, filled(1, 2), halves))
    error_of(lambda: new[1].put(0, filled(1, 2), start=(1,)))

    if cluster.status()["buffers"][0]["state"] == "ready":
        values = cluster.connect().reader("s", "g").open(0)["a"][:].tolist()
        expect(values[0] == values[1], f"step 0 is half of each run: {values}")
