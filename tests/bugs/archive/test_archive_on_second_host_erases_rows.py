"""An archive that has lost its file server for a while keeps one on another host out."""

import os
import signal
from pathlib import Path

from lab import PATIENCE, Lab, eventually, expect, wait_until
from lab.archives import await_release, start_archive, steps_in
from lab.models import put


def test_archive_on_second_host_erases_rows(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    for name in "shared", "host0", "host1":
        (lab.folder / name).mkdir()
    uncached = "attr_timeout=0,entry_timeout=0,negative_timeout=0"
    links = [lab.spawn("bindfs", "-f", "-o", uncached, "shared", f"host{n}") for n in range(2)]
    wait_until(lambda: os.path.ismount("host0") and os.path.ismount("host1"), "the mounts")
    writer = client.writer("s")
    old = start_archive(lab, to="host0/out")
    put(writer, *range(4))
    await_release(client)

    links[0].send_signal(signal.SIGSTOP)
    put(writer, 4)
    waits = Path(f"/proc/{old.pid}/task")
    eventually(lambda: any("request_wait" in f.read_text() for f in waits.glob("*/wchan")), 3)
    put(writer, 5, 6, 7)
    if trigger:
        new = start_archive(lab, "--wait", 5, to="host1/out")
        assert eventually(lambda: new.poll() is not None or not client.observer("s").steps())
        new.kill()
    links[0].send_signal(signal.SIGCONT)

    put(writer, 8, 9)
    writer.close()
    code = old.wait(PATIENCE)
    kept = steps_in("shared/out")
    lost = sorted(set(range(10)) - set(kept) - set(client.observer("s").steps()))
    expect(not lost, f"steps {lost} were archived and freed, but the store has {kept}; exit {code}")
