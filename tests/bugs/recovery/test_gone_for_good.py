"""`sluice recover` names what is lost with nodes that never return, and goes on without them."""

import json
import re

from lab import MIB, Lab, Nodes, expect, noise


def advised_nodes(cluster: Nodes) -> tuple[str, str]:
    advice = cluster.sluice("recover")
    named = re.search(r"--accept-loss --gone ([0-9,]+)`", advice.text)
    assert advice.code != 0
    assert named, advice
    return named[1], advice.text


def test_most_voters_are_gone_for_good(lab: Lab) -> None:
    cluster = lab.nodes(7, init=["--data-fragments", "1"])
    cluster.start_all()
    for step in range(8):
        cluster.put(step, noise(1000, step))
    status = cluster.await_protected()
    gone = [node["id"] for node in status["nodes"] if node["voter"]][:3]
    cluster.wipe(*gone)
    cluster.await_status(
        lambda now: not now["quorum"] and sum(node["up"] for node in now["nodes"]) == 4
    )

    named, advice = advised_nodes(cluster)
    assert set(map(str, gone)) <= set(named.split(","))
    assert "kept, but in doubt" in advice
    assert cluster.sluice("recover", "--gone", named).code != 0
    cluster.sluice("recover", "--accept-loss", "--gone", ",".join(map(str, gone))).must()
    listed = {node["id"] for node in json.loads(cluster.file.read_text())["nodes"]}
    assert listed == set(range(7)) - set(gone)

    assert cluster.status()["steps_in_doubt"] == 8
    expect(all("in doubt" in cluster.get(step).err for step in (0, 7, 7)), "a step came untold")
    cluster.sluice("forget").must()
    outcomes = [cluster.get(step) for step in range(8)]
    kept = [step for step in range(8) if outcomes[step].code == 0]
    expect(kept and all(cluster.gives(step, noise(1000, step)) for step in kept), "none was kept")
    assert all(outcome.code == 0 or "is lost" in outcome.err for outcome in outcomes)
    cluster.sluice("rewind", "s", 0).must()
    cluster.put(0, b"on", stream="next")
    cluster.await_protected(4)


def test_steps_of_a_restarted_survivor_are_not_written_off(lab: Lab) -> None:
    cluster = lab.nodes(3, init=["--data-fragments", 1, "--parity", 2])
    cluster.start_all()
    cluster.put(0, b"kept")
    cluster.await_protected()
    cluster.wipe(0)
    # This waits for both disks that are left, so the survivor has applied the put.
    cluster.sluice("subscribe", "s", "late").must()
    cluster.wipe(1)
    cluster.await_status(lambda now: not now["quorum"])
    cluster.kill(2)
    cluster.start(2)
    cluster.await_status(lambda now: now["nodes"][2]["up"])

    expect("nothing on node 2 has been checked" in advised_nodes(cluster)[1], "it is called lost")
    cluster.sluice("recover", "--accept-loss", "--gone", "0,1").must()
    assert cluster.steps() == [0]


def test_more_hosts_are_gone_than_the_parity_covers(lab: Lab) -> None:
    cluster = lab.nodes(7)
    cluster.start_all()
    cluster.put(0, noise(12 * MIB, 0))
    gone = [node["id"] for node in cluster.await_protected()["nodes"] if not node["voter"]]
    cluster.wipe(*gone)
    cluster.await_status(lambda now: now["quorum"] and now["buffers"][0]["stranded"])

    named, advice = advised_nodes(cluster)
    assert "in part: 0 of 's'" in advice
    assert "in doubt" not in advice
    assert "answers" in cluster.sluice("recover", "--accept-loss", "--gone", f"{named},0").err
    cluster.sluice("recover", "--accept-loss", "--gone", ",".join(map(str, gone))).must()
    expect("is lost" in cluster.get(0).err, "the reader still waits")
    cluster.put(1, b"on")
    assert cluster.gives(1, b"on")
