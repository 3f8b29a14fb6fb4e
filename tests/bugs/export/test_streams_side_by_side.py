"""An import of several streams that do not fit at once, to a consumer that is running."""

from moves import END, read_on, save

from lab import MIB, PATIENCE, SLUICE, Lab, declaration, error_of, expect, filled, noise


def test_import_stalls_at_larger_step(lab: Lab) -> None:
    """Streams may be read in any order if the cluster holds the largest step of each."""
    sizes = {"a": [MIB] * 24 + [24 * MIB], "b": [4 * MIB] * 24}
    first = lab.up("--nodes", 4, "--memory", "256MiB")
    client = first.connect()
    for stream, steps in sizes.items():
        with client.writer(stream) as writer:
            for step, size in enumerate(steps):
                writer.put(step, filled(size, step), declaration(size))
    save(first).must()
    first.sluice("down", "--dir", first.folder, "--discard").must()

    client = lab.up("--nodes", 4, name="second").connect()
    importer = lab.spawn(SLUICE, "import", "--from", "saved")

    def read_in_turn() -> None:
        for stream, steps in sizes.items():
            reader = client.reader(stream, "g", timeout=60)
            for step in range(len(steps)):
                reader.open(step).release()

    expect(error_of(read_in_turn) is None and importer.wait() == 0, "the import stalled")


def test_finished_stream_imported_last(lab: Lab) -> None:
    """A consumer reads streams in turn, and had got to the end of the first before the move."""
    first = lab.up("--memory", "256MiB")
    first.put(0, b"x", stream="a")
    first.release(0, "a").must()
    for stream in "bc":  # The next cluster does not hold a step of each at once.
        for step in range(4):
            first.put(step, noise(22 * MIB, step), stream=stream)
    for stream in "abc":
        first.sluice("close", stream).must()
    save(first).must()
    second = lab.up(name="second")
    importer = lab.spawn(SLUICE, "import", "--from", "saved", "--wait", PATIENCE)
    for stream in "abc":
        expect(read_on(second, stream)[-1] == f"exit {END}", f"stream {stream} did not end")
    expect(importer.wait() == 0, "the import stalled")
