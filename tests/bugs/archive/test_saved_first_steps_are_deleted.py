"""The steps that a thinned archive has saved stay until a multiple of `--every` has come."""

from pathlib import Path

from lab import PATIENCE, Cluster, Lab, expect
from lab.archives import archive, opened, start_archive
from lab.models import put


def saved_values() -> set[int]:
    return {
        int(opened(step, consolidated=False).a.values[0])
        for step in Path("out/.sluice").glob("before-*/**/s/[0-9]*")
    }


def run_job(lab: Lab, name: str, steps: range, plus: int = 0) -> Cluster:
    cluster = lab.up("--nodes", 3, name=name)
    cluster.sluice("subscribe", "s", "archive", "--from-oldest").must()
    archiver = start_archive(lab, "--every", 30)
    with cluster.connect().writer("s") as model:
        put(model, *steps, plus=plus, consumers={}, queue_limit=1)
    assert archiver.wait(PATIENCE) == 1
    return cluster


def test_trust_filters_deletes_saved_steps(lab: Lab, trigger: bool) -> None:
    """Trigger: the command is repeated with `--trust-filters`, of which its first run spoke."""
    cluster = run_job(lab, "cluster", range(1, 7))
    assert saved_values() >= {1, 2, 3, 4, 5}
    done = archive(cluster, "--every", 30, *(["--trust-filters"] if trigger else []))
    assert done.code == 1
    expect(saved_values() >= {1, 2, 3, 4, 5}, f"{saved_values()} is left by {done}")


def test_next_job_overwrites_saved_steps(lab: Lab, trigger: bool) -> None:
    """Trigger: another job archives other steps of the same numbers there, without `--replace`."""
    run_job(lab, "first", range(1, 7))
    assert saved_values() >= {1, 2, 3, 4, 5}
    run_job(lab, "second", range(1, 7) if trigger else range(7, 13), plus=100)
    expect(saved_values() >= {1, 2, 3, 4, 5}, f"the folder has the values {saved_values()}")
