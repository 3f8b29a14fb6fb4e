"""The way past a refused restore serves no step that was replaced or aborted."""

import pytest

from lab import MIB, Lab, expect, noise


@pytest.mark.parametrize("by_hand", [True, False])
@pytest.mark.parametrize("how", ["replaced", "aborted"])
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

    cluster.lose_every_step()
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


@pytest.mark.parametrize("in_next_job", [False, True])
@pytest.mark.parametrize("is_wanted", [False, True])
def test_rewind_by_hand_revives_aborted_step(
    lab: Lab, trigger: bool, in_next_job: bool, is_wanted: bool
) -> None:
    """Either answer to the refusal works, also once the folder knows of the rewind."""
    cluster = lab.up("--nodes", 3)
    for step in range(3):
        cluster.put(step, noise(100, step))
    cluster.sluice("export", "--to", "saved").must()
    if trigger:
        cluster.sluice("abort", "s", 1).must()
    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("export", "--to", "saved").must()
    if in_next_job:
        cluster = lab.up("--nodes", 3, name="next")

    restore = ("import", "--from", "saved", "--restore")
    done = cluster.sluice(*restore)
    expect((done.code, cluster.steps()) == ((6, [0]) if trigger else (0, [0, 1, 2])), done)
    if is_wanted:
        cluster.sluice(*restore, "s", "--of-attempt", 0).must()
    else:
        assert cluster.sluice(*restore, "--skip-gaps").code == done.code
    assert cluster.steps() == ([0, 2] if trigger and not is_wanted else [0, 1, 2])
