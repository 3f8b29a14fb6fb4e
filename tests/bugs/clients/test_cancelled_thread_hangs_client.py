"""`pthread_cancel` of a thread that waits in a call hangs that thread for ever, past the call's
timeout.

Trigger: a C or C++ model ends its steering or monitoring thread in the usual POSIX way, while that
waits for a step. No page says that calls may not be cancelled. `pthread_join` never returns. The
loop stays taken, so no other call of the client can run, and the keeper goes on renewing the hung
model's lease.
Cause: `Drive` in src/client/driver.cpp. The caller's thread runs the loop, whose `epoll_wait` is a
cancellation point. The unwinding leaves `driving_` set, and `~Call` then waits in `Driver::Cancel`
for its own turn to end.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run


@open_bug("cancelled_thread_hangs_client")
def test_cancelled_thread_hangs_client(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    model = lab.compile(Path(__file__).with_name("cancelled_thread.c"))
    ended = run(model, "cancel" if trigger else "wait")  # Its own alarm ends a hang.
    expect(ended.code == 0 and cluster.steps() == [0], f"the model ended so: {ended}")
