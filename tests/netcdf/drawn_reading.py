"""Seeded random reads of the files that drawn.py wrote.

drawn_reading.py LIBRARY PREFIX SEED:VARIABLES... opens each PREFIX + SEED.nc, and prints what each
call answered.
"""

import ctypes
import itertools
import json
import sys

import numpy as np
from drawn import TYPES, Program, RefusedError, Variable

DTYPES = {number: dtype for dtype, (number, _) in TYPES.items()}


class Reader(Program):
    def number(self, name: str, *arguments: object) -> int:
        answer = ctypes.c_long()
        self.call(name, self.file, *arguments, ctypes.byref(answer))
        return ctypes.c_int(answer.value).value

    def find(self, name: str) -> tuple[Variable, int]:
        """With its number of records."""
        number = self.number("inq_varid", name.encode())
        dims = np.zeros(self.number("inq_varndims", number), "i4")
        self.call("inq_vardimid", self.file, number, dims.ctypes)
        shape = [self.number("inq_dimlen", int(dim)) for dim in dims]
        has_records = self.number("inq_unlimdim") in dims
        dtype = DTYPES[self.number("inq_vartype", number)]
        self.log.append([name, dtype, *shape])
        records = shape.pop(0) if has_records else 0
        return Variable(number, dtype, has_records, shape), records

    def scan(self, variable: Variable, record: int) -> None:
        """Line by line or level by level, as ncdump and CDO do."""
        outer = self.draw.randint(0, min(2, len(variable.shape)))
        inner = variable.shape[outer:]
        for place in itertools.product(*map(range, variable.shape[:outer])):
            slab = [*place] + [0] * len(inner), [1] * outer + inner, [1] * len(variable.shape)
            self.move("get", variable, slab, range(record, record + 1))

    def read(self, prefix: str, variables: int) -> None:
        assert self.call("open", prefix.encode() + self.path, 0, ctypes.byref(self.file)) == 0
        found = [self.find(f"v{number}") for number in range(variables)]
        for _ in range(12):
            variable, records = self.draw.choice(found)
            (first,), (count,), (every,) = self.some_slab([max(records, 1)])
            if self.chance(0.2):
                self.scan(variable, first)
            rows = range(first, first + count * every, every)
            self.move("get", variable, self.some_slab(variable.shape), rows)
        for record in range(max(records for _, records in found)):  # As tools go through a file.
            for variable, _ in found:
                if variable.has_records and self.chance(0.7):
                    self.scan(variable, record)
                elif variable.has_records and self.chance(0.5):
                    self.move(
                        "get", variable, self.some_slab(variable.shape), range(record, record + 1)
                    )
        self.call("close", self.file)


for word in sys.argv[3:]:
    seed, variables = map(int, word.split(":"))
    reader = Reader(seed)
    was_refused = False
    try:
        reader.read(sys.argv[2], variables)
    except RefusedError:
        was_refused = True
    print(json.dumps([was_refused, reader.log]))
