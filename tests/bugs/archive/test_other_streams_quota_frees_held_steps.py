"""Another stream that waits at its own quota does not make a mistyped `--every` free steps."""

import numpy as np

from lab import MIB, PATIENCE, Lab, declaration, error_of, expect, noise
from lab.archives import start_archive
from lab.models import put


def test_other_streams_quota_frees_held_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("quota", "other", "--memory", "8MiB").must()
    client = cluster.connect()
    model, other = client.writer("s"), client.writer("other")
    put(model, *range(1, 49))
    archiver = start_archive(lab, "--every", 240)  # For 24.

    field = np.frombuffer(noise(2 * MIB), np.uint8)

    def run_other_model() -> None:
        for step in range(8 if trigger else 1):
            other.put(step, {"a": field}, declaration(field.size), timeout=10)

    assert (error_of(run_other_model) is not None) == trigger
    model.close()
    assert archiver.wait(PATIENCE) == 1
    expect({24, 48} <= set(cluster.steps()), f"the cluster has only steps {cluster.steps()}")
