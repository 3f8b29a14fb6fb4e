"""A model that appends for each output does not outlive its reader in silence."""

from lab import Lab, eventually, expect, wait_until
from lab.adios import Paused


def test_adios2_append_ends_running_reader(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    first, *later = (f"begin; put t 1 0 {n}; end; " for n in range(3))
    leave, come_back = ("close; ", "append s; ") if trigger else ("", "")
    model = Paused(
        f"write s; {first}{leave}pause; " + come_back + (leave + come_back).join(later) + "close"
    )
    reader = Paused("read s; pause; all t; close")
    reader.resume()
    wait_until(lambda: not cluster.steps(), "the first output to be read")
    eventually(lambda: reader.has_said("end"), 3)  # The model computes.

    assert model.finish() == []
    said = reader.finish()
    expect(said == ["0", "1", "2", "end"], f"of three outputs, the reader got {said}")
