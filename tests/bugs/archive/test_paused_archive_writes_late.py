"""Where locks do not span hosts, an archive that was paused in a write spoils no later rows."""

import os
import signal
from pathlib import Path

import numpy as np

import sluice
from lab import PATIENCE, SLUICE, Lab, expect, run, wait_until
from lab.archives import await_release, opened
from lab.models import put

# By group, the file in which its archive is paused.
CASES = {
    "chunk": "/a/",
    "log": "steps.jsonl",
    "record": "log/.draft",
    "metadata": ".zmetadata",
    "shape": "a/.zarray",
}


def values_in(folder: str) -> object:
    try:
        stores = [opened(folder, consolidated=each) for each in (True, False)]
        return [[store.step.values.tolist(), store.a.values[:, 0].tolist()] for store in stores]
    except (RuntimeError, ValueError) as error:
        return error


def prepare_hosts(lab: Lab) -> list[str]:
    """Gives the words that make a command ready to be paused."""
    for name in "shared", "host0", "host1":
        Path(name).mkdir()
    for host in "host0", "host1":
        lab.spawn(
            "bindfs",
            "-f",
            "-o",
            "attr_timeout=0,entry_timeout=0,negative_timeout=0",
            "shared",
            host,
        )
    wait_until(lambda: os.path.ismount("host0") and os.path.ismount("host1"), "the mounts")
    source = Path(__file__).with_name("pause_in_write.cpp")
    run("c++", "-shared", "-fPIC", source, "-o", "pause.so").must()
    return ["env", f"LD_PRELOAD={lab.folder}/pause.so"]


def test_paused_archive_writes_late(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    pausing = prepare_hosts(lab)

    def command(group: str, host: int) -> list[object]:
        return [SLUICE, "archive", "s", "--to", f"host{host}/in-{group}", "--group", group]

    old = [lab.spawn(*pausing, f"PAUSE_IN={CASES[group]}", *command(group, 0)) for group in CASES]
    writer, groups = client.writer("s"), dict.fromkeys(CASES, 1)
    for step in range(3):
        put(writer, step, consumers=groups)
        await_release(client)
    for each in old:
        Path(f"pause-{each.pid}").touch()
    put(writer, 3, consumers=groups)
    states = [Path(f"/proc/{each.pid}/stat") for each in old]
    wait_until(lambda: all(") T " in state.read_text() for state in states), "the pauses")

    put(writer, *range(4, 12), consumers=groups)
    writer.close()
    new = [lab.spawn(*command(group, 1), "--wait", PATIENCE) for group in CASES]
    assert [each.wait(2 * PATIENCE) for each in new] == [0] * len(new)
    for each in old:
        each.send_signal(signal.SIGCONT if trigger else signal.SIGKILL)
        assert each.wait(PATIENCE) != 0

    shown = {group: values_in(f"shared/in-{group}") for group in CASES}
    spoilt = {group: got for group, got in shown.items() if got != [[list(range(12))] * 2] * 2}
    spoilt |= {group: again.err for group in CASES if (again := run(*command(group, 1))).code}
    expect(not spoilt, spoilt)


def test_paused_part_writes_late(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    pausing = prepare_hosts(lab)

    def part(number: int, host: int) -> list[object]:
        return [SLUICE, "archive", "s", "--to", f"host{host}/out", "--part", f"{number}/2"]

    first = lab.spawn(*part(0, 1))
    old = lab.spawn(*pausing, "PAUSE_IN=/b/", *part(1, 0))
    arrays = [sluice.Array(name, "float64", 2**16) for name in "ab"]  # One for each part.
    layout, writer = sluice.Declaration(arrays, consumers={"archive": 1}), client.writer("s")
    for step in range(8):
        if step == 3:
            Path(f"pause-{old.pid}").touch()
        writer.put(step, dict.fromkeys("ab", np.full(2**16, float(step))), layout)
        if step == 3:
            wait_until(lambda: ") T " in Path(f"/proc/{old.pid}/stat").read_text(), "the pause")
            lab.spawn(*part(1, 1))
        await_release(client)
    writer.close()
    assert first.wait(PATIENCE) == 0
    old.send_signal(signal.SIGCONT if trigger else signal.SIGKILL)
    old.wait(PATIENCE)
    got = opened("shared/out").b.values[:, 0].tolist()
    expect(got == list(range(8)), f"the store has {got}")


def test_paused_archive_deletes_successors_chunk(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    pausing = prepare_hosts(lab)
    old = lab.spawn(*pausing, "PAUSE_AT=out/a/1.", SLUICE, "archive", "s", "--to", "host0/out")
    array = sluice.Array("a", "float64", 2**20)  # A chunk has four steps.

    def model(steps: range, plus: int) -> sluice.Writer:
        writer, layout = client.writer("s"), sluice.Declaration([array], consumers={"archive": 1})
        for step in steps:
            writer.put(step, {"a": np.full(2**20, float(step + plus))}, layout)
        return writer

    model(range(5), 0).detach()
    await_release(client)
    Path(f"pause-{old.pid}").touch()
    client.rewind("s", 4)
    wait_until(lambda: ") T " in Path(f"/proc/{old.pid}/stat").read_text(), "the pause")

    model(range(4, 6), 100).close()
    new = lab.spawn(SLUICE, "archive", "s", "--to", "host1/out", "--wait", PATIENCE)
    assert new.wait(2 * PATIENCE) == 0
    old.send_signal(signal.SIGCONT if trigger else signal.SIGKILL)
    assert old.wait(PATIENCE) != 0
    shown = values_in("shared/out")
    expect(shown == [[list(range(6)), [0, 1, 2, 3, 104, 105]]] * 2, shown)
