"""The archive's log keeps attributes that are NaN or infinite."""

import math
from pathlib import Path

from lab import Lab, expect
from lab.archives import archive
from lab.models import put


def test_archive_log_drops_attributes(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        put(writer, 0, attrs={"residual": 1.0})
        put(writer, 1, attrs={"residual": math.inf if trigger else 2.0})
    archive(cluster).must()
    line = Path("out/.sluice/log/steps.jsonl").read_text().splitlines()[1]
    assert "residual" in line
    expect("null" not in line, f"the log has {line}")
    again = archive(cluster)
    expect(again.code == 0, f"it cannot read its own log: {again}")
