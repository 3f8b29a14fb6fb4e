"""A step that only a monitor with `max_lag` holds makes an ADIOS2 model's next `Open` throw.

Trigger: a monitor has subscribed with `MaxLag`, and is slow or has exited. The analysis has read
every step. The model opens its stream with `Write` again, or is run again, and dies of "steps that
are not read yet". The manual offers `max_lag` as the way to watch a model with no risk to it.
"""

from lab import Lab, expect
from lab.adios import adios

RUN = "write s; begin; put x 1 0 1; end; begin; put x 1 0 2; end; close"


def test_monitor_makes_adios_writer_throw(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    if trigger:
        cluster.sluice("subscribe", "s", "monitor", "--max-lag", 1).must()
    assert adios(RUN) == []
    assert adios("read s; all x; close") == ["1", "2", "end"]
    said = adios(RUN)
    expect(said == [], f"the model's second run fails: {said}")
