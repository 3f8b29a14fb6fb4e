"""`sluice put` of a file that takes most of the cluster's memory."""

from lab import MIB, Lab, expect, noise


def test_file_put_needs_room_twice(lab: Lab) -> None:
    """A file that fits an empty cluster can be put, as the same bytes can through a pipe."""
    cluster = lab.up("--nodes", 10)
    data = noise(170 * MIB)  # The cluster holds about 275 MiB, with parity.
    cluster.put(0, data, stream="piped")
    cluster.release(0, stream="piped").must()
    cluster.await_status(lambda status: not status["buffers"])

    file = lab.folder / "field"
    file.write_bytes(data)
    size = ["--bytes", len(data), "--participants", 1, "--consumers", 1]
    cluster.sluice("declare", "s", 0, *size).must()
    put = cluster.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "--wait", 15, file)
    expect(put.code == 0, put)
    assert cluster.gives(0, data)
