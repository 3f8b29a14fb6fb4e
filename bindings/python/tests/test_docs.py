"""The examples of docs/python.md run, in order, as one program."""

import sys
from pathlib import Path

from support import manual_blocks, run_program


def test_the_examples_print_what_the_manual_shows(cluster: Path) -> None:
    program = "".join(manual_blocks("python"))
    assert run_program(Path(sys.executable), program, cluster) == "".join(manual_blocks("text"))
