"""A consumer gets `data_lost` if the stream goes on without the steps behind an import's gap."""

import pytest

from lab import KIB, Lab, declaration, error_of, expect, filled, noise
from lab.scripted import read_all
from sluice.errors import DataLostError


def export_with_a_gap(lab: Lab) -> None:
    first = lab.up(name="first")
    first.put(0, noise(KIB))
    first.sluice("declare", "s", 1, "--bytes", KIB, "--participants", 1, "--consumers", 1).must()
    for number in (2, 3):
        first.put(number, noise(KIB, number))
    assert first.sluice("export", "--to", "saved").code == 3


def test_steps_behind_gap_vanish_untold(lab: Lab, trigger: bool) -> None:
    export_with_a_gap(lab)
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


@pytest.mark.parametrize("how", ["import", "put", "rewind"])
def test_steps_behind_gap_that_come_or_are_rewound_are_not_lost(lab: Lab, how: str) -> None:
    export_with_a_gap(lab)
    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved").code == 6
    if how == "rewind":
        second.sluice("rewind", "s", 1).must()
    second.put(1, noise(KIB), "--attempt", int(how == "rewind"))
    if how == "import":
        assert second.sluice("import", "--from", "saved", "--skip-gaps").code == 3
    for number in (2, 3) if how == "put" else ():
        second.put(number, noise(KIB))
    second.connect().close_stream("s")

    read = []
    for step in second.connect().reader("s", "consumers"):
        read.append(step.number)
        step.release()
    expect(read == [0, 1] if how == "rewind" else read == [0, 1, 2, 3], read)


def test_refilled_gap_hides_the_next(lab: Lab, trigger: bool) -> None:
    """Trigger: the consumer hears of step 2 at a close, and the model then puts that step alone."""
    export_with_a_gap(lab)
    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved").code == 6
    second.sluice("close", "s").must()
    if trigger:
        assert second.sluice("next", "s", "--consumer", 0).text.strip() == "2"
        second.sluice("confirm", "s", "--consumer", 0).must()
    with second.connect().writer("s") as model:
        model.put(2, filled(KIB), declaration(KIB, consumers={"consumers": 1}))

    told = second.sluice("next", "s", "--consumer", 0)
    expect((told.code, told.text.strip()) == (6, "3"), told)


@pytest.mark.parametrize("refilled", [[2], [2, 3]], ids=["one", "both"])
def test_gap_behind_a_refilled_one_is_told_once_it_is_passed(lab: Lab, refilled: list[int]) -> None:
    """The stream has a step past both gaps, and the consumer follows the model as it fills them."""
    export_with_a_gap(lab)
    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved").code == 6
    second.put(4, noise(KIB))
    assert read_all(second, wait=0.5)[0] == [0, 4]
    for number in refilled:
        second.put(number, noise(KIB))
        offered = second.sluice("next", "s", "--consumer", 0)
        expect((offered.code, offered.text.strip()) == (0, str(number)), offered)
        second.sluice("release", "s", number, "--consumer", 0).must()
    second.put(5, noise(KIB))

    told = second.sluice("next", "s", "--consumer", 0)
    expect((told.code, told.text.strip()) == ((0, "5") if 3 in refilled else (6, "3")), told)
    second.sluice("confirm", "s", "--consumer", 0).must()
    second.put(6, noise(KIB))
    expect(second.sluice("next", "s", "--consumer", 0).code == 0, "it was told a third time")
