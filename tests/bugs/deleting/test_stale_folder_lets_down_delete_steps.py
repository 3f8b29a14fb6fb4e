"""`sluice down` keeps unreleased steps, though a folder of an earlier founding lies beside
theirs."""

import signal

from lab import Lab, expect, noise


def test_stale_folder_lets_down_delete_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    folders = [lab.folder / f"state/node-{node}" for node in range(4)]
    for node in range(4):
        cluster.start(node, "--state-dir", folders[node])
    cluster.await_protected(4)
    for step in range(30):
        cluster.put(step, noise(1000, step))
        cluster.release(step).must()
    cluster.sluice("subscribe", "other", "any").must()
    cluster.kill(3, how=signal.SIGTERM)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    for folder in folders[:3] if trigger else folders:
        cluster.sluice("down", "--dir", folder).must()

    cluster.start_all()  # The next job.
    for step in range(3):
        cluster.put(step, noise(100_000, step))
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    codes = [cluster.sluice("down", "--dir", folder).code for folder in folders[:3]]
    expect(
        codes == [1, 1, 1],
        f"`down` exited with {codes}; left: {[f.name for f in folders if f.exists()]}",
    )
    cluster.start_all()
    expect(all(cluster.gives(step, noise(100_000, step)) for step in range(3)), "steps are lost")
