"""The Python driver. run.py describes the arguments and the output."""

import sys
from time import perf_counter

import numpy as np

import sluice


def main(stream: str, *numbers: int) -> None:
    steps, arrays, nz, ny, nx, halo, subscribes = numbers
    padded = np.zeros((arrays, nz, ny + 2 * halo, nx + 2 * halo))
    values = padded[..., halo : halo + ny, halo : halo + nx]
    pieces = {f"a{n}": values[n] for n in range(arrays)}
    layout = sluice.Declaration(
        [sluice.Array(name, np.float64, (nz, ny, nx)) for name in pieces],
        consumers={} if subscribes else {"bench": 1},
    )
    first_plane = np.arange(ny * nx, dtype=np.float64).reshape(ny, nx)
    planes = [plane for array in values for plane in array]

    client = sluice.connect()
    if subscribes:
        client.subscribe(stream, "bench", max_lag=1)
    reader = client.worker(stream, "bench") if subscribes == 2 else client.reader(stream, "bench")
    with client.writer(stream) as writer:
        for number in range(steps):
            for n, plane in enumerate(planes):
                np.add(first_plane, number + n * ny * nx, out=plane)
            started = perf_counter()
            writer.put(number, pieces, layout)
            put_s = perf_counter() - started

            values[...] = -1
            started = perf_counter()
            with reader.next() as step:
                step.read_into(pieces)
                step.release()
            print(put_s, perf_counter() - started)
            for n, plane in enumerate(planes):
                if not np.array_equal(plane, first_plane + (number + n * ny * nx)):
                    sys.exit("a value came back wrong")


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
