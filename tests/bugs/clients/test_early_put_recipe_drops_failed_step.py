"""A Fortran model that copies the recipe for computing while a step travels loses a step in an
outage, and nobody is told.

Trigger: the three lines of docs/recipes.md as written, and a cluster that is away for over a
minute. The model exits with 0, and its reader gets steps 0 and 2 and a clean end. A check after the
three lines does not help, as the second overwrites `status`.
Cause: docs/recipes.md and the time loop of docs/early-puts.md never look at what `wait` gives, or
call `retry`. Starting the request again drops the failed put's buffer, and the `wait` has disarmed
the guard that would have failed `close`.
"""

import re
import subprocess
from pathlib import Path

from lab import BUILD, ROOT, Lab, error_of, expect, open_bug, run, wait_until

RECIPES = ROOT / "docs/recipes.md"


@open_bug("early_put_recipe_drops_failed_step")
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
