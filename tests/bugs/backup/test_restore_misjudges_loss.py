"""After a reboot, a restore reports the steps that its backup lacks, and no others.

Promise (docs/export.md): if the model had put steps that the folder lacks, the restore exits with
6, and consumers get `data_lost` unless the model makes them again. Only what is gone is called lost
(docs/guarantees.md).
"""

import pytest

from lab import Cluster, Lab, error_of, expect
from lab.models import put
from lab.scripted import reboot
from sluice import errors


def read(cluster: Cluster) -> tuple[list[int], bool]:
    """The steps up to the stream's end, and whether the reader was told of a loss."""
    reader, steps, told = cluster.connect().reader("s", "g"), [], False

    def go_on() -> None:
        for step in reader:
            steps.append(step.number)
            step.release()

    while isinstance(error := error_of(go_on), errors.RewoundError | errors.DataLostError):
        told |= isinstance(error, errors.DataLostError)
    assert error is None
    return steps, told


def test_restore_closes_reopened_stream_as_whole(lab: Lab, trigger: bool) -> None:
    """The disks know that it was opened after the export, but not of its new steps."""
    cluster = lab.up()
    model = cluster.connect().writer("s")
    put(model, *range(3), consumers={"g": 1})
    (model.close if trigger else model.detach)()
    cluster.sluice("export", "--to", "saved").must()
    model = cluster.connect().writer("s")
    put(model, 3, 4, consumers={"g": 1})
    model.detach()
    cluster.reboot()

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    cluster.connect().close_stream("s")
    steps, told = read(cluster)
    assert steps == [0, 1, 2]
    expect(told, f"nobody was told of steps 3 and 4, after {restore}")


def test_restore_calls_released_steps_lost(lab: Lab, trigger: bool) -> None:
    """A whole backup gives exit code 6, advice to restart the model, and `data_lost`.

    Trigger: steps 0 and 1 are released just before the backup, and all hosts reboot within a
    second. The folder knows of the releases, and the disks do not.
    """
    cluster = lab.up()
    with cluster.connect().writer("s") as model:
        put(model, *range(5), consumers={"g": 1})
    cluster.sluice("quota", "other", "--memory", "8MiB").must()  # It waits for the disks.
    reader = cluster.connect().reader("s", "g")
    reader.next().release()
    reader.next().release()
    cluster.sluice("export", "--to", "saved").must()
    if trigger:
        cluster.reboot()
    else:
        reboot(cluster)

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    steps, told = read(cluster)
    assert steps == [2, 3, 4]
    expect(restore.code == 0 and not told, restore)


@pytest.mark.parametrize("stride", [1, 10])
@pytest.mark.parametrize("is_put_again", [False, True])
def test_backups_releases_count_only_in_their_attempt(
    lab: Lab, stride: int, is_put_again: bool
) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    with client.writer("s") as model:
        put(model, 0, stride, 2 * stride, consumers={"g": 1})
    cluster.sluice("quota", "other", "--memory", "8MiB").must()  # It waits for the disks.
    client.reader("s", "g").next().release()
    cluster.sluice("export", "--to", "saved").must()
    if is_put_again:
        client.rewind("s", 0)
        with client.writer("s") as model:
            put(model, 0, plus=100, consumers={"g": 1})
        reboot(cluster)
    else:
        cluster.reboot()

    restore = cluster.sluice("import", "s", "--from", "saved", "--restore", "--of-attempt", 0)
    cluster.connect().close_stream("s")
    expect(read(cluster) == ([stride, 2 * stride], is_put_again), restore)


def test_restore_hides_loss_below_its_last_step(lab: Lab, trigger: bool) -> None:
    """Step 3 overtakes step 2, and the backup falls between them."""
    cluster = lab.up()
    model = cluster.connect().writer("s")
    saved, lost = (3, 2) if trigger else (2, 3)
    put(model, 0, 1, saved, consumers={"g": 1})
    cluster.sluice("export", "--to", "saved").must()
    put(model, lost, consumers={"g": 1})
    model.detach()
    reboot(cluster)

    assert "told of the loss" in cluster.sluice("import", "--from", "saved", "--restore").err
    with cluster.connect().writer("s") as model:
        put(model, 4, 5, consumers={"g": 1})
    steps, told = read(cluster)
    assert steps == [0, 1, saved, 4, 5]
    expect(told, f"the reader ended cleanly with steps {steps}")
