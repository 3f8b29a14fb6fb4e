"""After `sluice forget`, a repeated import delivers no released step again."""

from lab import Lab, expect


def test_import_after_forget_repeats_released_steps(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    first.put(0, b"once")
    first.sluice("close", "s").must()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="second")
    second.sluice("import", "--from", "saved").must()
    assert second.gives(0, b"once")
    second.release(0).must()
    client = second.connect()
    for member in range(600):  # So that the stream goes dormant.
        client.close_stream(f"member-{member}")
    second.await_status(lambda now: all(each["name"] != "s" for each in now["streams"]))
    if trigger:
        second.sluice("forget").must()

    again = second.sluice("import", "--from", "saved")
    expect(not second.steps(), f"a released step is due again after {again}")
