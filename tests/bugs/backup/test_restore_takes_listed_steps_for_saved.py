"""A step that was half filled at the backup, and is then lost, counts as lost in a restore."""

import numpy as np

import sluice
from lab import Lab, error_of, expect
from lab.models import put
from lab.scripted import reboot
from sluice import errors


def test_restore_takes_listed_steps_for_saved(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    layout = sluice.Declaration([sluice.Array("a", "float64", 4)], consumers={"g": 1})
    model = cluster.connect().writer("s")
    put(model, *range(4), consumers={"g": 1})
    if not trigger:
        cluster.sluice("export", "--to", "backup").must()
    for number in (4, 5):
        model.put(number, {"a": np.zeros(4)}, layout, seal=False)
    if trigger:
        assert cluster.sluice("export", "--to", "backup").code == 3
    for number in (4, 5):
        model.put(number, {}, layout)
    model.detach()
    reboot(cluster)

    restore = cluster.sluice("import", "--from", "backup", "--restore")
    cluster.sluice("rewind", "s", 5).must()
    with cluster.connect().writer("s") as model:
        put(model, 5, 6, 7, consumers={"g": 1})
    reader, steps, told = cluster.connect().reader("s", "g"), [], []

    def read() -> None:
        for step in reader:
            steps.append(step.number)
            step.release()

    while isinstance(error := error_of(read), errors.RewoundError | errors.DataLostError):
        told.append(type(error))
    assert error is None
    assert steps == [0, 1, 2, 3, 5, 6, 7]
    expect(errors.DataLostError in told, f"the reader lacks step 4, and was told only {told}")
    expect(restore.code == 6, restore)
