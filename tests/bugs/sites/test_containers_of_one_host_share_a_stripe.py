"""Containers of one machine that advertise one address count as one host."""

import shutil

from lab import MIB, SLUICE, Cluster, Lab, eventually, expect, noise
from lab.site import plug_hosts

NODES = 6


def test_containers_of_one_host_share_a_stripe(lab: Lab, trigger: bool) -> None:
    hosts = plug_hosts(lab, {1: 1000})
    cluster = lab.use(Cluster(lab.folder / "shared"))
    nodes = []
    for number in range(NODES):
        host, port = hosts[number // 2], 7000 + 2 * number
        container = ["unshare", "--uts", "sh", "-c", f'hostname container{number}; exec "$@"', "-"]
        words = [
            *(SLUICE, "node", "--dir", cluster.folder, "--nodes", NODES, "--id", number),
            *("--advertise", host.address(1), "--control-port", port, "--data-port", port + 1),
            *("--memory", "64MiB", "--memory-dir", f"/dev/shm/machine-{host.number}"),
        ]
        nodes.append(lab.spawn(*host.enter, *(container if trigger else []), *words))

    def is_refused() -> bool:
        return any(node.poll() is not None for node in nodes)

    assert eventually(lambda: is_refused() or (cluster.try_status(1) or {}).get("protected"))
    if is_refused():
        assert trigger
        return
    cluster.await_protected(NODES)
    cluster.put(0, data := noise(8 * MIB))
    assert cluster.await_protected(NODES)["failure_domain"] == "host"

    for node in nodes[4:]:
        node.kill()
    for node in nodes[4:]:
        node.wait()
    shutil.rmtree("/dev/shm/machine-2")
    got = cluster.get(0, wait=15)
    expect(got.out == data, f"one machine of three is gone: {got.err}")
