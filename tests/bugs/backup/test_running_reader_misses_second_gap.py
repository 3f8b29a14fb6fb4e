"""A consumer gets `data_lost` if the stream goes on without a step that was complete.

A reader remembers the first step of the last loss that it heard of, and `Loss::ToldBy` takes that
for knowledge of every loss that begins later.
"""

import shutil

import pytest

from lab import KIB, Lab, declaration, expect, filled, noise, open_bug
from sluice.errors import DataLostError, EndOfStreamError


@open_bug("running_reader_misses_second_gap")
@pytest.mark.parametrize("role", ["reader", "worker"])
def test_running_reader_misses_second_gap(lab: Lab, trigger: bool, role: str) -> None:
    first = lab.up(name="first")
    for number in range(5):
        first.put(number, noise(KIB, number))
    first.sluice("export", "--to", "saved").must()
    for number in (1, 4):
        shutil.rmtree(f"saved/s/{number}")
    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved", "--skip-gaps").code == 6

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
    expect(lost == [1, 4], f"it ended after steps {read}, and heard only of the loss of {lost}")
