"""An import that fails with `conflict`, and puts nothing, tells another run of no loss."""

from lab import KIB, MIB, Lab, LocalCluster, error_of, expect, noise


def run_beside_import(lab: Lab, trigger: bool) -> LocalCluster:
    """Trigger: the operator imports an earlier, longer run's folder by mistake."""
    earlier = lab.up("--nodes", 3, name="earlier")
    for number in range(6):
        earlier.put(number, noise(KIB, number))
    earlier.sluice("export", "--to", "saved").must()

    cluster = lab.up("--nodes", 3)
    cluster.put(0, noise(KIB, 100))
    if trigger:
        assert cluster.sluice("import", "--from", "saved").code == 1
    assert cluster.steps() == [0]
    for number in (1, 2):
        cluster.put(number, noise(KIB, 100 + number))
    cluster.sluice("close", "s").must()
    return cluster


def test_failed_import_fails_later_exports(lab: Lab, trigger: bool) -> None:
    exported = run_beside_import(lab, trigger).sluice("export", "--to", "new")
    expect(exported.code == 0, exported)


def test_failed_import_invents_loss(lab: Lab, trigger: bool) -> None:
    cluster = run_beside_import(lab, trigger)
    read = []

    def analyse() -> None:
        for step in cluster.connect().reader("s", "consumers"):
            read.append(step.number)
            step.release()

    exported = cluster.sluice("export", "--to", "new")
    error = error_of(analyse)
    expect(error is None and exported.code != 6, f"{error!r} after steps {read}, and {exported}")
    assert read == [0, 1, 2]


def test_import_that_meets_a_writers_step_tells_of_the_rest(lab: Lab) -> None:
    """It has brought a step, so the stream is the folder's."""
    earlier = lab.up("--nodes", 3, name="earlier")
    for number in range(3):
        earlier.put(number, noise(KIB, number))
    earlier.sluice("export", "--to", "saved").must()

    cluster = lab.up("--nodes", 3)
    cluster.put(1, noise(KIB, 101))
    assert (cluster.sluice("import", "--from", "saved").code, cluster.steps()) == (1, [0, 1])
    cluster.put(3, noise(KIB, 103))
    told = cluster.sluice("next", "s", "--consumer", 0)
    expect((told.code, told.text.strip()) == (6, "2"), told)


def test_import_that_is_cut_short_in_a_used_stream_fails_later_exports(lab: Lab) -> None:
    """Its first step is there already, so only that step's acceptance shows the folder to fit."""
    cluster = lab.up("--nodes", 3, "--memory", "256MiB", name="first")
    cluster.put(0, noise(KIB))
    cluster.sluice("export", "--to", "early").must()
    second = lab.up("--nodes", 3, "--memory", "64MiB", name="second")
    second.sluice("import", "--from", "early").must()
    for number in range(1, 9):
        cluster.put(number, noise(12 * MIB, number))
    cluster.sluice("export", "--to", "saved").must()
    assert second.sluice("import", "--from", "saved", "--wait", 5).code == 75

    exported = second.sluice("export", "--to", "new")
    expect(exported.code == 1 and "yet to bring" in exported.err, exported)
