"""A restore after a killed model needs no close, and so leaves running consumers at work."""

import signal

import pytest

from lab import MIB, PATIENCE, Lab, declaration, expect, filled, wait_until
from lab.archives import start_archive, steps_in

MODEL = """
writer = client.writer("s")
both = {"g": 1, "archive": 1}
writer.put(0, filled(4 * MIB), declaration(4 * MIB, fill_timeout=3600, consumers=both))
print()
sys.stdin.read()
writer.detach()
"""


def test_advised_close_ends_running_archive(lab: Lab, trigger: bool) -> None:
    """Trigger: the model is stopped by SIGTERM, as by `scancel`."""
    cluster = lab.up("--nodes", 5)
    model = lab.rank(MODEL)
    archiver = start_archive(lab)
    wait_until(lambda: steps_in() == [0], "the archive to save its step")
    cluster.sluice("export", "--to", "saved").must()
    cluster.lose_every_step()
    (model.terminate if trigger else model.stdin.close)()
    model.wait()

    restored = cluster.sluice("import", "--from", "saved", "--restore", "--wait", 20)
    expect(restored.code == 0, restored)
    with cluster.connect().writer("s") as writer:
        writer.put(1, filled(4 * MIB), declaration(4 * MIB, consumers={"g": 1, "archive": 1}))
    assert archiver.wait(PATIENCE) == 0
    expect(steps_in() == [0, 1], f"the archive exited with 0, and has steps {steps_in()}")


PAUSED = """
writer = client.writer("s")
writer.put(0, filled(4 * MIB), declaration(4 * MIB, fill_timeout=3600))
print()
sys.stdin.read()
try:
    writer.put(1, filled(4 * MIB), declaration(4 * MIB, fill_timeout=3600))
except sluice.errors.RewoundError:
    sys.exit(5)
"""


@pytest.mark.parametrize("has_step", [True, False], ids=["restored", "refused"])
def test_only_a_restore_that_rewinds_fences_a_paused_model(lab: Lab, has_step: bool) -> None:
    cluster = lab.up("--nodes", 5)
    model = lab.rank(PAUSED)
    cluster.sluice("export", "--to", "saved").must()
    cluster.lose_every_step()
    if not has_step:
        cluster.put(2, b"only here")
    model.send_signal(signal.SIGSTOP)

    restored = cluster.sluice("import", "--from", "saved", "--restore", "--wait", 20)
    assert restored.code == 0 if has_step else "the folder lacks its step 2" in restored.err
    expect(not cluster.status()["streams"][0]["lost_producers"], "readers hear of a lost producer")
    model.send_signal(signal.SIGCONT)
    model.stdin.close()
    expect(model.wait(PATIENCE) == (5 if has_step else 0), f"it exited with {model.returncode}")
