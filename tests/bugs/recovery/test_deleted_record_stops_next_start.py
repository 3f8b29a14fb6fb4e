"""A running node's `node.json` is deleted. It still starts after a reboot."""

from lab import THREE, Lab, eventually, expect
from lab.flash import FLASH, put_backlog, unreadable


def test_deleted_record_stops_next_start(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    durable = put_backlog(cluster)
    record = cluster.state_folder(0) / "node.json"
    if trigger:
        record.unlink()
    eventually(record.exists, 10)

    cluster.power_off(*THREE)
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"] or 0 not in cluster.running())
    refused = 0 not in cluster.running()
    if refused:
        cluster.start(0, flags=["--discard"])
    cluster.await_status(lambda now: now["quorum"])
    assert not unreadable(cluster, durable, wait=60)
    expect(not refused, cluster.log_file(0).read_text())
