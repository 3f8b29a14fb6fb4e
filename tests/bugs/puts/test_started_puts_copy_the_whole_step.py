"""Small started puts take no second copy of a rank's step."""

import pytest

from lab import Lab, expect

MODEL = """
    def resident():
        lines = open("/proc/self/status").read().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024

    fields = [np.random.default_rng(n).random({cells}, "float32") for n in range({count})]
    arrays = [sluice.Array(f"v{{n}}", "float32", {cells}) for n in range({count})]
    layout = sluice.Declaration(arrays, consumers={{"g": 1}}, queue_limit={queue_limit})
    writer = client.writer("s")
    writer.put(0, [], layout)
    before = resident()
    print(flush=True)
    puts = [writer.start_put(1, {{f"v{{n}}": a}}, layout, seal=False) for n, a in enumerate(fields)]
    client.reader("s", "g").next().release()
    for put in puts:
        put.wait()
    writer.put(1, [], layout)
    print(resident() - before)
"""


@pytest.mark.parametrize("queue_limit", [1, 0])
def test_started_puts_copy_the_whole_step(lab: Lab, trigger: bool, queue_limit: int) -> None:
    lab.up("--memory", "1GiB")
    cells = 50_000 if trigger else 150_000
    count = (250 << 20) // (4 * cells)
    rank = lab.rank(MODEL.format(cells=cells, count=count, queue_limit=queue_limit))
    grown = int(rank.stdout.readline())
    expect(grown < 64, f"a step of 250 MiB took {grown} MiB more of the rank's memory")
