"""An empty node whose --state-dir ends in a slash waits for a flash folder that it never had, and
`status` says that its state folder is missing. A step that is lost stays `unavailable`.

Trigger: a final slash, as a shell completes it, and more destroyed hosts than the parity covers.
Readers then retry for ever. After a covered loss the false alarm ends with the repair.
Cause: `Succession` in src/launch/succession.cpp. In a new record the flash folder and the home are
both empty, so they match, and the state folder becomes the flash folder. With the slash,
GatherFlash (src/launch/flash_folder.cpp) does not see that it lies beside the record, and calls it
missing.
"""

from lab import Lab, eventually, expect, open_bug
from lab.flash import FLASH, content

DATA_LOST = 6


@open_bug("final_slash_invents_missing_flash")
def test_final_slash_invents_missing_flash(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5, *FLASH)
    for node in range(5):
        cluster.start(node, "--state-dir", f"{cluster.state_folder(node)}{'/' if trigger else ''}")
    cluster.await_protected(5)
    for step in range(3):
        cluster.put(step, content(step))
    cluster.await_protected(5)

    cluster.wipe(3, 4)
    for node in (3, 4):
        cluster.start(node)

    def is_told() -> bool:
        return any(cluster.get(step, wait=1).code == DATA_LOST for step in range(3))

    expect(eventually(is_told, 15), cluster.sluice("status", quiet=True).text[:700])
