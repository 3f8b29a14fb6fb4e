import re
import signal
from pathlib import Path

from lab import Lab, Network, expect, open_bug, run, shell, wait_until
from lab.nodes import CONTROL_PORT, DATA_PORT

NODES = 12
LOST = [node for node in range(NODES) if node % 4 == 3]
HOST = 99

# It stops itself once a fragment waits for a node that does not answer.
WRITER = """
    import signal
    writer = client.writer("s", 0)
    print("open", flush=True)
    input()
    layout = declaration(256 * KIB, participants=1)
    put = writer.start_put(0, filled(256 * KIB), layout, timeout=None)
    def is_dialling():
        rows = [row.split() for row in open("/proc/self/net/tcp")]
        return any(row[2].endswith(":{port:04X}") and row[2][:8] in {lost} for row in rows)
    while not is_dialling():
        time.sleep(0.001)
    if {held}:
        os.kill(os.getpid(), signal.SIGSTOP)
    put.wait()
"""


@open_bug("put_asks_a_dead_node_again")
def test_put_asks_a_dead_node_again(lab: Lab, trigger: bool) -> None:
    """A put goes around the nodes of a lost rack, once they have been declared dead.

    A fragment waits for a node whose rack is lost, and its process gets no core until the rack has
    been declared dead. It should then open no connection to that rack. It opens one to the same
    dead node, after waiting 4 s for it, and then waits another 4 s. A starved process needs no
    signal for this: its 150 ms of patience count only 20 ms for each time that it runs.

    The cause is in transfer/stripes/put.cpp. With `--survive rack` no other node fits the stripe,
    so `Move` leaves the fragment where it is, and `Links::PatienceWith` gives a dead node the 4 s
    of a last resort. `SuspectFor` then picks that node again, since `StandingOf` says `kSuspect`
    before `kDead`. The rule: a node is a last resort only if a new plan cannot do without it.
    """
    network = Network()
    cluster = lab.nodes(NODES, init=["--survive", "rack"], network=network)
    for node in range(NODES):
        cluster.start(node, "--rack", f"r{node % 4}")
    cluster.await_protected(NODES)

    # The writer cannot reach the rack from the start, so its gateway is in another.
    there = " ".join(map(str, network.on(HOST)))
    lost = ", ".join(map(network.address, LOST))
    shell(f"""{there} nft -f - <<END
        add table ip own
        add set ip own dialled {{ type inet_service; flags dynamic; }}
        add chain ip own out {{ type filter hook output priority 0; }}
        add rule ip own out ip daddr {{ {lost} }} tcp dport {CONTROL_PORT} reject with tcp reset
        add rule ip own out ip daddr {{ {lost} }} tcp dport {DATA_PORT} add @dialled {{ tcp sport }}
END""")
    network.split([HOST], LOST)

    def dialled() -> set[str]:
        listing = run(*network.on(HOST), "nft", "list", "set", "ip", "own", "dialled", quiet=True)
        return set(re.findall(r"\d{4,5}", listing.must().out.decode()))

    in_hex = ["".join(f"{int(n):02X}" for n in network.address(n).split(".")[::-1]) for n in LOST]
    program = WRITER.format(port=DATA_PORT, lost=in_hex, held=trigger)
    writer = lab.rank(program, *network.on(HOST))
    writer.stdin.write(b"\n")
    writer.stdin.flush()
    if trigger:
        state = Path(f"/proc/{writer.pid}/stat")
        wait_until(lambda: ") T " in state.read_text(), "the writer to stop")
    else:
        assert writer.wait() == 0

    network.split(LOST, set(range(NODES)) - set(LOST))
    cluster.await_status(lambda now: all(now["nodes"][node]["state"] == "dead" for node in LOST))
    before = dialled()
    assert before, "no fragment was meant for the rack"
    writer.send_signal(signal.SIGCONT)
    assert writer.wait() == 0, "the put failed"
    again = dialled() - before
    expect(not again, f"the put opened {len(again)} more connections to nodes that were dead")
