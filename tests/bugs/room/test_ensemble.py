"""The ensemble's benchmark, at a size that only shows that it works."""

import json

from lab import KIB, SLUICE, Lab, run


def test_members_die_and_go_on_beside_a_full_backlog(lab: Lab) -> None:
    lab.up("--nodes", 4, "--memory", "64MiB", "--flash", 0)
    outcome = run(
        SLUICE.with_name("ensemble_bench"),
        *("--members", 5, "--ranks", 4, "--rank-bytes", "32KiB", "--readers", 3),
        *("--steps", 3, "--period-ms", 100, "--trials", "staggered+neighbour"),
        *("--neighbour-processes", 2, "--neighbour-rank-bytes", "512KiB"),
    )
    report = json.loads(outcome.must().out)
    assert report["deaths"] == 3
    assert report["verified_bytes"] == (1 + 3) * 5 * 4 * 32 * KIB
