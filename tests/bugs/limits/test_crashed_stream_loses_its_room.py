"""A stream keeps the room for one step for at least 30 s after its model has crashed.

Its one unread step has gone to flash, which is then full, and another stream asks for all memory.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled

LARGE, SMALL = 60 * MIB, 4 * MIB


def test_crashed_stream_loses_its_room(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, "--memory", "128MiB", "--flash", "40MiB")
    cluster.start_all()
    client = cluster.connect()
    model = lab.rank(f"""
        writer = client.writer("c")
        writer.put(0, filled({LARGE}), declaration({LARGE}, fill_timeout=2))
        print()
        input()
    """)
    if trigger:
        model.kill()
        model.wait()
        cluster.await_status(lambda now: now["streams"][0]["lost_count"])
    other, layout = client.writer("other"), declaration(SMALL, open_steps=12)
    step = 0
    while not error_of(lambda: other.put(step, filled(SMALL, step), layout, timeout=6)):  # noqa: B023
        step += 1
    client.abort("other", step)
    restarted = client.writer("c")
    error = error_of(lambda: restarted.put(1, filled(LARGE), declaration(LARGE), timeout=15))
    expect(error is None, error)
