"""Only what is proven gone, or in doubt after a salvage, is `data_lost`.

An empty node joins, and its flash has spill files of the last job's founding, whose steps had all
been freed. Their generations are no sign of a later history of this founding, so the running model
goes on.
"""

import shutil

from lab import KIB, THREE, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH, put_backlog


def test_old_flash_puts_next_job_in_doubt(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    device = lab.folder / "flash-3"
    cluster.start_all()
    cluster.start(3, "--flash-dir", device)
    cluster.await_protected(4)
    put_backlog(cluster)
    cluster.wipe(3)
    cluster.await_status(lambda now: now["nodes"][3]["state"] == "dead")
    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("remove", 3).must()
    cluster.await_protected(3)
    cluster.stop()
    cluster.wipe(*THREE)
    if not trigger:
        shutil.rmtree(device)

    cluster.start_all()
    assert not cluster.status()["may_lack_streams"]
    cluster.put(0, b"kept", stream="kept")
    model = cluster.connect().writer("next")
    model.put(0, filled(KIB), declaration(KIB))
    cluster.start(3)
    cluster.await_protected(4)
    is_in_doubt = cluster.reaches(lambda now: now["may_lack_streams"], 3)
    error = error_of(lambda: model.put(1, filled(KIB), declaration(KIB)))
    expect(error is None, error)
    expect(cluster.gives(0, b"kept", stream="kept"), "the new job's step is gone")
    expect(not is_in_doubt, "the new job's cluster says that it may lack streams")
