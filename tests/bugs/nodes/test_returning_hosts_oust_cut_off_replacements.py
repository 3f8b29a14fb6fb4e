"""A replaced host does not take its id back while steps need a replacement that is only cut off."""

from lab import MIB, Lab, Network, eventually, expect, noise

OLD = (5, 6)
NEW = (15, 16)
DATA = noise(4 * MIB)


def test_returning_hosts_oust_cut_off_replacements(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(5, network=network)
    cluster.start_all()
    for node in OLD:
        cluster.start(node)
    cluster.await_protected(7)
    for old, new in zip(OLD, NEW, strict=True):
        cluster.power_off(old)
        cluster.start(new, "--id", old, "--cluster", cluster.file)
        cluster.await_status(
            lambda now: now["protected"] and now["nodes"][old]["host"] == f"h{new}"  # noqa: B023
        )
    cluster.put(0, DATA)

    network.split(NEW, range(7))
    cluster.await_status(lambda now: all(now["nodes"][node]["state"] == "dead" for node in OLD))
    for node in OLD if trigger else ():
        cluster.start(node)
    if trigger:
        cluster.reaches(lambda now: now["buffers"][0]["state"] == "lost", 10)
    network.heal()

    given = eventually(lambda: cluster.gives(0, DATA, wait=5), 15)
    expect(given, f"{cluster.get(0, wait=1).err.strip()}. These run: {cluster.running()}")
