"""A stream that was closed without its lost steps tells its consumers so after an import."""

import contextlib

from lab import MIB, Lab, error_of, expect, noise
from sluice.errors import DataLostError, RewoundError


def test_import_ends_loss_of_closed_stream(lab: Lab, trigger: bool) -> None:
    cluster = lab.up(name="first")
    for step in range(2):
        cluster.put(step, noise(MIB, step))
    cluster.sluice("export", "--to", "backup").must()
    cluster.put(2, noise(MIB, 2))
    cluster.sluice("rewind", "other", 0).must()  # It returns once all before it is on disk.
    cluster.reboot()
    cluster.await_protected()
    assert cluster.sluice("import", "--from", "backup", "--restore").code == 6
    client = cluster.connect()
    client.close_stream("s")
    if trigger:
        assert cluster.sluice("export", "--to", "moved", "s").code == 6
        cluster = lab.up(name="second")
        assert cluster.sluice("import", "--from", "moved").code == 6
        client = cluster.connect()

    def analyse() -> None:
        reader = client.reader("s", "consumers")
        while True:
            with contextlib.suppress(RewoundError):
                for step in reader:
                    step.release()
                return

    expect(isinstance(error_of(analyse), DataLostError), "the reader ended cleanly without step 2")
