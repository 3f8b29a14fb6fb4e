"""A restore puts no released step back that the model has rewound, and is making anew."""

import pytest

from lab import MIB, Lab, error_of, expect, noise
from lab.models import put
from sluice.errors import RewoundError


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

    cluster.lose_every_step()
    words = ["import", "--from", "saved", "--restore", *([] if trigger else ["s"])]
    restored = cluster.sluice(*words)
    if "--skip-gaps" in restored.err:
        restored = cluster.sluice(*words, "--skip-gaps")
    assert cluster.gives(0, noise(MIB))
    back = cluster.steps("t")
    refusal = error_of(lambda: put(model, 2 + len(made_again), plus=100, consumers={"g": 1}))
    expect(not back, f"steps {back} are back, and the model got {refusal!r}, after {restored}")
    expect(restored.code == 0, restored)
