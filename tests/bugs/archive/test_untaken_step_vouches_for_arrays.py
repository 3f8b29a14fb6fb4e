"""No step is freed if `--arrays` and `--every` never match the same one."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, steps_in


def test_untaken_step_vouches_for_arrays(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        for step in range(12):
            names = ["a", "daily"] if step % 4 == 3 else ["a"]
            layout = sluice.Declaration(
                [sluice.Array(name, "float64", 4) for name in names], consumers={"archive": 1}
            )
            writer.put(step, {name: np.ones(4) for name in names}, layout)
    code = archive(cluster, "--arrays", "daily", *(["--every", 4] if trigger else [])).code
    left = {*cluster.steps(), *(steps_in() if code == 0 else [])}
    expect({3, 7, 11} <= left, f"it exits with {code}, and only steps {sorted(left)} are anywhere")
