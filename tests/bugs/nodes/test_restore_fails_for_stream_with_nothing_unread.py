"""A restore from a whole backup succeeds, also if the consumers had read every step."""

from lab import Lab, expect
from lab.models import put
from lab.scripted import reboot


def test_restore_fails_for_stream_with_nothing_unread(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as client:
        model, reader = client.writer("s"), client.reader("s", "g")
        put(model, *range(5), consumers={"g": 1})
        model.detach()
        for _ in range(5 if trigger else 4):
            reader.next().release()
    cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    restored = cluster.sluice("import", "--from", "saved", "--restore")
    expect(restored.code == 0, restored)


def test_restore_of_nothing_vouches_for_no_later_step(lab: Lab, trigger: bool) -> None:
    """The disks may lack the last steps, so a model that goes on past one leaves a gap."""
    cluster = lab.up("--nodes", 3)
    cluster.put(0, b"read")
    cluster.release(0).must()
    cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    cluster.sluice("import", "--from", "saved", "--restore").must()
    cluster.put(2 if trigger else 1, b"next", "--attempt", 1)
    codes = []
    while (code := cluster.sluice("next", "s", "--consumer", 0).code) != 0:
        codes.append(code)
        cluster.sluice("confirm", "s", "--consumer", 0).must()
    expect((6 in codes) == trigger, codes)
