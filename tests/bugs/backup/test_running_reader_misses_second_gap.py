"""A consumer that has heard of one gap gets `data_lost` again when the stream passes the next."""

import shutil

import pytest

from lab import KIB, Lab, LocalCluster, declaration, expect, filled, noise
from sluice.errors import DataLostError, EndOfStreamError


def import_with_gaps(lab: Lab) -> LocalCluster:
    """The stream has passed the lost step 1, and has the lost step 4 ahead."""
    first = lab.up(name="first")
    for number in range(5):
        first.put(number, noise(KIB, number))
    first.sluice("export", "--to", "saved").must()
    for number in (1, 4):
        shutil.rmtree(f"saved/s/{number}")
    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved", "--skip-gaps").code == 6
    return second


@pytest.mark.parametrize("role", ["reader", "worker"])
@pytest.mark.parametrize("others", ["none", "lag"])
def test_running_reader_misses_second_gap(lab: Lab, trigger: bool, role: str, others: str) -> None:
    """While another group has yet to hear of the first gap, the news is of both."""
    second = import_with_gaps(lab)
    if others == "lag":
        second.sluice("subscribe", "s", "slow", "--from", 0).must()
    client = second.connect()
    reader = getattr(client, role)("s", "consumers")
    read: list[int] = []
    lost: list[int | None] = []

    def read_through(last: int) -> None:
        while last not in read:
            try:
                step = reader.next()
            except DataLostError as news:
                print(news)
                lost.append(news.step)
            except EndOfStreamError:
                return
            else:
                read.append(step.number)
                step.release()

    read_through(3)
    assert (read, lost) == ([0, 2, 3], [1])
    if not trigger:
        reader = getattr(client, role)("s", "consumers")
    with client.writer("s") as model:
        model.put(5, filled(KIB), declaration(KIB, consumers={"consumers": 1}))
    read_through(6)
    wanted = [1, 4] if others == "none" else [1, 1]
    expect(lost == wanted, f"it ended after steps {read}, and heard only of the loss of {lost}")


def test_script_confirms_a_gap_that_it_was_not_shown(lab: Lab, trigger: bool) -> None:
    second = import_with_gaps(lab)
    who = "s", "--consumer", 0
    assert second.sluice("next", *who).code == 6
    if not trigger:
        second.sluice("confirm", *who).must()
    second.put(5, noise(KIB))
    if trigger:
        second.sluice("confirm", *who).must()

    told = second.sluice("next", *who)
    expect(told.code == 6 and "goes on at step 5" in told.err, told)
    second.sluice("confirm", *who).must()
    expect(second.sluice("next", *who).code == 0, "it is told a third time")
