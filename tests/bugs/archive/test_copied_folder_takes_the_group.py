"""A copy of an archive's folder does not take the original's steps, though a moved one goes on."""

import shutil

from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


def test_copied_folder_takes_the_group(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    for step in range(2):
        with cluster.connect().writer("s") as model:
            put(model, step)
        if step == 0:
            archive(cluster).must()
    if trigger:
        shutil.copytree("out", "copy")
        archive(cluster, to="copy")
    shutil.move("out", "moved")
    archive(cluster, to="moved")
    expect(steps_in("moved") == [0, 1], f"the original has only steps {steps_in('moved')}")
