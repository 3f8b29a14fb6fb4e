"""The archive releases steps whose attributes it has not kept: NaN and infinities become null, and
a step with no array vanishes.

Trigger: an attribute that changes along the stream, such as a residual, is NaN or infinite, as when
a model blows up. The log is its only copy, and has `null` for all three. Variant: a step that has
attributes but no array is released with no row and no line.
Cause: `Append` in src/archive/series/step_log.cpp writes with Json::dump, where the store's own
attributes go through JsonText. For the variant, feed.cpp (WeightOf) gives such a step no weight
even without `--arrays`.
"""

import math
from pathlib import Path

from lab import Lab, expect, open_bug
from lab.archives import archive
from lab.models import put


@open_bug("archive_log_drops_attributes")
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
