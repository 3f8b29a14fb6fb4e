"""If a host's name has two addresses and the first is silent, Sluice never tries the second, which
is the only one that the node listens on. No client gets through.

Trigger: default options on a site whose names have IPv6 and IPv4 addresses, and a firewall that
drops IPv6 to unknown ports. If it does so from the start, the cluster never forms. A name with an
address for each card does the same when one card dies, if the cards report no speed, as in virtual
machines.
"""

from pathlib import Path

from lab import MIB, SLUICE, Lab, expect, noise, run, shell
from lab.site import await_cluster, plug_hosts


def test_second_address_of_a_name_is_never_tried(lab: Lab, trigger: bool) -> None:
    lines = [
        f"fd00::{number + 1} h{number}\n10.1.0.{number + 1} h{number}\n" for number in range(3)
    ]
    Path("hosts").write_text("".join(lines))
    Path("gai.conf").write_text("precedence ::/0 40\nprecedence ::ffff:0:0/96 10\n")  # The default.
    shell(
        "mount --bind hosts /etc/hosts; ! [ -e /etc/gai.conf ] || mount --bind "
        "gai.conf /etc/gai.conf"
    )
    *hosts, reader = plug_hosts(lab, {1: 1000}, count=4)
    for host in (*hosts, reader):
        host.shell(f"ip addr add fd00::{host.number + 1}/64 dev eth1 nodad")
    for host in hosts:
        host.start_node()
    cluster = await_cluster(lab)
    cluster.put(0, data := noise(MIB))
    assert reader.shell("getent ahosts h0").startswith("fd00::1")

    for host in hosts if trigger else []:
        host.shell("""
            nft add table ip6 wall
            nft 'add chain ip6 wall in { type filter hook input priority 0; }'
            nft add rule ip6 wall in meta l4proto tcp drop
        """)
    got = run(*reader.enter, SLUICE, "get", "s", 0, "--consumer", 0, "--wait", 45, "-o", "-")
    expect(got.out == data, f"every node answers at its name's second address, but: {got.err}")
