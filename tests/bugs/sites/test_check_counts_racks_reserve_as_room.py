"""On a cluster that survives a rack, the steps that `sluice check` says fit do fit."""

import json

from lab import MIB, Lab, declaration, error_of, expect, filled

SITE = ("--nodes", 6, "--hosts", "a,b,c,d,e,f", "--racks", "x,y,z", "--threads", 1)
TRIAL = 32 * MIB
STEPS_IN_MEMORY = 2.5


def test_check_counts_racks_reserve_as_room(lab: Lab, trigger: bool) -> None:
    cluster = lab.up(*SITE, "--survive", "rack" if trigger else "host")
    model = ("--step", TRIAL, "--period", "25s", "--ranks-per-host", 2)
    report = json.loads(cluster.sluice("check", *model, "--json").must().text)
    (own,) = (row for row in report["forecasts"] if row["nodes"] == 6)
    size = int(TRIAL * own["steps_in_memory"] / STEPS_IN_MEMORY)

    writer = cluster.connect().writer("s")
    writer.put(0, filled(size), declaration(size))
    error = error_of(lambda: writer.put(1, filled(size), declaration(size), timeout=10))
    expect(error is None, f"{STEPS_IN_MEMORY} steps were to fit, but: {error}")
