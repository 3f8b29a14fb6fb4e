"""A drain counts only the room that its fragments may move to.

Six hosts in three racks have a backlog of 2+1 stripes, so a fragment may only move within its rack.
The control has a backlog that the rack's other host can take.
"""

from lab import Lab, expect, rack_backlogs


def test_drain_begins_without_room_in_its_rack(lab: Lab, trigger: bool) -> None:
    cluster = rack_backlogs.start(lab, "aabbcc")
    rack_backlogs.fall_behind(cluster, 16 if trigger else 8)

    drain = cluster.sluice("drain", 0, "--wait", 20)
    states = {node["id"]: node["state"] for node in cluster.status()["nodes"]}
    expect(states.get(0) != "draining", f"the drain has begun, and cannot end: {drain.err}")
    expect(cluster.reaches(lambda now: now["rack_protected"], 20), "the cover is gone")
