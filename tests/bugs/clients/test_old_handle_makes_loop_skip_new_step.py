"""A loop begins with the steps that `next` gave and that are neither released nor kept."""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_old_handle_makes_loop_skip_new_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()

    def run_model() -> None:
        with cluster.connect().writer("s") as model:
            model.put(0, filled(1), declaration(1))

    run_model()
    reader = cluster.connect().reader("s", "g")
    old = reader.next().keep()
    cluster.sluice("rewind", "s", 0).must()
    assert isinstance(error_of(reader.next), sluice.errors.RewoundError)
    run_model()
    assert reader.next().attempt == 1
    if trigger:
        old.release()

    attempts = [step.keep().attempt for step in reader]
    expect(attempts == [1], f"the loop ended, and the cluster has the steps {cluster.steps()}")
