"""The Python driver: LIBRARY STREAM RANK_FILE. LIBRARY is rank.c's, and the types are rank.h's."""

import ctypes
import sys
from ctypes import POINTER, c_int64, c_void_p
from typing import Any

import numpy as np

import sluice

DTYPES: dict[int, Any] = {4: np.float32, 8: np.float64}


def structure(numbers: str, **others: Any) -> Any:
    fields = [*((name, c_int64) for name in numbers.split()), *others.items()]
    return type("Structure", (ctypes.Structure,), {"_fields_": fields})


ARRAY = structure("element_bytes every has_fill", shape=c_int64 * 3)
LIST = structure("axes count", indices=POINTER(c_int64))
PIECE = structure("array axes list axis", start=c_int64 * 3, count=c_int64 * 3, data=c_void_p)
RANK = structure(
    "is_writer rank writers readers steps period array_count list_count piece_count",
    arrays=POINTER(ARRAY),
    lists=POINTER(LIST),
    pieces=POINTER(PIECE),
)


def declare(own: Any, step: int) -> sluice.Declaration:
    arrays = [
        sluice.Array(f"a{n}", DTYPES[a.element_bytes], a.shape[:], fill=0 if a.has_fill else None)
        for n, a in enumerate(own.arrays[: own.array_count])
        if step % a.every == 0
    ]
    groups = {"bench": own.readers}
    return sluice.Declaration(
        arrays, participants=own.writers, consumers=groups, fill_timeout=300, queue_limit=2
    )


def pieces_by_step(own: Any) -> list[list[sluice.Piece]]:
    lists = [
        sluice.IndexList(np.array(each.indices[: each.count], np.int64), axes=each.axes)
        for each in own.lists[: own.list_count]
    ]
    steps: list[list[sluice.Piece]] = [[] for _ in range(own.period)]
    for piece in own.pieces[: own.piece_count]:
        array, count = own.arrays[piece.array], piece.count[: piece.axes]
        memory = (ctypes.c_byte * (np.prod(count) * array.element_bytes)).from_address(piece.data)
        values = np.frombuffer(memory, DTYPES[array.element_bytes]).reshape(count)
        start = piece.start[: piece.axes]
        if piece.list >= 0:
            start[piece.axis] = lists[piece.list]
        for pieces in steps[:: array.every]:
            pieces.append(sluice.Piece(f"a{piece.array}", values, start))
    return steps


def main(library_path: str, stream: str, path: str) -> None:
    library = ctypes.CDLL(library_path)
    library.LoadRank.restype = POINTER(RANK)
    own = library.LoadRank(path.encode()).contents
    pieces = pieces_by_step(own)
    if own.is_writer:
        layouts = [declare(own, step) for step in range(own.period)]
        with sluice.connect().writer(stream, own.rank) as writer:
            for number in range(own.steps):
                library.FillStep(c_int64(number))
                writer.put(number, pieces[number % own.period], layouts[number % own.period])
    else:
        reader = sluice.connect().reader(stream, "bench", own.rank)
        for number in range(own.steps):
            with reader.open(number) as step:
                step.read_into(pieces[number % own.period])
                step.release()
            library.VerifyStep(c_int64(number))


if __name__ == "__main__":
    main(*sys.argv[1:])
