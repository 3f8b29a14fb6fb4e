"""A reader's open step stays its own through a reboot that keeps it, but loses an earlier one."""

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH


def open_two_steps(lab: Lab, reboots: bool) -> tuple[sluice.Reader, sluice.Step, sluice.Step]:
    """Only the second is durable. Then all nodes restart, and the reader is told of any loss."""
    cluster = lab.up("--nodes", 3, *FLASH)
    client = cluster.connect()
    client.set_quota("s", memory=9 * MIB)  # So that steps go to flash.
    writer, reader = client.writer("s"), client.reader("s", "g", timeout=30)
    declared = declaration(MIB, open_steps=3)
    writer.put(0, filled(MIB, 0), declared)
    first = reader.next()
    for number in range(1, 14):
        writer.put(number, filled(MIB, number), declared)
    cluster.await_status(lambda now: all(step["durable"] for step in now["buffers"][1:3]))
    second = reader.next()
    if reboots:
        cluster.reboot()
        assert isinstance(error_of(reader.next), sluice.errors.DataLostError)
    else:
        cluster.kill()
        cluster.up()
    return reader, first, second


def test_salvage_forgets_later_open_step(lab: Lab, trigger: bool) -> None:
    reader, _first, second = open_two_steps(lab, trigger)
    assert (second["a"][:] == filled(MIB, 1)["a"]).all()
    number = reader.next().number
    expect(number == 2, f"one reader's Next returned the steps 0, 1 and {number}")


def test_salvage_fences_only_reader(lab: Lab, trigger: bool) -> None:
    """It shows only if the second open has not reached the disks, which may take a second."""
    reader, first, second = open_two_steps(lab, trigger)
    first.release()
    second.release()
    error = error_of(reader.next)
    expect(error is None, error)
