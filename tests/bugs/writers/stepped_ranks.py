"""Ranks of a model of two, each a process that puts the steps that it is told to."""

import subprocess

from lab import Lab

RANK = """
    writer, halves = client.writer("s", {rank}), declaration(2, participants=2)
    print()
    for step in sys.stdin:
        try:
            writer.put(int(step), filled(1), halves, start=({rank},), timeout=15)
            print("ok")
        except sluice.SluiceError as error:
            print(repr(error))
"""


def start(lab: Lab, rank: int, **variables: object) -> subprocess.Popen[bytes]:
    settings = [f"{name}={value}" for name, value in variables.items()]
    return lab.rank(RANK.format(rank=rank), "env", *settings)


def put(rank: subprocess.Popen[bytes], step: int) -> str:
    assert rank.stdin
    assert rank.stdout
    rank.stdin.write(b"%d\n" % step)
    rank.stdin.flush()
    return rank.stdout.readline().decode().strip()
