"""Following what a refusal says."""

import re

from lab import expect


def run_to_continue(refusal: object) -> str:
    named = re.search(r"`sluice run --name '([^']+)' -- COMMAND`.*`sluice rewind ", str(refusal))
    expect(named, f"this says neither how to continue the run nor to rewind: {refusal}")
    assert named
    return named[1]
