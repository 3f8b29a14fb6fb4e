"""An import of several streams that do not fit at once, to a consumer that is running."""

from moves import save

from lab import MIB, SLUICE, Lab, declaration, error_of, expect, filled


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
