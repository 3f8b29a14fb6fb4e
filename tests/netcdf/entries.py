"""Calls entries of netCDF by their prototypes, each on a file of its own.

entries.py LIBRARY MODE STATE reads {name: parameters} as JSON. For each it prints the name, and
then what the call has answered and written. STATE is `defining`, `writing` or `reading`.
"""

import ctypes
import json
import re
import sys

import numpy as np

ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
LIBRARY = ctypes.CDLL(None)  # As the linker would find each function.
MODE, STATE = int(sys.argv[2]), sys.argv[3]
CHAR, FLOAT, FIELD, TEXT = 2, 5, 0, 1
ZEROS, ONES = np.zeros(64, "i8"), np.ones(64, "i8")


def must(name: str, *arguments: object) -> None:
    assert getattr(LIBRARY, f"nc_{name}")(*arguments) == 0, name


def create(path: str) -> ctypes.c_int:
    file, one = ctypes.c_int(), ctypes.c_size_t(1)
    must("create", path.encode(), MODE, ctypes.byref(file))
    must("def_dim", file, b"time", ctypes.c_size_t(0), None)
    must("def_dim", file, b"u", ctypes.c_size_t(4), None)
    for number, (name, kind) in enumerate([(b"field", FLOAT), (b"u", CHAR)]):
        must("def_var", file, name + b"s", kind, 2, np.array([0, 1], "i4").ctypes, None)
        must("put_att", file, number, b"u", kind, one, ONES.ctypes)
    must("def_var", file, b"last", FLOAT, 1, ZEROS.ctypes, None)
    return file


def write(file: ctypes.c_int) -> None:
    """The record stays open, since it lacks the last variable."""
    must("enddef", file)
    for number, values in (FIELD, np.arange(3, 7, dtype="f4").tobytes()), (TEXT, b"abcd"):
        must("put_vara", file, number, ZEROS.ctypes, np.array([1, 4]).ctypes, values)


def argument(entry: str, parameter: str, file: ctypes.c_int, written: list[bytearray]) -> object:
    name = re.findall(r"\w+", parameter)[-1]
    if parameter.startswith("const char") and "name" in name:
        is_new = name == "newname" or re.search("def|rename_(dim|var)|(dim|var)rename", entry)
        return b"new" if is_new else b"us" if "varid" in entry else b"u"
    if parameter.startswith("const"):
        is_zero = name in ("startp", "indexp", "dimidsp", "vlen_element") or "**" in parameter
        return (ZEROS if is_zero else np.ones(64, "i4") if "int *" in parameter else ONES).ctypes
    if "*" in parameter:
        written.append(bytearray(4096))
        return (ctypes.c_char * 4096).from_buffer(written[-1])
    if "ncid" in name or name == "grpid":
        return file
    if name.startswith("varid"):
        return TEXT if entry.endswith("_text") else FIELD
    if parameter.startswith("float"):
        return ctypes.c_float(0.5)
    if name in ("storage", "attnum"):
        return 0
    return ctypes.c_int64(FLOAT if parameter.startswith("nc_type") else 1)


def main() -> None:
    ctypes.c_int.in_dll(LIBRARY, "ncopts").value = 0  # Or version 2's entries exit at an error.
    if STATE == "reading":
        file = create("read.nc")
        write(file)
        must("put_vara", file, 2, ZEROS.ctypes, ONES.ctypes, ONES.ctypes)
        must("close", file)
    for entry, parameters in json.load(sys.stdin).items():
        print(entry, end=" ", flush=True)
        if STATE == "reading":
            must("open", b"read.nc", 0, ctypes.byref(file))
            must("inq_var_chunking", file, FIELD, None, None)  # netCDF reads its chunks lazily.
        else:
            file = create(f"{entry}.nc")
        if STATE == "writing":
            write(file)
        written: list[bytearray] = []
        status = getattr(LIBRARY, entry)(*(argument(entry, p, file, written) for p in parameters))
        own_id = bytes(file).rstrip(b"\0")
        answers = [each.rstrip(b"\0") for each in written if status >= 0]
        if entry == "nc_put_vlen_element":
            answers = []  # An address.
        shown = ["file" if each == own_id else each.hex() for each in answers]
        print("file" if status == file.value else status, *shown, flush=True)
        LIBRARY.nc_abort(file)


if __name__ == "__main__":
    main()
