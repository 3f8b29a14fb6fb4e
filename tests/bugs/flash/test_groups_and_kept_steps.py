"""When slow flash is used for a stream of several groups, and what it keeps of a freed step."""

import time
from concurrent.futures import ThreadPoolExecutor

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled, wait_until
from sluice.errors import AlreadyFreedError

SLOW_FLASH = ("--flash", "1GiB", "--flash-rate", "2MiB")
SIZE = 8 * MIB  # Flash takes one in 2 s, and memory holds four.
STEPS = range(1, 8)
PUT_TIMEOUT = 40.0


def longest_put(model: sluice.Writer, layout: sluice.Declaration) -> float:
    longest = 0.0
    for step in STEPS:
        began = time.monotonic()
        model.put(step, filled(SIZE), layout, timeout=PUT_TIMEOUT)
        longest = max(longest, time.monotonic() - began)
    return longest


def test_waiting_group_held_by_other(lab: Lab) -> None:
    """Puts do not wait for a group on a break, while another group waits for their step."""
    client = lab.up(*SLOW_FLASH).connect()
    layout = declaration(SIZE, consumers={"viz": 1, "archive": 1})
    model, viz = client.writer("sea"), client.reader("sea", "viz")
    model.put(0, filled(SIZE), layout)
    viz.next().release()
    client.reader("sea", "archive").next().release()

    def look() -> None:
        for step in STEPS:
            viz.open(step).release()

    with ThreadPoolExecutor() as pool:
        looking = pool.submit(look)
        longest = longest_put(model, layout)
        looking.result()
    expect(longest < 15, f"a put was held for {longest:.0f} s")


def test_kept_step_returns_lost(lab: Lab) -> None:
    """A kept step that a later one has freed comes back after a reboot whole, or not at all."""
    size = 4 * MIB
    cluster = lab.nodes(3, "--flash", "1GiB")
    cluster.start_all()
    client = cluster.connect()
    kept = declaration(size, consumers={}, keep_newest=True)
    mesh, sea = client.writer("mesh"), client.writer("sea")
    mesh.put(0, filled(size), kept)
    for step in range(16):
        sea.put(step, filled(size), declaration(size))
    wait_until(
        lambda: any(
            b.stream == "mesh" and b.flash_bytes > size * 3 // 2 for b in client.status().buffers
        ),
        "the kept step to reach flash",
    )
    client.rewind("other", 0)  # The nodes write the ledger to disk now, and not again at once.
    client.declare("mesh", 1, kept)
    cluster.power_off(0, 1, 2)
    for node in range(3):
        cluster.start(node)
    cluster.await_status(lambda status: status["quorum"])

    observer = cluster.connect().observer("mesh")
    if 0 in cluster.steps("mesh"):
        expect((observer.open(0)["a"][...] == filled(size)["a"]).all(), "it has other bytes")
        shown = [step for step in cluster.status()["buffers"] if step["stream"] == "mesh"]
        expect(shown[0]["state"] != "lost", shown)
    else:
        error = error_of(lambda: observer.open(0))
        expect(isinstance(error, AlreadyFreedError), error)
