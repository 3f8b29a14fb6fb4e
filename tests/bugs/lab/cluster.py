"""A cluster as its users and its operator see it."""

import json
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

from lab.commands import SLUICE, Outcome, run
from lab.releases import call_beside
from lab.waiting import PATIENCE, eventually
from sluice import Client, connect

Status: TypeAlias = dict[str, Any]  # What `sluice status --json` prints.
T = TypeVar("T")
ELECTION_SECONDS = 5


class Cluster:
    def __init__(self, folder: Path, program: Path = SLUICE) -> None:
        self.folder = folder
        self.program = program  # For commands, and for the nodes that start from now on.
        self.file = folder / "cluster.json"

    def sluice(
        self,
        *words: object,
        stdin: bytes = b"",
        env: Mapping[str, str] | None = None,
        quiet: bool = False,
    ) -> Outcome:
        named = {"SLUICE_CLUSTER": str(self.file), **(env or {})}
        return run(self.program, *words, stdin=stdin, env=named, quiet=quiet)

    def connect(self, **options: Any) -> Client:
        return connect(self.file, **options)

    def call(self, function: Callable[["Cluster"], T]) -> T:
        """Calls `function` where `connect` is of the cluster's release."""
        folder = self.folder
        return call_beside(self.program, lambda: function(Cluster(folder)))

    def try_status(self, wait: float = 4) -> Status | None:
        answer = self.sluice("status", "--json", "--wait", wait, quiet=True)
        return json.loads(answer.out) if answer.out else None

    def reaches(self, holds: Callable[[Status], object], seconds: float = PATIENCE) -> bool:
        return eventually(lambda: (status := self.try_status()) and holds(status), seconds)

    def await_status(self, holds: Callable[[Status], object], seconds: float = PATIENCE) -> Status:
        seen: list[Status] = []

        def noting(status: Status) -> object:
            seen[:] = [status]
            return holds(status)

        assert self.reaches(noting, seconds), f"gave up waiting, at {json.dumps(seen)}"
        return seen[0]

    def status(self) -> Status:
        """Outwaits an election, during which a status names no voters and may be stale."""
        first = self.await_status(lambda _: True)
        late = time.monotonic() + ELECTION_SECONDS

        def is_settled(status: Status) -> bool:
            has_leader = any(node["leader"] for node in status["nodes"])
            return has_leader or bool(status["missing_nodes"]) or time.monotonic() > late

        return first if is_settled(first) else self.await_status(is_settled)

    def leader(self) -> Status:
        """That node's part of the status, once there is one."""
        status = self.await_status(lambda now: sum(node["leader"] for node in now["nodes"]) == 1)
        return next(node for node in status["nodes"] if node["leader"])

    def await_protected(self, nodes: int | None = None) -> Status:
        """With `nodes`, also until that many are up."""

        def holds(status: Status) -> bool:
            up = sum(node["up"] and node["state"] == "up" for node in status["nodes"])
            return bool(status["protected"]) and nodes in (None, up)

        return self.await_status(holds)

    def await_refusal(self, *nodes: int) -> Status:
        """Until every node runs, and the cluster says that it waits for the folders of these."""
        return self.await_status(
            lambda now: "Mount them" in now["awaiting"] and now["missing_nodes"] == list(nodes)
        )

    def accept_loss(self, *nodes: int) -> None:
        """Gives up the folders of these nodes, for which the cluster must be waiting."""
        self.await_refusal(*nodes)
        self.sluice("recover", "--accept-loss").must()

    def two_holders(self, *, voters: bool = True) -> list[int]:
        """The two fullest nodes. Any two will not do, since puts leave out one that is shunned."""
        nodes = [node for node in self.status()["nodes"] if voters or not node["voter"]]
        nodes.sort(key=lambda node: int(node["memory_used"]))
        return [node["id"] for node in nodes[-2:]]

    def steps(self, stream: str = "s") -> list[int]:
        return [step["step"] for step in self.status()["buffers"] if step["stream"] == stream]

    # The rest use steps of plain bytes, with one producer and one consumer.

    def try_put(
        self, step: int, data: bytes, *options: object, stream: str = "s", wait: float = PATIENCE
    ) -> Outcome:
        """`options` go to both the declaration and the put."""
        size = ["--bytes", len(data), "--participants", 1, "--consumers", 1]
        declared = self.sluice("declare", stream, step, *size, *options, quiet=True)
        if declared.code != 0:
            return declared
        place = ["--participant", 0, "--offset", 0, "--wait", wait]
        return self.sluice("put", stream, step, *place, *options, "-", stdin=data, quiet=True)

    def put(self, step: int, data: bytes, *options: object, stream: str = "s") -> None:
        self.try_put(step, data, *options, stream=stream).must()

    def get(self, step: int, stream: str = "s", wait: float = 30) -> Outcome:
        return self.sluice("get", stream, step, "--consumer", 0, "--wait", wait, "-o", "-")

    def gives(self, step: int, data: bytes, stream: str = "s", wait: float = 30) -> bool:
        got = self.get(step, stream, wait)
        return got.code == 0 and got.out == data

    def release(self, step: int, stream: str = "s") -> Outcome:
        return self.sluice("release", stream, step, "--consumer", 0)
