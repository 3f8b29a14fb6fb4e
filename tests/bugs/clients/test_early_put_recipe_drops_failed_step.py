"""A model that copies the recipe for early puts loses no step in an outage without being told."""

import re
import subprocess
from pathlib import Path

from lab import BUILD, ROOT, Lab, error_of, expect, run, wait_until

RECIPES = ROOT / "docs/early-puts.md"


def test_early_put_recipe_drops_failed_step(lab: Lab, trigger: bool) -> None:
    Path("recipe.inc").write_text(
        re.findall(r"^```fortran\n(.*?)^```", RECIPES.read_text(), re.M | re.S)[0]
    )
    sources = [BUILD / "fortran/sluice.f90", Path(__file__).with_name("recipe_model.f90")]
    run(
        "gfortran",
        "-I.",
        *sources,
        f"-L{BUILD}/lib",
        f"-Wl,-rpath,{BUILD}/lib",
        "-lsluice",
        "-o",
        "model",
    ).must()
    cluster = lab.up()
    model = lab.spawn("./model", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert model.stdin
    assert model.stdout

    model.stdin.write(b"\n")
    wait_until(
        lambda: [step["state"] for step in cluster.status()["buffers"]] == ["ready"], "step 0"
    )
    if trigger:
        cluster.kill()
    model.stdin.write(b"\n\n")
    for _ in range(
        3
    ):  # With the trigger, the last line comes once the put of step 1 has timed out.
        model.stdout.readline()
    cluster.up()
    code = model.wait(60)

    read: list[int] = []

    def analysis() -> None:
        for step in cluster.connect().reader("ocean", "analysis"):
            read.append(step.number)
            step.release()

    told = code != 0 or error_of(analysis) is not None
    expect(
        (trigger and told) or read == [0, 1, 2],
        f"the model exited with {code}, and its reader got {read} and no error",
    )
