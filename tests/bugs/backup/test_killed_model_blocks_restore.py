"""An operator who has killed the model can restore its steps before its fill timeout is over."""

import pytest

from lab import Lab, expect

MODEL = """
writer = client.writer("s")
writer.put(0, filled(4 * MIB), declaration(4 * MIB, fill_timeout=3600))
print()
sys.stdin.read()
writer.detach()
"""


@pytest.mark.parametrize(
    ("is_closed", "options"),
    [(False, []), (True, []), (True, ["--keep-open"])],
    ids=["open", "closed", "kept_open"],
)
def test_killed_model_blocks_restore(
    lab: Lab, trigger: bool, is_closed: bool, options: list[str]
) -> None:
    """Trigger: the model is stopped by SIGTERM, as by `scancel`."""
    cluster = lab.up("--nodes", 5)
    model = lab.rank(MODEL)
    cluster.sluice("export", "--to", "saved").must()
    cluster.lose_every_step()
    (model.terminate if trigger else model.stdin.close)()
    model.wait()

    if is_closed:
        cluster.sluice("close", "s").must()
    done = cluster.sluice("import", "--from", "saved", "--restore", "--wait", 20, *options)
    expect(done.code == 0, done)
    assert [step["state"] for step in cluster.status()["buffers"]] == ["ready"]
    assert cluster.status()["streams"][0]["closed"] == (is_closed and not options)
