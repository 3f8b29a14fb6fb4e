"""A restarter that uses only the command line. It is started, and records, like the recorder."""

import json
import os
import re
import subprocess
import sys
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Any

from .cluster import Ended
from .record import RETRYABLE, Event

WAIT_SECONDS = 8.0
BRIEF_SECONDS = 0.5  # for a call that may have no step to wait for
MOST_UNREAD = 4
EXIT_CODES = {
    0: "ok",
    3: "incomplete",
    4: "end_of_stream",
    5: "rewound",
    6: "data_lost",
    75: "unavailable",
}
# The other errors share an exit code, so a script knows them by their words.
MESSAGES = {
    "rewound": r"\brewound\b",
    "invalid_argument": r"\bnot declared\b",
    "aborted": r"\baborted\b",
    "already_freed": r"\balready released\b",
    "unavailable": r"repeat the put only with the same bytes",  # As a script here always does.
}


def answer_of(ended: Ended) -> Event:
    message = ended.stderr.decode(errors="replace").strip()
    named = (code for code, words in MESSAGES.items() if re.search(words, message))
    answer: Event = {"code": EXIT_CODES.get(ended.returncode) or next(named, "failed")}
    if step := re.search(r"(?:rewound to|held from) step (\d+)", message):
        answer |= {"step": int(step[1]), "from": int(step[1])}
    return answer | ({"message": message} if ended.returncode else {})


def cells_of(data: bytes, parts: int) -> dict[str, str]:
    size = len(data) // parts
    return {str(part): f"{zlib.crc32(data[part * size :][:size]):x}" for part in range(parts)}


