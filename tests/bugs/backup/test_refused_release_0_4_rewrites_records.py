"""Release 0.4.0, started by mistake on upgraded folders, rewrites each node's record before it
refuses them.

Trigger: one `sluice up` of 0.4.0 after the upgraded nodes have stopped in good order. It exits with
1, about `ledger.copy`. Each `node.json` then says that its node did not stop in good order, and has
lost its note of the unreleased steps. No step was lost in these runs.
Cause: `Serve` (`NodeProcess` in src/launch/node_process.cpp, and the same in 0.4.0) saves the
record before the ledger's files are read, and nothing in `node.json` keeps 0.4.0 out. By reading,
`down` on another host then refuses even an empty cluster (`Inspect` in src/launch/node_folder.cpp),
and any field that this release adds to the record would be dropped.
"""

import json
import signal

from lab import Lab, LocalCluster, expect, noise, open_bug, release, run


@open_bug("refused_release_0_4_rewrites_records")
def test_refused_release_0_4_rewrites_records(lab: Lab, trigger: bool) -> None:
    old = release("0.4.0") / "bin/sluice"
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))
    run(old, "up", "--dir", cluster.folder, "--memory", "64MiB").must()
    cluster.put(0, noise(4096))
    cluster.kill(how=signal.SIGTERM)
    cluster.up()  # The upgrade.
    cluster.kill(how=signal.SIGTERM)

    records = {
        path: json.loads(path.read_text()) for path in cluster.folder.glob("node-*/node.json")
    }
    if trigger:
        assert run(old, "up", "--dir", cluster.folder, "--wait", 10).code == 1
    changed = {
        key
        for path, was in records.items()
        for key in was
        if json.loads(path.read_text()).get(key) != was[key]
    }
    expect(not changed, f"it changed {sorted(changed)} in node.json")
