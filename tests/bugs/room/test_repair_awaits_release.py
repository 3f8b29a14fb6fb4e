"""Where needed steps have filled the reserve, `status` says what would let repair finish."""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, expect, filled, refusal_of


def test_status_names_the_step_that_repair_awaits(lab: Lab) -> None:
    cluster = lab.up("--nodes", 5)
    client = cluster.connect()
    client.writer("large").put(0, filled(40 * MIB), declaration(40 * MIB))
    for stream in count():
        put = partial(client.writer(f"s{stream}").put, 0, filled(2 * MIB), declaration(2 * MIB))
        if refusal_of(partial(put, timeout=2)):
            break
    cluster.kill(4)
    advice = b"Step 0 of stream 'large' would free the most"
    expect(cluster.reaches(lambda _: advice in cluster.sluice("status").out, 60), "no advice")
    client.reader("large", "g").release(0)
    expect(cluster.reaches(lambda now: now["protected"], 60), "it stays unprotected")
    assert b"Repair may be waiting" not in cluster.sluice("status").out
