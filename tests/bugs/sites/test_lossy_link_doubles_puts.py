"""Overload slows a transfer, and never multiplies its bytes.

Trigger: several puts share a link of 2 Mbit/s whose short queue drops packets.
"""

from lab import MIB, Lab, expect, open_bug, run, wait_until
from lab.links import WORKERS_HOST, routed_cluster, sent_by

PUTS, BYTES = 5, MIB
MODEL = f"""
    values = np.frombuffer(os.urandom({BYTES}), "uint8")
    layout = declaration(values.size, fill_timeout=600)
    writer = client.writer("s{{rank}}")
    print()
    input()
    writer.put(0, {{{{"a": values}}}}, layout)
"""


@open_bug("lossy_link_doubles_puts", by_chance=True)
def test_lossy_link_doubles_puts(lab: Lab, trigger: bool) -> None:
    _, network = routed_cluster(lab)
    place = network.on(WORKERS_HOST)
    card = run(*place, "ip", "route", "show", "default").must().text.split()[4]
    run(*place, "ip", "link", "set", card, "mtu", 1500).must()  # No packet may pass the burst.
    ranks = [lab.rank(MODEL.format(rank=rank), *place) for rank in range(PUTS)]
    if trigger:
        limit = ["root", "tbf", "rate", "2mbit", "burst", "4kb", "limit", "16kb"]
        run(*place, "tc", "qdisc", "add", "dev", card, *limit).must()
    for rank in ranks:
        assert rank.stdin is not None
        rank.stdin.write(b"\n")
        rank.stdin.flush()
    # With parity, a put on three nodes sends up to twice its bytes.
    most = 3 * PUTS * BYTES
    wait_until(
        lambda: sent_by(WORKERS_HOST) > most or all(rank.poll() is not None for rank in ranks),
        "the puts",
        400,
    )
    sent = sent_by(WORKERS_HOST)
    expect(sent <= most, f"puts of {PUTS * BYTES} bytes have sent {sent}, and go on")
    expect(not any(rank.returncode for rank in ranks), "a put has failed")
