"""An ADIOS2 writer that fails between two arrays, and calls `Close`, publishes no half step.

Promise: a get never returns partial data, and `Close` "throws instead if an array has more holes
than when the program last put it" (docs/adios2.md). Python's `with adios2.Stream(...)` makes these
very calls when its block raises.
"""

import pytest

from lab import Lab, expect
from lab.adios import adios


@pytest.mark.parametrize("ranks", [1, 2])
def test_adios2_close_publishes_step_without_arrays(lab: Lab, trigger: bool, ranks: int) -> None:
    lab.up()
    t, u = (
        "; ".join(f"@{rank} put {name} {ranks} {rank} 7" for rank in range(ranks)) for name in "tu"
    )
    rest = "" if trigger else f"{u}; end;"
    closing = adios(f"write s; begin; {t}; {u}; end; begin; {t}; {rest} try close", ranks)

    said = adios("read s; begin; has u; end; begin; has u; end; begin", OpenTimeoutSecs=5)
    assert said[0] == "1"
    expect(
        said[1] != "0",
        f"step 1 was published without the array u: the writer said {closing}, the reader {said}",
    )


@pytest.mark.parametrize(
    "steps",
    [
        "{both}; end; begin; {t}; end; begin; {t}",  # The array u comes only now and then.
        "{both}; end; begin; {t}; put summary 1 0 1",
        "{both}; close; append s; begin; {t}",  # This program never calls EndStep.
        "{both}; end; close; append s; {t}",
    ],
)
def test_close_publishes_steps_that_may_be_whole(lab: Lab, steps: str) -> None:
    lab.up()
    calls = steps.format(t="put t 1 0 7", both="put t 1 0 7; put u 1 0 7")
    assert adios(f"write s; begin; {calls}; close") == []
    assert adios("read s; all t") == ["7"] * steps.count("{") + ["end"]
