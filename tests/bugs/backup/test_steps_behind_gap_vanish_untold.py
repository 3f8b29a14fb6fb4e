"""A consumer gets `data_lost` if the stream goes on without a step that was complete.

An import that stops at a gap names at most that one step to the ledger, and `StreamImport::Stop`
names none of the complete steps behind it. If the gap is an unfinished step, nothing is noted.
"""

from lab import KIB, Lab, error_of, expect, noise, open_bug
from sluice.errors import DataLostError


@open_bug("steps_behind_gap_vanish_untold")
def test_steps_behind_gap_vanish_untold(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    first.put(0, noise(KIB))
    first.sluice("declare", "s", 1, "--bytes", KIB, "--participants", 1, "--consumers", 1).must()
    for number in (2, 3):
        first.put(number, noise(KIB, number))
    assert first.sluice("export", "--to", "saved").code == 3

    second = lab.up(name="second")
    options = [] if trigger else ["--skip-gaps"]
    assert second.sluice("import", "--from", "saved", *options).code in (3, 6)
    for number in (1, 4):  # All that the model had not been able to put.
        second.put(number, noise(KIB, number))
    second.sluice("close", "s").must()
    read = []

    def analyse() -> None:
        for step in second.connect().reader("s", "consumers"):
            read.append(step.number)
            step.release()

    is_told = isinstance(error_of(analyse), DataLostError)
    expect(is_told or read == [0, 1, 2, 3, 4], f"the reader ended cleanly after steps {read}")