class Script:
    def __init__(self, sluice: str, options: Event) -> None:
        self._sluice = sluice
        self._options = options
        self._stream = options["stream"]["name"]
        self._participants = options["stream"]["participants"]
        self._part_bytes = options["stream"]["array_bytes"]
        self._random = Random(options["luck"])
        self._deadline = 0.0  # of the call in progress
        self._read = self._written = 0
        self._attempt = 0

    def run(self) -> None:
        while not self._winding_down():
            time.sleep(self._options["pace_ms"] / 1000)
            unread = self._written - self._read
            if unread == 0 or (unread < MOST_UNREAD and self._unlucky(2)):
                self._write()
            elif self._unlucky(20):
                step = self._random.randrange(self._read, self._written)
                self._command("abort", step, self._own())
            elif self._consume() == "data_lost":
                self._write()  # That shows whether the loss is an old one.
        while True:
            if self._call("close", lambda: self._run("close", self._own()))["code"] == "data_lost":
                self._rewind()
            while (code := self._consume()) in {"ok", "rewound"}:
                pass
            if code == "end_of_stream":
                return

    def _winding_down(self) -> bool:
        return bool(time.monotonic_ns() >= self._options["wind_down_ns"])

    def _unlucky(self, one_in: int) -> bool:
        return self._random.randrange(one_in) == 0 and not self._winding_down()

    def _write(self) -> None:
        data = self._random.randbytes(self._participants * self._part_bytes)

        def put_all() -> Ended:
            ended = self._declare()
            for rank in range(self._participants):
                if ended.returncode == 0:
                    part = data[rank * self._part_bytes :][: self._part_bytes]
                    ended = self._run(*self._put_words(rank), stdin=part)
            return ended

        cells = cells_of(data, self._participants)
        if self._insist("put", put_all, step=self._written, cells=cells)["code"] == "ok":
            self._written += 1
        else:
            self._rewind()

    def _declare(self) -> Ended:
        sizes = f"--bytes={self._participants * self._part_bytes}", "--fill-timeout=60s"
        ranks = f"--participants={self._participants}", "--consumers=1"
        return self._run("declare", self._written, *sizes, *ranks, self._own())

    def _put_words(self, rank: int) -> tuple[Any, ...]:
        place = f"--participant={rank}", f"--offset={rank * self._part_bytes}"
        return "put", self._written, *place, self._own(), "-"

    def _own(self) -> str:
        return f"--attempt={self._attempt}"

    def _consume(self) -> str:
        """The manual's loop, with the model restarting at any point of it."""
        answer = self._call("next", lambda: self._run("next", "--consumer=0"), BRIEF_SECONDS)
        if "not declared" in answer.get("message", ""):
            self._read = self._written  # The rest were aborted or lost.
        if answer["code"] != "ok":
            return str(answer["code"])
        step = answer["step"]
        self._maybe_restart(until=step)
        words = "get", step, "--consumer=0", "-o", "-"
        code = str(self._call("get", lambda: self._run(*words), step=step)["code"])
        if code not in {"ok", "data_lost"}:
            return code
        self._maybe_restart(until=step)
        code = self._command("release", step, "--consumer=0")
        if code == "ok":
            self._read = min(step + 1, self._written)
        return code

    def _maybe_restart(self, until: int) -> None:
        """Half the time, an old put is still reading its pipe when the stream is rewound."""
        if not self._unlucky(10):
            return
        if self._unlucky(2):
            self._rewind_under_a_put()
            self._write()  # The step is declared already.
        else:
            self._rewind()
        while self._written <= until:
            self._write()

    def _rewind_under_a_put(self) -> None:
        if self._call("declare", self._declare)["code"] != "ok":
            self._rewind()
            return
        self._deadline = time.monotonic() + WAIT_SECONDS
        step, pipe = self._written, subprocess.PIPE
        command = self._line(*self._put_words(0))
        with subprocess.Popen(command, stdin=pipe, stderr=pipe, bufsize=0) as put:
            assert put.stdin is not None
            # More than a pipe holds, so the put has begun to read when this returns.
            with suppress(BrokenPipeError):
                put.stdin.write(bytes(self._part_bytes - 1))
            self._rewind(step)
            self._call("declare", self._declare)

            def finish() -> Ended:
                _, errors = put.communicate(b"\0")
                return Ended(command, put.returncode, b"", errors)

            self._call("late_put", finish, step=step)

    def _rewind(self, step: int | None = None) -> None:
        if step is None and self._unlucky(2):
            self._written = self._random.randint(max(0, self._read - 2), self._written)
        self._read = min(self._read, self._written)
        self._command("rewind", self._written)

    def _command(self, verb: str, step: int, *more: str) -> str:
        return str(self._insist(verb, lambda: self._run(verb, step, *more), step=step)["code"])

    def _insist(self, op: str, call: Callable[[], Ended], **details: Any) -> Event:
        while (answer := self._call(op, call, **details))["code"] in RETRYABLE:
            pass
        return answer

    def _call(
        self, op: str, call: Callable[[], Ended], seconds: float = WAIT_SECONDS, **details: Any
    ) -> Event:
        self._record("invoke", {"op": op, "timeout_ms": int(seconds * 1000), **details})
        self._deadline = time.monotonic() + seconds
        ended = call()
        answer = answer_of(ended)
        if op == "rewind" and ended.returncode == 0:
            self._attempt = int(ended.stdout)
        if "sluice confirm" in answer.get("message", ""):
            self._run("confirm", "--consumer=0")  # If it fails, the news only comes again.
        if op == "next" and ended.returncode == 0:
            answer["step"] = int(ended.stdout)
        if op == "get" and ended.returncode == 0:
            answer["cells"] = cells_of(ended.stdout, self._participants)
        self._record("return", answer)
        return answer

    def _line(self, verb: str, *words: Any) -> list[str]:
        left = max(0.0, self._deadline - time.monotonic())
        return [self._sluice, verb, self._stream, *map(str, words), f"--wait={left:.3f}"]

    def _run(self, *words: Any, stdin: bytes = b"") -> Ended:
        return subprocess.run(self._line(*words), input=stdin, capture_output=True, check=False)

    @staticmethod
    def _record(kind: str, event: Event) -> None:
        print(json.dumps({"type": kind, "ns": time.monotonic_ns(), **event}), flush=True)


if __name__ == "__main__":
    # ThreadSanitizer would sleep for a second at the end of each command, which is timed whole.
    os.environ["TSAN_OPTIONS"] = os.environ.get("TSAN_OPTIONS", "") + " atexit_sleep_ms=0"
    Script(sys.argv[1], json.loads(sys.argv[2])).run()
