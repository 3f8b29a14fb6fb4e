"""`sluice put -` asks for a retry only if that would put the same bytes."""

import subprocess

import numpy as np

from lab import MIB, PATIENCE, SLUICE, Lab, expect, run

SCRIPT = """
wait=$1
retry() {
  until "$@" --wait $wait; do
    [ $? = 75 ] || return 1; sluice release s 0 --consumer 0; wait=30
  done
}
cat data | retry sluice put s 1 --participant 0 --offset 0 -
"""


def test_retried_pipe_seals_other_bytes(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--memory", "256MiB")
    data = np.random.default_rng(1).bytes(24 * MIB)
    (lab.folder / "data").write_bytes(data)
    cluster.put(0, b"first")
    ranks = ("--participants", 1, "--consumers", 1)
    cluster.sluice("declare", "s", 1, "--bytes", len(data), *ranks, "--queue-limit", 1).must()
    if not trigger:  # Otherwise the consumer catches up between the two tries.
        cluster.release(0).must()

    run("bash", "-c", SCRIPT, "-", 1 if trigger else 30).must()
    got = cluster.sluice("get", "s", 1, "--consumer", 0, "--length", MIB, "-o", "-", quiet=True)
    expect(
        got.out == data[:MIB],
        f"a get of offset 0 gives the bytes of offset {data.find(got.out)}",
    )
    expect(cluster.gives(1, data), "the put succeeded, but the step cannot be read")


def test_a_put_that_has_read_its_pipe_asks_for_no_retry(lab: Lab) -> None:
    cluster = lab.up()
    cluster.sluice(
        "declare", "s", 0, "--bytes", 4 * MIB, "--participants", 1, "--consumers", 1
    ).must()
    words = ["put", "s", 0, "--participant", 0, "--offset", 0, "--wait", 10, "-"]
    put = lab.spawn(SLUICE, *words, stdin=subprocess.PIPE)
    assert put.stdin
    put.stdin.write(bytes(4 * MIB))
    cluster.kill()
    put.stdin.close()
    assert put.wait(PATIENCE) == 1


def test_a_put_that_asks_for_a_retry_gives_its_file_back(lab: Lab) -> None:
    lab.up()
    (lab.folder / "data").write_text("header\nvalues")
    put = "sluice put s 0 --participant 0 --offset 0 --wait 1 -"
    assert run("bash", "-c", f"{{ read; {put}; echo $?; cat; }} <data").text == "75\nvalues"
