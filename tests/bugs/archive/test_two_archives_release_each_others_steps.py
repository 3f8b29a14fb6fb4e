"""Two archives of one stream that both have the default group free each other's steps, and both
exit with 0.

Trigger: the manual's first example with `--group daily` forgotten, and the hourly archive being the
slower one (here it is paused for a while). Nothing warns: the slower store silently lacks steps,
and only their mean is left. The same happens if the second archive is run while the first is down,
and a rewind that one has confirmed is never told to the other.
Cause: src/archive/series/feed.cpp (Join) takes the group whoever else is using it. Then follow.cpp
(SaysStepIsGone) and `CheckLive` in live_step.cpp treat a step that somebody else has released as if
it had been rewound or aborted, and go on without a word.
"""

import signal

from lab import PATIENCE, Lab, eventually, expect, open_bug
from lab.archives import await_release, start_archive, steps_in
from lab.models import put


@open_bug("two_archives_release_each_others_steps", "two_archives_of_one_group_split_steps")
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
