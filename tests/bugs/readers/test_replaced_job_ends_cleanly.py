"""A job that another of a different size has replaced is told so, and takes nothing back."""

from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH
from sluice.errors import ConflictError, EndOfStreamError


def test_replaced_job_ends_cleanly(lab: Lab, trigger: bool) -> None:
    """The smaller job has no such rank, and frees every step before the old one calls again."""
    client = lab.up().connect()
    with client.writer("s") as model:
        for number, ranks in enumerate((2, 2, 1)):
            model.put(number, filled(4), declaration(4, consumers={"g": ranks}))
    old = client.reader("s", "g", 1, ranks=2)
    old.next().release()
    new = client.reader("s", "g", 0, ranks=1)
    for _ in range(3 if trigger else 1):
        new.next().release()
    end = error_of(old.next)
    expect(isinstance(end, ConflictError), f"it never had step 1, and gets {end!r}")
    if trigger:
        expect(isinstance(error_of(new.next), EndOfStreamError), "its successor does not end")


def test_replaced_job_takes_the_backlog_back(lab: Lab, trigger: bool) -> None:
    """The larger job finishes the newest step first, and then an old rank starts."""
    client = lab.up().connect()
    with client.writer("s") as model:
        for number, ranks in enumerate((1, 2)):
            model.put(number, filled(4), declaration(4, consumers={"g": ranks}))
    new = [client.reader("s", "g", rank, ranks=2) for rank in range(2)]
    for reader in new if trigger else new[:1]:
        reader.open(1).release()
    refusal = error_of(client.reader("s", "g", 0, ranks=1).next)
    expect(isinstance(refusal, ConflictError), f"the old rank gets {refusal!r}")
    expect(new[1].next().number == 0, "the new job has lost step 0")


def test_reboot_hands_the_backlog_back(lab: Lab, trigger: bool) -> None:
    """All hosts reboot while the new job has a durable step of the backlog open."""
    cluster = lab.up("--nodes", 3, *FLASH)
    client = cluster.connect()
    client.set_quota("s", memory=6 * MIB)  # So that steps go to flash.
    with client.writer("s") as model:
        for number in range(14):
            layout = declaration(MIB, consumers={"g": 2 if number < 5 else 3})
            model.put(number, filled(MIB, number), layout)
    cluster.await_status(lambda now: now["buffers"][3]["durable"])
    held = client.reader("s", "g", 0, ranks=3).open(3)
    if trigger:
        cluster.reboot()
    refusal = error_of(held.release)
    expect(refusal is None, f"the new job's release gives {refusal!r}")
