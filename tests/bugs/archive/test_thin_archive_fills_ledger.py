"""Steps before the first multiple of `--every` are released once they fill the ledger."""

from lab import Lab, error_of, expect
from lab.archives import start_archive
from lab.models import put


def test_thin_archive_fills_ledger(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "archive", "--from-oldest").must()
    lab.tmpfs("out", "256M")  # Some 1,800 steps are saved there, each with its syncs.
    archiver = start_archive(lab, "--every", 5000, *([] if trigger else ["--trust-filters"]))
    model = cluster.connect().writer("s", timeout=30)

    def run_model() -> None:
        for step in range(1, 5001):
            put(model, step, consumers={}, attrs={"time": float(step)})

    error = error_of(run_model)
    assert archiver.poll() is None
    expect(error is None, error)
