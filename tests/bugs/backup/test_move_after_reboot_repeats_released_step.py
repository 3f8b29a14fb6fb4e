"""A consumer that has released a step gets it again only after `rewound` or `data_lost`."""

from lab import MIB, Lab, declaration, expect, filled
from sluice.errors import DataLostError, EndOfStreamError, RewoundError


def test_move_after_reboot_repeats_released_step(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    with first.connect() as client:
        model = client.writer("s")
        for number in range(3):
            model.put(number, filled(MIB), declaration(MIB, consumers={"quick": 1, "slow": 1}))
        model.detach()
        first.sluice("export", "--to", "saved").must()
        reader = client.reader("s", "quick")
        counted = [0, 1, 2]
        for _ in counted:
            reader.next().release()
        client.rewind("other", 0)  # It returns once all before it is on disk.
    if trigger:
        first.reboot()
        first.await_protected()
    assert first.sluice("export", "--to", "saved").code in (0, 6)

    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved").code in (0, 6)
    client = second.connect()
    client.rewind("s", 3)
    client.close_stream("s")
    reader = client.reader("s", "quick")
    while True:
        try:
            step = reader.next()
        except (RewoundError, DataLostError) as news:
            counted = [number for number in counted if number < (news.step or 0)]
        except EndOfStreamError:
            break
        else:
            counted.append(step.number)
            step.release()
    expect(counted == [0, 1, 2], f"the consumer has counted steps {counted}")
