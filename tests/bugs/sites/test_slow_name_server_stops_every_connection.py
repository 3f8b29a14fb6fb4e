"""While the first of a site's two name servers is down, no new client reaches the cluster and a
restarted node never rejoins, although every name still resolves, in 5 s.

Trigger: default options, so `cluster.json` lists the hosts by name, and one name server of two is
down. A running job is hit as soon as it needs a new connection: after the leader's crash, its put
failed at 30 s, where it otherwise takes 0.3 s. With lookups of only 1.5 s, clients get through, but
a restarted node is declared dead as silent. The messages blame firewalls.
"""

import socket
import threading
from pathlib import Path

from lab import MIB, SLUICE, Lab, expect, noise, run, shell
from lab.site import await_cluster, plug_hosts


class NameServer:
    """Knows that hN is 10.1.0.(N + 1)."""

    def __init__(self, address: str) -> None:
        self.up = True
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind((address, 53))
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        while True:
            query, caller = self._socket.recvfrom(512)
            end = query.index(0, 12)
            name, wants_ipv4 = query[13 : 13 + query[12]], query[end + 2] == 1
            record = b""
            if wants_ipv4 and name[1:].isdigit():
                record = bytes(
                    [192, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 10, 1, 0, int(name[1:]) + 1]
                )
            head = query[:2] + bytes([133, 128, 0, 1, 0, bool(record), 0, 0, 0, 0])
            if self.up:
                self._socket.sendto(head + query[12 : end + 5] + record, caller)


def test_slow_name_server_stops_every_connection(lab: Lab, trigger: bool) -> None:
    Path("resolv.conf").write_text("nameserver 10.1.0.250\nnameserver 10.1.0.251\n")
    shell("mount --bind resolv.conf /etc/resolv.conf")
    *hosts, reader = plug_hosts(lab, {1: 1000}, count=4)
    shell("ip addr add 10.1.0.251/24 dev sw1")
    first, _second = NameServer("10.1.0.250"), NameServer("10.1.0.251")
    for host in hosts:
        host.start_node()
    cluster = await_cluster(lab)
    cluster.put(0, data := noise(MIB))

    first.up = not trigger
    assert reader.shell("getent ahostsv4 h1").startswith("10.1.0.2")
    got = run(*reader.enter, SLUICE, "get", "s", 0, "--consumer", 0, "--wait", 45, "-o", "-")
    expect(got.out == data, f"with every node up and every name resolving: {got.err}")
