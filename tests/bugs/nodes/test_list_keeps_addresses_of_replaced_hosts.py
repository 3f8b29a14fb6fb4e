"""New clients find a grown cluster without its first host, also after the others were replaced."""

from lab import Lab, expect, noise

FIRST_HOST = (0, 1, 2)
LATER = (3, 4)
DATA = noise(1 << 20)


def test_list_keeps_addresses_of_replaced_hosts(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(FIRST_HOST))
    for node in FIRST_HOST:
        cluster.start(node, "--host", "a")
    cluster.await_protected(3)
    for node in LATER:
        cluster.start(node)
    cluster.await_protected(5)
    for node in LATER if trigger else ():
        cluster.wipe(node)
        cluster.start(10 + node, "--id", node)
        cluster.await_status(
            lambda now: now["protected"] and now["nodes"][node]["host"] == f"h{10 + node}"  # noqa: B023
        )
    cluster.put(0, DATA)
    assert cluster.await_protected(5)["failure_domain"] == "host"

    cluster.wipe(*FIRST_HOST)
    got = cluster.get(0, wait=10)
    expect(got.out == DATA, got.err)
