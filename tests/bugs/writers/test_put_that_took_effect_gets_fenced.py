"""A put fails with `fenced`, which says that it never takes effect, although readers have had its
bytes.

Trigger: the answer to a put is lost, and its process is held until the rank has been replaced and
four more steps are freed.
"""

import re
import signal

from lab import Lab, declaration, expect, filled, shell

RANK = """
    writer = client.writer("s", run="model")
    writer.put(0, filled(8, 7), declaration(8))  # The next one then takes one round trip.
    print("put")
    sys.stdin.readline()
    print(type(error_of(lambda: writer.put(1, filled(8, 9), declaration(8)))).__name__)
"""


def test_put_that_took_effect_gets_fenced(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    client = cluster.connect()
    client.status()
    reader = client.reader("s", "g")
    old = lab.rank(RANK)

    # It gets no more answers, on the connections that it has or on new ones.
    for port in re.findall(rf":(\d+) +\S+:7000 .*pid={old.pid},", shell("ss -tnp")):
        shell(f"ip rule add pref 10 sport 7000 dport {port} blackhole")
    shell("""
        echo 61000 62000 >/proc/sys/net/ipv4/ip_local_port_range
        ip rule add pref 20 sport 7000 dport 61000-62000 blackhole
        ip rule add pref 100 lookup local; ip rule del pref 0
    """)
    old.stdin.write(b"\n")
    old.stdin.flush()
    first = reader.open(1)
    old.send_signal(signal.SIGSTOP)
    shell("ip rule del pref 20")
    assert first["a"][0] == 9
    first.release()

    new = client.writer("s", run="model")
    for step in range(2, 7 if trigger else 3):
        new.put(step, filled(8), declaration(8))
        reader.open(step).release()
    old.send_signal(signal.SIGCONT)

    outcome = old.stdout.read().decode().split()[-1]
    expect(outcome != "FencedError", "a put whose bytes were read ended with `fenced`")
