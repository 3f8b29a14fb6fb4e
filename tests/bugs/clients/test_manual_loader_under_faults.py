"""The manual's PyTorch loader goes on after a pause, and leaves no steps with a traceback."""

import os
import signal
import subprocess
import sys
from typing import Any

import numpy as np
import pytest
import torch

import sluice
from lab import PATIENCE, ROOT, Cluster, Lab, error_of, expect, wait_until

LOADER = (ROOT / "docs/workers.md").read_text().split("```py\n")[1].split("```")[0]

# It stops itself in its first batch, and prints the steps of the later ones.
TRAINER = f"""
import signal, sluice, torch
{LOADER}
for count, batch in enumerate(loader):
    if count == 0:
        signal.raise_signal(signal.SIGSTOP)
    else:
        print(*(int(sample[0]) for sample in batch))
"""


def run_model(cluster: Cluster, lengths: list[int]) -> None:
    with cluster.connect().writer("lagoon") as model:
        for number, length in enumerate(lengths):
            layout = sluice.Declaration([sluice.Array("sst", "float32", length)])
            model.put(number, {"sst": np.full(length, number, "float32")}, layout)


def test_manual_loader_dies_after_pause(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    run_model(cluster, [1] * 12)
    trainer = lab.spawn(sys.executable, "-c", TRAINER, stdout=subprocess.PIPE)
    assert os.WIFSTOPPED(os.waitpid(trainer.pid, os.WUNTRACED)[1])
    other = cluster.connect().worker("lagoon", "training", timeout=PATIENCE)
    taken: dict[int, sluice.Step] = {}

    def has_taken_all() -> bool:
        taken.update((step.number, step.keep()) for step in other)
        return len(taken) == 12

    if trigger:
        wait_until(has_taken_all, "the trainer's lease to lapse")
    for number in range(8, len(taken)):
        taken.pop(number).unpin()
    trainer.send_signal(signal.SIGCONT)
    wait_until(lambda: trainer.poll() is not None or 11 not in cluster.steps("lagoon"), "its end")
    for step in taken.values():
        step.release()

    later = sorted(map(int, trainer.communicate(timeout=PATIENCE)[0].split()))
    expect(trainer.returncode == 0, "the trainer died")
    assert (later, cluster.steps("lagoon")) == (list(range(8, 12)), [])


def test_manual_loader_leaves_steps_with_traceback(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    run_model(cluster, [1, 1, 2])
    recipe: dict[str, Any] = {"torch": torch, "sluice": sluice}
    exec(LOADER, recipe)
    with pytest.raises(ValueError, match="same shape") as last_error:  # A notebook keeps it too.
        list(recipe["loader"])
    if not trigger:
        del last_error

    def release_all() -> None:
        for step in cluster.connect().worker("lagoon", "training", timeout=PATIENCE):
            step.release()

    expect(error_of(release_all) is None, "the next worker stands by for the failed loop's steps")
    assert cluster.steps("lagoon") == []
