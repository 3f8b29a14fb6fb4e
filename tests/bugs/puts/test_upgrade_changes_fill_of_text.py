"""A program in C that gives its text no fill value goes on with a stream of 0.6.0."""

from pathlib import Path

import pytest

from lab import Lab, expect, run
from lab.archives import archive
from lab.releases import program_of, release

SOURCE = Path(__file__).with_name("fixed_names.c")


@pytest.mark.parametrize("case", ["fixed", "unfinished", "repeated", "archived"])
def test_upgrade_changes_fill_of_text(lab: Lab, trigger: bool, case: str) -> None:
    old = release("0.6.0")
    include = [f"-I{old.parent}/include", f"-I{old}/include"]
    run(
        "cc", SOURCE, "-o", "old", *include, f"-L{old}/lib", f"-Wl,-rpath,{old}/lib", "-lsluice"
    ).must()
    model = lab.compile(SOURCE)
    cluster = lab.up("--nodes", 3, program=program_of("0.6.0"))
    kind = "fixed" if case == "fixed" else "plain", "none" if trigger else "fill"
    run("./old", 0, *kind, "seal").must()
    if case == "archived":
        archiver = lab.spawn(cluster.program, "archive", "s", "--to", "out", "--group", "g")
        cluster.await_status(lambda status: not status["buffers"])
        archiver.terminate()
        archiver.wait()
    if case in ("unfinished", "repeated"):
        run("./old", 1, *kind, "open" if case == "unfinished" else "seal").must()
    cluster.upgrade()
    done = run(model, 1, *kind, "seal")
    expect(done.code == 0, f"the same program is refused: {done.err}")
    if case == "archived":
        cluster.sluice("close", "s").must()
        done = archive(cluster, "--group", "g")
        expect(done.code == 0, f"the archive stops: {done.err}")
