"""A cluster that was restored from a backup finds out when a node that saw later state contacts it.

If the backup has the memory folders too, there is no salvage, and the leader's term is lower than
the woken node's. `Feed::AllowForRestore` returns early, since `salvaged_into` is the same, so the
node ignores every pulse and never attests. It stays dead until the entries reach its own index.
Then it reloads the ledger, takes itself for removed, and exits. The control restores no memory.
"""

from lab import Lab, expect, shell

RESTORED, LATER = range(5), 5


def test_restore_with_memory_ignores_woken_node(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6)
    cluster.start_all()
    cluster.kill(LATER)
    cluster.await_status(lambda now: now["nodes"][LATER]["state"] == "dead" and now["protected"])
    cluster.put(0, b"before the backup")
    cluster.release(0).must()
    cluster.stop()
    for node in RESTORED:
        shell(f"cp -a {cluster.state_folder(node)} state-{node}")
        shell(f"cp -a {cluster.memory_folder(node)} memory-{node}")
    cluster.start_all()
    for _ in range(3):
        cluster.stop()
        cluster.start_all()
    cluster.put(1, b"after the backup")

    cluster.pause(LATER)
    cluster.wipe(*RESTORED)
    shell(f"rm {cluster.folder}/cluster.founded*")
    for node in RESTORED:
        shell(f"cp -a state-{node} {cluster.state_folder(node)}")
        if trigger:
            shell(f"cp -a memory-{node} {cluster.memory_folder(node)}")
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    cluster.resume(LATER)

    learns = cluster.reaches(lambda now: now["may_lack_streams"], 30)
    expect(learns and LATER in cluster.running(), cluster.status()["nodes"][LATER])
