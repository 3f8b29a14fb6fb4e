"""While one node is down, a client with the wrong key often gets the retryable `unavailable` in
place of `denied`, though every running node has refused it. A script that retries never ends.

Trigger: a stale `cluster.key`, and one listed node that is down. One call in four, with three
nodes.
"""

import json
from pathlib import Path

import sluice
from lab import Lab, error_of, expect


def test_wrong_key_is_called_unavailable(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    key = json.loads((cluster.folder / "cluster.key").read_text())
    Path("cluster.key").write_text(json.dumps(key | {"key": "0" * 64}))
    Path("cluster.json").write_text(cluster.file.read_text())
    if trigger:
        cluster.kill(0)
    for _ in range(30):
        error = error_of(lambda: sluice.connect("cluster.json", timeout=1))
        assert error is not None
        expect(isinstance(error, sluice.errors.DeniedError), error)
