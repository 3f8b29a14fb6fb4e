"""A group that subscribes with a new size before the import hears its news, and reads on."""

import sluice
from lab import Lab, declaration, error_of, expect, filled

LAYOUT = declaration(8, consumers={})


def test_import_locks_out_resized_subscriber(lab: Lab, trigger: bool) -> None:
    first, second = (lab.up("--nodes", 3, name=name) for name in "ab")
    client = first.connect()
    client.subscribe("s", "maps", ranks=2)
    client.writer("s").put(0, filled(8, 1), LAYOUT)
    for rank in range(2):
        client.reader("s", "maps", rank, ranks=2).next().release()
    client.rewind("s", 0)
    with client.writer("s") as writer:
        writer.put(0, filled(8, 2), LAYOUT)
    first.sluice("export", "--to", "saved").must()

    client = second.connect()
    if trigger:
        client.subscribe("s", "maps", ranks=1)
    second.sluice("import", "--from", "saved").must()
    client.subscribe("s", "maps", ranks=1)
    reader = client.reader("s", "maps", 0, ranks=1, timeout=20)
    told = error_of(reader.next)
    expect(isinstance(told, sluice.errors.RewoundError), told)
    assert reader.next()["a"][0] == 2
