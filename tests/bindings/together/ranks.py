"""See ranks.c."""

import sys

import numpy as np
from mpi4py import MPI

import sluice


def hand_over(stream: str, participants: int) -> int:
    comm = MPI.COMM_WORLD
    client = sluice.connect(timeout=5, comm=comm)
    arrays = [sluice.Array("a", "i4", participants)]
    layout = sluice.Declaration(arrays, participants=participants, consumers={"g": participants})
    with client.writer_together(stream, comm) as writer:
        writer.put(0, {"a": np.array([comm.rank], "i4")}, layout, start=[comm.rank])
    if participants != comm.size:
        return 0
    with client.reader_together(stream, "g", comm).next() as step:
        total = int(step["a"][:].sum())
        step.release()
    return total


try:
    sys.stdout.write(f"0 {hand_over(sys.argv[1], int(sys.argv[2]))}\n")
except sluice.SluiceError as error:
    sys.stdout.write(f"{error.code} {error}\n")
