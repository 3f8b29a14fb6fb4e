"""After a restore from a backup, a running reader cannot get the steps that it had open: `Next`
passes them, and their old handles give `data_lost`. Their releases succeed and free nothing.

Promise: after a restore "the complete steps stay readable", and a reader from before gets an open
step's bytes if it was kept (docs/recovery.md).

Trigger: the nodes' folders are put back from a backup, while a reader that reads ahead has durable
steps open. The control only reboots the hosts.

Cause: `Recognise` in src/client/reading/reading.cpp takes the step for the reader's own if it is
the same step. But `EpochForStep` in src/core/recovery/salvage.cpp honours the old handle only if
the ledger continues its era, and after `PutAllInDoubt` it does not.
"""

from lab import MIB, THREE, Lab, declaration, error_of, expect, filled, shell
from lab.flash import FLASH, await_spills
from sluice.errors import DataLostError


def test_restored_reader_passes_unreadable_handle(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    client = cluster.connect()
    client.set_quota("s", memory=9 * MIB)  # So that steps go to flash.
    with client.writer("s") as writer:
        for number in range(14):
            writer.put(number, filled(MIB, number), declaration(MIB, open_steps=4))
    cluster.await_status(lambda now: all(step["durable"] for step in now["buffers"][1:5]))
    await_spills(cluster)
    cluster.stop()
    for node in THREE:
        shell(f"cp -a {cluster.state_folder(node)} backup-{node}")
    cluster.start_all()

    reader = client.reader("s", "g", timeout=30)
    held = [reader.next() for _ in range(3)]
    cluster.sluice("rewind", "other", 0).must()  # The disks go past the backup.
    cluster.put(0, b"later", stream="later")
    client.status()
    cluster.power_off(*THREE)
    if trigger:
        cluster.wipe(*THREE)
        shell(f"rm {cluster.folder}/cluster.founded*")
        for node in THREE:
            shell(f"cp -a backup-{node} {cluster.state_folder(node)}")
    cluster.start_all()
    assert isinstance(error_of(reader.next), DataLostError)
    assert cluster.status()["may_lack_streams"] == trigger
    assert {1, 2} <= set(cluster.steps())

    following = reader.next().number
    error = error_of(lambda: held[1]["a"][:])
    expect(
        error is None or following <= 1,
        f"Next went on to step {following}, and the handle of step 1 says: {error}",
    )
