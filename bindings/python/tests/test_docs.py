"""The Python examples of each page of the manual run, in order, as one program."""

import sys
from pathlib import Path

import pytest

from support import manual_blocks, run_program


@pytest.mark.parametrize(
    "page",
    [
        "handoff.md",
        "python.md",
        "attributes.md",
        "observers.md",
        "subscriptions.md",
        "thin-reads.md",
        "early-puts.md",
        "many-calls.md",
        "workers.md",
    ],
)
def test_the_examples_print_what_the_manual_shows(cluster: Path, page: str) -> None:
    program = "".join(manual_blocks("python", page))
    assert run_program(Path(sys.executable), program, cluster) == "".join(
        manual_blocks("text", page)
    )
