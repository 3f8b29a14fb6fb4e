"""A restore puts back a saved step that was released out of turn, also after another export."""

from lab import MIB, Lab, expect, noise


def test_restore_recipe_drops_saved_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5)
    for step in range(4):
        cluster.put(step, noise(MIB, step))
    cluster.sluice("export", "--to", "saved").must()
    cluster.put(4, noise(MIB, 4))
    results = {0, 2}
    if not trigger:
        cluster.sluice("export", "--to", "saved").must()
    for step in results:
        assert cluster.gives(step, noise(MIB, step))
        cluster.release(step).must()
    if trigger:  # The same export, after the releases.
        cluster.sluice("export", "--to", "saved").must()

    cluster.lose_every_step()
    restored = cluster.sluice("import", "--from", "saved", "--restore").must()
    cluster.sluice("close", "s", "--attempt", cluster.status()["streams"][0]["attempt"]).must()

    while (answer := cluster.sluice("next", "s", "--consumer", 0, "--wait", 10)).code in (0, 5):
        step = int(answer.text)
        if answer.code == 5:
            results = {kept for kept in results if kept < step}
            cluster.sluice("confirm", "s", "--consumer", 0).must()
        else:
            assert cluster.gives(step, noise(MIB, step))
            results.add(step)
            cluster.release(step).must()
    assert (lab.folder / "saved/s/2/.sluice.json").exists()
    expect(
        results == set(range(5)),
        f"the import exited with {restored.code}, `next` with {answer.code}, and the "
        f"consumer has {results}",
    )
