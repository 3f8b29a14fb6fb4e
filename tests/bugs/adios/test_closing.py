"""A writer's `Close` does not take a step that was begun for one that was finished."""

import pytest

from lab import Lab, expect
from lab.adios import adios

WHOLE = "write s; begin; @0 put x 2 0 1 2; end"


@pytest.mark.parametrize("ranks", [1, 2])
def test_adios_close_seals_half_a_step(lab: Lab, ranks: int) -> None:
    """A program that fails inside a step, and closes on its way out, publishes no zeros."""
    cluster = lab.up()
    said = adios(f"{WHOLE}; begin; @{ranks - 1} put x 2 0 3; try close", ranks)
    expect(cluster.steps() == [0], "half of a step was published")
    expect(not cluster.status()["streams"][0]["closed"], "the stream ended as if all were well")
    expect(["call EndStep" in line for line in said] == [True] * ranks, said)


def test_a_step_can_be_finished_after_a_refused_close(lab: Lab) -> None:
    lab.up()
    said = adios(f"{WHOLE}; begin; put x 2 0 3; try close; put x 2 1 4; end; close")
    expect(len(said) == 1 and "inside step 1" in said[0], said)
    said = adios("read s; all x; close")
    expect(said == ["1 2", "3 4", "end"], said)


def test_close_drops_a_begun_step_that_has_no_puts(lab: Lab) -> None:
    lab.up()
    assert adios(f"{WHOLE}; begin; close", 2) == []
    said = adios("read s; begin; get x; end; begin; close")
    expect(said == ["1 2", "end"], said)
