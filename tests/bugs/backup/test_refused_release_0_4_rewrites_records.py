"""Release 0.4.0, started by mistake on upgraded folders, leaves the nodes' records alone."""

import json
import signal

from lab import Lab, expect, noise, program_of, run


def test_refused_release_0_4_rewrites_records(lab: Lab, trigger: bool) -> None:
    old = program_of("0.4.0")
    cluster = lab.up(program=old)
    cluster.put(0, noise(4096))
    cluster.upgrade()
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
