"""Examples from the manual."""

import re

from lab.commands import ROOT


def example(page: str, words: str) -> str:
    """The first shell example on that page of the manual that has these words."""
    blocks: list[str] = re.findall(r"```sh\n(.*?)```", (ROOT / "docs" / page).read_text(), re.S)
    return next(block for block in blocks if words in block)
