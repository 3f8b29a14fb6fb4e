"""A cluster that was upgraded in place is restored from its own export."""

import pytest
from stored_clusters import unpack

from lab import Lab, expect


@pytest.mark.parametrize("store", ["0.1.0-stopped", "0.2.0-stopped"])
def test_upgraded_step_stops_import(lab: Lab, store: str) -> None:
    """An import passes the steps that the cluster still has, and goes on to those that it lacks."""
    cluster = unpack(lab, store)
    cluster.up()
    cluster.sluice("abort", "ocean", 12).must()  # It is half filled.
    cluster.sluice("export", "ocean", "--to", "saved").must()
    cluster.sluice("rewind", "ocean", 11).must()
    imported = cluster.sluice("import", "--from", "saved", "--restore")
    expect(imported.code == 0 and 11 in cluster.steps("ocean"), imported)
