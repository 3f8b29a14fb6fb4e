"""Consumers hear of a step that a restore could not bring, also after a second restore."""

from lab import MIB, Lab, expect, noise


def test_second_restore_hides_gap_of_first(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5)
    for step in range(4):
        cluster.put(step, noise(MIB, step))
    cluster.sluice("close", "s").must()
    assert cluster.gives(2, noise(MIB, 2))
    cluster.release(2).must()
    cluster.sluice("export", "--to", "saved").must()

    codes = []
    for _ in range(2 if trigger else 1):
        cluster.await_protected()
        cluster.lose_every_step()
        restored = cluster.sluice("import", "--from", "saved", "--restore", "--skip-gaps")
        assert "Rewound" in restored.text, restored
        codes.append(restored.code)

    results, told = {2}, False
    while (answer := cluster.sluice("next", "s", "--consumer", 0, "--wait", 10)).code in (0, 5, 6):
        if answer.code == 0:
            results.add(int(answer.text))
            cluster.release(int(answer.text)).must()
            continue
        if answer.code == 5:
            results = {kept for kept in results if kept < int(answer.text)}
        told |= answer.code == 6
        cluster.sluice("confirm", "s", "--consumer", 0).must()
    assert results == {0, 1, 3}
    expect(told, f"the restores exited with {codes}, and the consumer ended with {answer}")
