"""A final slash in `--state-dir` makes no empty node wait for flash."""

from lab import Lab, eventually, expect
from lab.flash import FLASH, content

DATA_LOST = 6


def test_final_slash_invents_missing_flash(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5, *FLASH)
    for node in range(5):
        cluster.start(node, "--state-dir", f"{cluster.state_folder(node)}{'/' if trigger else ''}")
    cluster.await_protected(5)
    for step in range(3):
        cluster.put(step, content(step))
    cluster.await_protected(5)

    holders = cluster.two_holders()
    cluster.wipe(*holders)
    for node in holders:
        cluster.start(node)

    def is_told() -> bool:
        return any(cluster.get(step, wait=1).code == DATA_LOST for step in range(3))

    expect(eventually(is_told, 15), cluster.sluice("status", quiet=True).text[:700])
