"""Restoring one stream puts released and rewound steps into another, which had lost nothing.

Promise (D7, O31): a step that was released or rewound never comes back. A restore puts a freed step
only if a rewind has made it due again, which a model's restart does not: the model makes it anew.
Trigger: the backup has noted that all steps of "t" were released. Its model then restarts at step
2, and two hosts reboot before the next backup.
- If the model has put nothing yet, the restore exits with 0, the reader gets the old steps 2 to 5,
  and the running model's put fails with `conflict`.
- If it has put steps 2 and 3, the restore exits with 1 and advises `--skip-gaps`, with no word of
  mixing. The reader then gets the old steps 4 and 5 after the new ones.
Cause: `ReleasedAndRewound` in src/archive/restore.cpp counts every rewind, not only a restore's.
"""

import pytest

from lab import MIB, Lab, error_of, expect, noise, open_bug
from lab.models import put
from sluice.errors import RewoundError


@open_bug("restore_revives_released_steps_of_intact_stream")
@pytest.mark.parametrize("made_again", [(), (2, 3)], ids=["none", "two"])
def test_restore_revives_released_steps_of_intact_stream(
    lab: Lab, trigger: bool, made_again: tuple[int, ...]
) -> None:
    cluster = lab.up("--nodes", 5)
    cluster.put(0, noise(MIB))
    client = cluster.connect()
    with client.writer("t") as model:
        put(model, *range(6), consumers={"g": 1})
    cluster.sluice("export", "--to", "saved").must()
    reader = client.reader("t", "g")
    for step in reader:
        step.release()
    cluster.sluice("export", "--to", "saved").must()

    client.rewind("t", 2)
    model = client.writer("t")
    put(model, *made_again, plus=100, consumers={"g": 1})
    assert isinstance(error_of(reader.next), RewoundError)
    for _ in made_again:
        reader.next().release()

    cluster.reboot(*cluster.two_holders())
    cluster.await_status(lambda now: [step["state"] for step in now["buffers"]] == ["lost"])
    words = ["import", "--from", "saved", "--restore", *([] if trigger else ["s"])]
    restored = cluster.sluice(*words)
    if "--skip-gaps" in restored.err:
        restored = cluster.sluice(*words, "--skip-gaps")
    assert cluster.gives(0, noise(MIB))
    back = cluster.steps("t")
    refusal = error_of(lambda: put(model, 2 + len(made_again), plus=100, consumers={"g": 1}))
    expect(not back, f"steps {back} are back, and the model got {refusal!r}, after {restored}")
    expect(restored.code == 0, restored)
