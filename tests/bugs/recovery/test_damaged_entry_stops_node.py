"""An entry of the ledger's log is damaged on its way to a node, past TCP's checksum."""

from pathlib import Path

import pytest

from lab import Lab, eventually, expect, run


@pytest.mark.parametrize("nodes", [3, 8], ids=["voter", "no_voter"])
def test_damaged_entry_stops_node(lab: Lab, trigger: bool, nodes: int) -> None:
    library, fault = lab.folder / "fault.so", lab.folder / "fault"
    source = Path(__file__).with_name("damage_in_transit.cpp")
    run("c++", "-shared", "-fPIC", source, "-o", library).must()
    cluster = lab.nodes(nodes)
    cluster.start_all()
    status = cluster.await_status(
        lambda now: sum(node["voter"] for node in now["nodes"]) == min(nodes, 5)
    )
    victim = min(reversed(status["nodes"]), key=lambda node: bool(node["voter"]))["id"]
    # It is down during the declaration, so that only other nodes tell it the stream's name.
    cluster.kill(victim)
    cluster.sluice(
        "declare", "ocean", 0, "--bytes", 4, "--participants", 1, "--consumers", 1
    ).must()
    if trigger:
        fault.touch()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("FAULT", str(fault))
        cluster.start(victim)
    assert eventually(lambda: not fault.exists())

    cluster.put(0, b"kept", stream="ocean")
    cluster.await_status(
        lambda now: (
            victim not in cluster.running() or (now["protected"] and now["nodes"][victim]["up"])
        )
    )
    expect(victim in cluster.running(), cluster.log_file(victim).read_text()[-300:])
    assert cluster.gives(0, b"kept", stream="ocean")
