"""A restore after a killed model, made as its refusal advises, leaves running consumers at work."""

from lab import MIB, PATIENCE, Lab, declaration, expect, filled, open_bug, wait_until
from lab.archives import start_archive, steps_in

MODEL = """
writer = client.writer("s")
both = {"g": 1, "archive": 1}
writer.put(0, filled(4 * MIB), declaration(4 * MIB, fill_timeout=3600, consumers=both))
print()
sys.stdin.read()
writer.detach()
"""


@open_bug("advised_close_ends_running_archive")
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

    restore = ["import", "--from", "saved", "--restore", "--keep-open", "--wait", 20]
    if "`sluice close`" in cluster.sluice(*restore).err:
        cluster.sluice("close", "s").must()
        cluster.sluice(*restore).must()
    with cluster.connect().writer("s") as writer:
        writer.put(1, filled(4 * MIB), declaration(4 * MIB, consumers={"g": 1, "archive": 1}))
    assert archiver.wait(PATIENCE) == 0
    expect(steps_in() == [0, 1], f"the archive exited with 0, and has steps {steps_in()}")
