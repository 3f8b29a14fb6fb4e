"""After an import, a script is still told that a program has taken its steps."""

from lab import Lab, expect


def test_import_unfences_displaced_script(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    for step in range(3):
        cluster.put(step, b"some")
    assert cluster.sluice("next", "s", "--consumer", 0).must().text == "0\n"
    cluster.get(0).must()
    cluster.release(0).must()
    cluster.connect().reader("s", "consumers").next().release()
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="second")
        cluster.sluice("import", "--from", "saved").must()

    found = cluster.sluice("next", "s", "--consumer", 0)
    expect(found.code == 1 and "the script lacks those" in found.err, found)

    cluster.sluice("confirm", "s", "--consumer", 0).must()
    if trigger:
        cluster.sluice("import", "--from", "saved").must()
    expect(cluster.sluice("next", "s", "--consumer", 0).text == "2\n", "it is told again")


def test_import_fences_no_early_reader(lab: Lab) -> None:
    first, second = (lab.up("--nodes", 3, name=name) for name in "ab")
    for step in range(2):
        first.put(step, b"some")
    first.connect().reader("s", "consumers").next().release()
    first.sluice("export", "--to", "saved").must()
    early = second.connect().reader("s", "consumers")
    second.sluice("import", "--from", "saved").must()
    expect(early.next().number == 1, "it gets another step")
