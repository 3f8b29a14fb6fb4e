"""A second archive of one group is refused, and frees none of the first one's steps."""

import signal

from lab import PATIENCE, Lab, eventually, expect
from lab.archives import await_release, start_archive, steps_in
from lab.models import put


def test_two_archives_release_each_others_steps(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    writer = client.writer("s")
    hours = start_archive(lab, to="hours")
    put(writer, *range(4))
    await_release(client)

    hours.send_signal(signal.SIGSTOP)
    days = start_archive(lab, "--mean", 4, *([] if trigger else ["--group", "daily"]), to="days")
    put(writer, *range(4, 12))
    eventually(lambda: days.poll() is not None or 8 in steps_in("days"), 30)
    eventually(lambda: not client.observer("s").steps(), 2)
    hours.send_signal(signal.SIGCONT)

    put(writer, *range(12, 16))
    writer.close()
    codes = hours.wait(PATIENCE), days.wait(PATIENCE)
    held = client.observer("s").steps()
    lost = sorted(set(range(16)) - set(steps_in("hours")) - set(held))
    expect(not lost, f"steps {lost} are freed and not in the hourly store; exit codes {codes}")
