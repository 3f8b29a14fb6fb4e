"""Checks abort, retire and rewind. A director makes one call at a time, so a plain model does."""

from collections.abc import Iterator

from .record import NO_ANSWER, RETRYABLE, Call, Record

# What a get may answer, besides the right bytes, once its step has met each of these.
DISCARDS = {
    "abort": "aborted",
    "release": "already_freed",
    "retire": "aborted",
    "rewind": "rewound",
}


class Model:
    """One stream, with at most one step in it."""

    def __init__(self) -> None:
        self._step = 0
        self._cells: dict[str, str] = {}  # as put in this attempt
        self._opened: dict[str, str] = {}  # as put in the attempt that the reader opened
        self._excuses: set[str] = set()  # for the gets of that open step
        self._writers_are_stale = False
        self._untold_rewinds = 0  # at most: one that timed out and its repeat may both count
        self._reader_must_hear = False

    def follow(self, call: Call) -> Iterator[str]:
        if call.op == "rewind" and call.may_take_effect:
            self._untold_rewinds += 1
        if call.code not in self._answers(call):
            yield str(call)
        elif call.code == "rewound" and call.op != "put":
            self._reader_must_hear = False
            self._untold_rewinds -= call.op == "next"
        elif call.ok:
            yield from self._succeed(call)

    def _answers(self, call: Call) -> set[str]:
        unknown = {NO_ANSWER, *RETRYABLE}
        match call.op:
            case "put" if self._writers_are_stale:
                return {"rewound", *unknown}
            case "next" if self._reader_must_hear:
                return {"rewound", *unknown}
            case "next" if self._untold_rewinds:
                return {"ok", "rewound", *unknown}
            case "get" if "already_freed" in self._excuses:
                return {"already_freed", *unknown}
            case "get" | "racing_get" | "stale_release":
                return {"ok", *self._excuses, *unknown}
        return {"ok", *unknown}

    def _succeed(self, call: Call) -> Iterator[str]:
        match call.op:
            case "attach":
                self._writers_are_stale = False
            case "put":
                self._cells |= call.details["cells"]
            case "next":
                self._opened, self._excuses = self._cells, set()
                self._untold_rewinds = 0
                if call.step != self._step:
                    yield f"{call}, in place of step {self._step}"
            case "get" | "racing_get":
                got = call.details["cells"]
                if got != dict.fromkeys(got, "fill") | self._opened:
                    yield f"{call}, with other bytes than those of the attempt that it opened"
            case "abort" | "release":
                self._step += 1
            case "rewind":
                self._writers_are_stale = self._reader_must_hear = True
        if call.op in DISCARDS:
            self._cells = {}
            self._excuses.add(DISCARDS[call.op])


def discards_never_mix_attempts(record: Record) -> Iterator[str]:
    models = {name: Model() for name, stream in record.streams.items() if stream.directed}
    for call in record.every_call:
        if model := models.get(call.rank.stream):
            yield from model.follow(call)
