"""If the model restarts at the step that a restore names, no loss is reported.

Promise (docs/export.md, Restoring steps; O30): consumers get `data_lost` only if the model goes on
with a later number than the message names. An export that saves every step exits with 0.
"""

import pytest

from lab import Lab, LocalCluster, error_of, expect
from lab.models import put
from lab.scripted import reboot
from sluice.errors import DataLostError


def restore_three_of_five(lab: Lab, stride: int) -> LocalCluster:
    cluster = lab.up("--nodes", 3)
    model = cluster.connect().writer("s")
    put(model, 0, stride, 2 * stride, consumers={"g": 1})
    cluster.sluice("export", "--to", "saved").must()
    put(model, 3 * stride, 4 * stride, consumers={"g": 1})
    model.detach()
    reboot(cluster)
    restored = cluster.sluice("import", "--from", "saved", "--restore")
    assert f"from step {3 * stride} on" in restored.err, restored
    return cluster


@pytest.mark.parametrize(("restart", "rewinds"), [(3, True), (3, False), (4, True)])
def test_restore_calls_skipped_numbers_lost(
    lab: Lab, trigger: bool, restart: int, rewinds: bool
) -> None:
    """The model puts every tenth number. Only if it passes step 30 has anything been lost."""
    stride = 10 if trigger else 1
    client = restore_three_of_five(lab, stride).connect()
    if rewinds:
        client.rewind("s", restart * stride)
    with client.writer("s") as model:
        put(model, *range(restart * stride, 6 * stride, stride), consumers={"g": 1})
    news = error_of(client.reader("s", "g").next)
    expect(isinstance(news, DataLostError) == (restart > 3), news)


def test_export_fails_while_model_makes_up_loss(lab: Lab, trigger: bool) -> None:
    """The model goes on at the named step, with no rewind of its own."""
    cluster = restore_three_of_five(lab, 1)
    if not trigger:
        cluster.sluice("rewind", "s", 3).must()
    model = cluster.connect().writer("s")
    put(model, 3, consumers={"g": 1})
    model.detach()
    exported = cluster.sluice("export", "--to", "saved")
    imported = lab.up("--nodes", 3, name="job-2").sluice("import", "--from", "saved")
    expect(exported.code == imported.code == 0, f"{exported}, and {imported}")
