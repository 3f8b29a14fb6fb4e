"""Nodes that can keep no note beside the cluster file all start before their devices."""

from mounting import Hosts

from lab import Lab, eventually, expect


def found_anew_beneath_the_mount_points(lab: Lab) -> tuple[Hosts, str, list[int], list[int]]:
    """They cannot tell that the cluster has run, and the operator wrongly says that it is new.

    Also returns the second founding, and the steps on flash of the first and of that."""
    hosts = Hosts(lab, "state", notes=False)
    hosts.boot(*hosts.all)
    hosts.await_founding()
    earlier = hosts.backlog("earlier")
    hosts.await_protected()
    hosts.power_off(*hosts.all)
    hosts.start(*hosts.all)
    later = hosts.await_founding()["founding"]
    return hosts, later, earlier, hosts.backlog()


def expect_refusal(hosts: Hosts, founding: str) -> None:
    cluster = hosts.cluster
    for host in hosts.all:
        cluster.log_file(host).write_text("")
    hosts.boot(*hosts.all)
    expect(eventually(lambda: not cluster.running(), 20), "it went on without those steps")
    for host in hosts.all:
        expect(founding in cluster.log_file(host).read_text(), "it does not say why")


def test_a_covered_founding_is_named_after_a_reboot(lab: Lab) -> None:
    hosts, later, earlier, safe = found_anew_beneath_the_mount_points(lab)
    hosts.mount(*hosts.all)
    hosts.await_trouble(*hosts.all)
    hosts.power_off(*hosts.all)
    expect_refusal(hosts, later)

    hosts.unmount(*hosts.all)
    hosts.start(*hosts.all)
    expect(hosts.gives(safe), "its steps cannot be had from beneath the mount points")
    hosts.power_off(*hosts.all)
    hosts.mount(*hosts.all)
    hosts.start(*hosts.all, discard=True)
    expect(hosts.gives(earlier, "earlier"), "--discard does not choose the folder")
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.gives(earlier, "earlier"), "the choice did not last")


def test_founding_beneath_mounts_unnamed(lab: Lab) -> None:
    """No process would see both foundings, if the devices were mounted only at the next boot."""
    hosts = Hosts(lab, "state", notes=False)
    hosts.boot(*hosts.all)
    hosts.await_founding()
    earlier = hosts.backlog()
    hosts.await_protected()
    hosts.power_off(*hosts.all)
    hosts.start(*hosts.all)
    hosts.cluster.await_refusal(*hosts.all)
    expect("read-only" in hosts.cluster.status()["awaiting"], "it does not say why")
    expect(hosts.cluster.try_put(0, b"hidden", stream="later", wait=2).code != 0, "it took a step")

    hosts.mount(*hosts.all)
    expect(hosts.gives(earlier), "it does not go on with its folders")
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.gives(earlier), "a further reboot hides the steps")
