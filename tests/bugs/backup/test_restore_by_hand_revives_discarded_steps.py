"""The way past a refused restore serves no step that was replaced or aborted."""

import pytest

from lab import MIB, Lab, expect, noise, open_bug


@pytest.mark.parametrize(
    ("how", "by_hand"),
    [
        ("replaced", True),
        ("replaced", False),
        ("aborted", False),
        pytest.param("aborted", True, marks=open_bug("rewind_by_hand_revives_aborted_step")),
    ],
)
def test_restore_by_hand_revives_discarded_steps(
    lab: Lab, trigger: bool, how: str, by_hand: bool
) -> None:
    cluster = lab.up("--nodes", 5)
    for step in range(4):
        cluster.put(step, noise(MIB, step))
    cluster.sluice("export", "--to", "saved").must()
    if how == "replaced":
        cluster.sluice("rewind", "s", 3).must()
        cluster.put(3, noise(MIB, 103), "--attempt", 1)
    else:
        cluster.sluice("abort", "s", 3).must()
        cluster.put(4, noise(MIB, 4))
    if not trigger:
        cluster.sluice("export", "--to", "saved").must()

    cluster.reboot(*cluster.two_holders())
    cluster.await_status(lambda now: now["buffers"] and now["buffers"][0]["state"] == "lost")
    restored = cluster.sluice("import", "--from", "saved", "--restore")
    assert ("Give --skip-gaps" in restored.err) == trigger
    if trigger and not by_hand:
        restored = cluster.sluice("import", "--from", "saved", "--restore", "--skip-gaps")
    elif trigger:
        cluster.sluice("rewind", "s", 0).must()
        restored = cluster.sluice("import", "--from", "saved", "--restore")
    assert cluster.gives(0, noise(MIB, 0))
    expect(
        3 not in cluster.steps() or not cluster.gives(3, noise(MIB, 3)),
        f"the discarded step 3 is back, after {restored}",
    )
    assert restored.code == (6 if trigger else 0)
