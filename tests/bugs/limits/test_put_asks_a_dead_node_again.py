import re
import signal
from pathlib import Path

from lab import Lab, Network, expect, run, shell, wait_until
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
    def is_dialling():
        rows = [row.split() for row in open("/proc/self/net/tcp")]
        return any(row[2].endswith(":{port:04X}") and row[2][:8] in {lost} for row in rows)
    step = 0
    put = writer.start_put(step, filled(256 * KIB), layout, timeout=None)
    while not is_dialling():
        time.sleep(0.001)
        if put.done():  # The rack was shunned just then.
            time.sleep(1)
            step += 1
            put = writer.start_put(step, filled(256 * KIB), layout, timeout=None)
    if {held}:
        os.kill(os.getpid(), signal.SIGSTOP)
    put.wait()
"""


def test_put_asks_a_dead_node_again(lab: Lab, trigger: bool) -> None:
    """A put goes around the nodes of a lost rack, once they have been declared dead.

    A fragment waits for such a node, and its process gets no core until the verdict.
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

    def has_unread_news() -> bool:
        asked = ["ss", "-Htn", "state", "established", f"dport = :{CONTROL_PORT}"]
        rows = run(*network.on(HOST), *asked, quiet=True).must().text.splitlines()
        return any(int(row.split()[0]) > 0 for row in rows)

    # Its timers may run first when it wakes, and it cannot know of the verdict before it has read.
    writer.send_signal(signal.SIGCONT)
    wait_until(lambda: not has_unread_news(), "the writer to read the verdict")
    before = dialled()
    assert before, "no fragment was meant for the rack"
    assert writer.wait() == 0, "the put failed"
    again = dialled() - before
    expect(not again, f"the put opened {len(again)} more connections to nodes that were dead")
