"""The ranks of a group with `max_lag` see the same steps, also if one is paused with a step."""

import signal

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE = 70 * MIB
RANK = """
    reader = client.reader("s", "monitor", 0, ranks=2)
    step = reader.next()
    step["a"][:8]
    print()
    input()
    try:
        step.release()
    except sluice.SluiceError:
        print("told")
    else:
        print("released")
"""


def test_paused_rank_sees_skipped_step(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 6, "--flash", 0).connect()
    client.subscribe("s", "monitor", max_lag=1, ranks=2)
    layout, model = declaration(SIZE, consumers={}), client.writer("s")
    model.put(0, filled(SIZE, 0), layout)
    first = lab.rank(RANK)
    if trigger:
        first.send_signal(signal.SIGSTOP)
    error_of(lambda: model.put(1, filled(SIZE, 1), layout, timeout=10))
    first.send_signal(signal.SIGCONT)
    was_told = first.communicate(b"\n")[0] == b"told\n"
    number = client.reader("s", "monitor", 1, ranks=2).next().number
    expect(was_told or number == 0, f"rank 0 has released step 0, and rank 1 gets step {number}")
