"""The Python client of Sluice, which hands arrays from a simulation to its analysis.

    client = sluice.connect()
    for step in client.reader("ocean", "analysis"):
        print(step.number, step["temp"][0, 100:200, :].mean())
        step.release()

Shapes are in C order and indices count from 0. Timeouts are in seconds, and None waits for ever.
Every call retries by itself until its timeout, lets other threads run, and honours Ctrl-C.
"""

from . import _native, errors, status
from ._any_of import AnyOf
from ._client import Client, connect
from ._draft import Draft
from ._lists import IndexList
from ._model import DEFAULT_TIMEOUT, Array, Declaration, Piece
from ._observer import Observer
from ._reader import Reader, Worker
from ._statistics import Statistics
from ._step import Step
from ._together import draw_run_name
from ._variable import Variable
from ._writer import PendingPut, Writer
from .errors import SluiceError

__version__: str = _native.version()

__all__ = [
    "DEFAULT_TIMEOUT",
    "AnyOf",
    "Array",
    "Client",
    "Declaration",
    "Draft",
    "IndexList",
    "Observer",
    "PendingPut",
    "Piece",
    "Reader",
    "SluiceError",
    "Statistics",
    "Step",
    "Variable",
    "Worker",
    "Writer",
    "connect",
    "draw_run_name",
    "errors",
    "status",
]
