"""A model that crashes and is started again cannot put its next step while another job's reader is
down, but only if its last step packed well.

Trigger: no flash, or full flash. A model dies and leaves one unread step, which is packed to a
quarter, as it would be over a network. Another stream's backlog grows meanwhile. The model returns
and its reader releases that step, but its room is gone. The control differs only in that the step
is not packed.
Cause: src/core/windows/window.cpp (`HasEnded`) ends the window, trusting the steps that are left to
"pass their room on when released". A packed step passes on only its packed size, while the next one
is admitted at its raw size.
"""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of

SIZE, OTHER = 60 * MIB, 4 * MIB


def test_crashed_packed_stream_loses_window(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 8)
    program = f"""
        writer, values = client.writer("ice"), filled({SIZE})["a"] & 3
        writer.put(0, {{"a": values}}, declaration({SIZE}, fill_timeout=2))
        input("put\\n")
    """
    lab.rank(program, "env", f"SLUICE_PACKING={'on' if trigger else 'off'}").kill()
    cluster.await_status(lambda now: any(stream["lost_producers"] for stream in now["streams"]))

    client = cluster.connect()
    ocean = client.writer("ocean")
    for step in count():
        if refusal_of(partial(ocean.put, step, filled(OTHER), declaration(OTHER), timeout=2)):
            break

    ice = client.writer("ice")
    client.reader("ice", "g").next().release()
    error = error_of(partial(ice.put, 1, filled(SIZE), declaration(SIZE), timeout=20))
    expect(error is None, f"the other stream's backlog has the room: {error!r}")
