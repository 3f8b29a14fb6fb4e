"""The manual's pages by task: their examples run, and print the lines that the page shows."""

import re
import sys
from pathlib import Path

import pytest
from harness import run

from support import ROOT

CLEAN_UP = "trap 'for folder in */; do sluice down --dir $folder --discard; done' EXIT\n"


@pytest.mark.parametrize("page", ["sizing", "restarting", "stalls", "upgrading", "export"])
def test_a_pages_examples_print_what_it_shows(page: str) -> None:
    text = Path(ROOT, "docs", f"{page}.md").read_text()
    blocks = re.findall(r"^```(\w+)\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    assert blocks
    for (language, program), (_, shown) in zip(blocks[::2], blocks[1::2], strict=True):
        command = {
            "sh": ["sh", "-ec", CLEAN_UP + program],
            "python": [sys.executable, "-c", program],
        }
        printed = run(*command[language]).splitlines()
        assert [line for line in printed if line in shown.splitlines()] == shown.splitlines()
