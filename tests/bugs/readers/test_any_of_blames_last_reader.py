"""After an error, `AnyOf.reader` says whose it is (docs/workers.md)."""

from lab import Lab, error_of, expect


def test_any_of_blames_last_reader(lab: Lab, trigger: bool) -> None:
    """One reader fails before the call is made, as it does if it cannot repeat a release."""
    cluster = lab.up("--nodes", 3)
    cluster.put(0, b"x", stream="a")
    client = cluster.connect()
    sound, failing = client.reader("a", "consumers"), client.reader("b", "consumers")
    both = client.any_of([sound, failing])
    both.next().release()
    assert both.reader is sound
    if trigger:
        failing.close()
        assert error_of(both.next)
        expect(both.reader is failing, "the error is blamed on the reader of the last step")
