"""`sluice down` on the folder above a cluster's exits with 0 and no word, while the nodes go on
running.

Trigger: `--dir "$run"` for `--dir "$run/staging"`. The script goes on, and the nodes keep their
memory.
"""

from lab import Lab, expect


def test_down_on_wrong_folder_succeeds(lab: Lab, trigger: bool) -> None:
    cluster = lab.up(name="run/staging")
    down = cluster.sluice("down", "--dir", "run" if trigger else "run/staging")
    is_told = trigger and (down.code != 0 or down.err or down.out)
    expect(is_told or not cluster.try_status(1), f"the cluster still runs after {down}")
