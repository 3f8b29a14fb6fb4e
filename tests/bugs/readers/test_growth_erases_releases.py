"""A rank that runs on keeps its releases when its group grows, however it reads."""

import os

import pytest

from lab import Lab, declaration, eventually, expect, filled, release

LOOP = """
    reader, seen = client.reader("s", "g", 0, timeout=20), []
    while True:
        try:
            step = reader.next()
        except sluice.errors.RewoundError as news:
            seen = [number for number in seen if number < news.step]
            continue
        except sluice.errors.EndOfStreamError:
            break
        seen.append(step.number)
        step.release()
        if seen == [0]:
            print(); input()
    print(seen)
"""
BY_NUMBER = """
    reader = client.reader("s", "g", 0, timeout=20)
    reader.open(0).release()
    print(); input()
    reader.open(1).release()
    print([0, 1])
"""
SCRIPT = """
    import subprocess
    seen = []
    def command(*words):
        return subprocess.run([SLUICE, *words, "--group=g", "--consumer=0"], stdout=subprocess.PIPE)
    while (found := command("next", "s")).returncode == 0:
        seen.append(int(found.stdout))
        assert command("release", "s", str(seen[-1])).returncode == 0
        if seen == [0]:
            print(); input()
    print(seen)
"""


@pytest.mark.parametrize("how", ["by_number", "rewound", "script", "old"])
def test_growth_erases_releases(lab: Lab, trigger: bool, how: str) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    model = client.writer("s")
    model.put(0, filled(8), declaration(8, consumers={"g": 2}))
    place = []
    if how == "old":
        place = ["env", f"PYTHONPATH={release('0.4.0')}/python:{os.environ['PYTHONPATH']}"]
    ahead = lab.rank({"by_number": BY_NUMBER, "script": SCRIPT}.get(how, LOOP), *place)
    if how == "rewound":
        client.rewind("s", 1)
        model = client.writer("s")
    ranks = 3 if trigger else 2
    model.put(1, filled(8), declaration(8, consumers={"g": ranks}))
    model.close()
    for rank in range(1, ranks):
        for step in client.reader("s", "g", rank):
            step.release()
    seen = ahead.communicate(b"\n", timeout=60)[0].decode().strip()
    expect(seen == "[0, 1]", f"rank 0 was given the steps {seen}")
    expect(
        eventually(lambda: not cluster.status()["buffers"], 5),
        "every rank has released step 0, and it is not freed",
    )
