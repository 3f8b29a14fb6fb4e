"""A loss that a restore has not made good is reported, also after a move to a new job."""

from lab import Lab, error_of, expect
from lab.models import put
from lab.scripted import reboot
from sluice import errors


def test_move_after_restore_hides_loss(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    model = cluster.connect().writer("s")
    put(model, *range(4), consumers={"g": 1})
    cluster.sluice("export", "--to", "backup").must()
    put(model, 4, 5, consumers={"g": 1})
    model.detach()
    reboot(cluster)
    assert cluster.sluice("import", "--from", "backup", "--restore").code == 6

    codes = []
    if trigger:
        codes.append(cluster.sluice("export", "--to", "saved").code)
        cluster = lab.up(name="second")
        codes.append(cluster.sluice("import", "--from", "saved", "--keep-open").code)
    cluster.sluice("rewind", "s", 6).must()
    with cluster.connect().writer("s") as model:
        put(model, 6, 7, consumers={"g": 1})

    reader, steps, told = cluster.connect().reader("s", "g"), [], []

    def read() -> None:
        for step in reader:
            steps.append(step.number)
            step.release()

    while isinstance(error := error_of(read), errors.RewoundError | errors.DataLostError):
        told.append(type(error))
    assert error is None
    assert steps == [0, 1, 2, 3, 6, 7]
    expect(errors.DataLostError in told, f"the move exited with {codes}, and it was told {told}")
