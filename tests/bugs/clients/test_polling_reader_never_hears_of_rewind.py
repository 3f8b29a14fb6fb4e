"""A reader that computes between `StartNext` and `Wait` hears of a rewind, and goes on.

Promise: a reader from before a rewind gets `rewound` from `Next`, and after `not_yet` "a further
try may succeed" (docs/model.md). Release 0.4.0 keeps it.
"""

import subprocess
from pathlib import Path

from lab import PATIENCE, Lab, declaration, expect, filled

ROUNDS = 10


def test_polling_reader_never_hears_of_rewind(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    program = lab.compile(Path(__file__).with_name("polling_reader.cpp"))
    with client.writer("s") as model:
        model.put(0, filled(8), declaration(8))
    reader = lab.spawn(program, ROUNDS, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert reader.stdout
    assert reader.stdout.readline() == b"read\n"

    if trigger:
        client.rewind("s", 1)
    with client.writer("s") as model:
        model.put(1, filled(8), declaration(8))
    said = reader.communicate(b"\n", PATIENCE)[0].decode().splitlines()
    assert reader.returncode == 0
    expect("got 1" in said, f"step 1 is ready, and {len(said)} calls gave {set(said)}")
