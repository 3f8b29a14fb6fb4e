"""Following the manual's steps for a restore makes consumers discard a step's result and never get
it again, though the folder has it.

Trigger: steps 0 to 3 are backed up. Two nodes of five reboot, so step 1 is lost; a consumer has
read step 2 out of turn, as workers do; and the model has put step 4. `import --restore` names step
4, so the operator exports, as told. Now `--restore` says that "the folder lacks its step 2", whose
files are there, sound, and were accepted before that export. So the operator rewinds by hand, as
told. The import then exits with 0, having put 1, 3 and 4. The consumer discards its results from
step 1 on, and ends cleanly without step 2. A periodic backup does the same as that export.
Cause: `Update` in src/archive/stream_record.cpp drops a freed step from the index though its files
stay, and both `Discarded` in src/archive/restore.cpp and the import go only by the index. Nor does
the import see a gap in a number that the rewind has freed for use.
"""

from lab import MIB, Lab, expect, noise, open_bug


@open_bug("restore_recipe_drops_saved_step")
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

    cluster.reboot(*cluster.two_holders())
    cluster.await_status(lambda now: now["buffers"] and now["buffers"][0]["state"] == "lost")
    restored = cluster.sluice("import", "--from", "saved", "--restore")
    if "has been freed" in restored.err:
        cluster.sluice("rewind", "s", 1).must()
        restored = cluster.sluice("import", "--from", "saved", "--restore")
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
