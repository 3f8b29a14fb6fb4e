"""After `recover --gone`, the pickled copy of a step that its consumer has opened can be read."""

import pickle

from lab import Lab, error_of, expect


def test_pickled_step_in_doubt_is_never_read(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(7, init=("--parity", 2))
    cluster.start_all()
    for kept in range(6):  # Some have a copy on a node that stays.
        cluster.put(kept, b"kept")
    voters = [node["id"] for node in cluster.await_protected()["nodes"] if node["voter"]][:3]
    if trigger:
        cluster.wipe(*voters)
        cluster.await_status(lambda now: not now["quorum"])
        cluster.sluice("recover", "--accept-loss", "--gone", ",".join(map(str, voters))).must()

    status = cluster.await_status(lambda now: now["quorum"])
    number = min(step["step"] for step in status["buffers"] if step["state"] == "ready")
    (group,) = status["buffers"][0]["lagging"]
    reader = cluster.connect().reader("s", group["group"])
    assert (error_of(lambda: reader.open(number)) is not None) == trigger
    step = reader.open(number)
    (name,) = step
    assert step[name][:].tobytes() == b"kept"

    copy = pickle.loads(pickle.dumps(step))
    errors = [error_of(lambda: copy[name][:]) for _ in range(3)]
    expect(errors[-1] is None, f"the copy gives {errors[-1]!r} at every try")
