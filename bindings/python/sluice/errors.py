"""One exception for each of Sluice's error codes."""

from typing import ClassVar


class SluiceError(Exception):
    """A failed call. The message names the stream, the step and the ranks concerned."""

    code: ClassVar[int]
    """The same number as in C, C++ and Fortran."""

    step: int | None = None
    """Set on IncompleteError, on RewoundError (the first step discarded), and on DataLostError if
    the ledger was salvaged (the first step in doubt)."""


class RetryableError(SluiceError):
    """The timeout ran out. The same call can succeed later with nobody's intervention."""


class BackpressureError(RetryableError):
    """There is no room for the step yet."""

    code = 1


class UnavailableError(RetryableError):
    """The cluster, or too much of it, cannot be reached."""

    code = 2


class NotYetError(RetryableError):
    """The step is not declared or not complete, and nobody is overdue."""

    code = 3


class IncompleteError(SluiceError):
    """The fill timeout expired. Wait again, or release the step to give it up."""

    code = 10


class EndOfStreamError(SluiceError):
    """The producers closed the stream and no step is left."""

    code = 11


class ProducerLostError(SluiceError):
    """A producer died between steps."""

    code = 12


class AlreadyFreedError(SluiceError):
    """The step was released, and its bytes are gone."""

    code = 13


class AbortedError(SluiceError):
    """The step was aborted or given up, or this consumer was retired."""

    code = 14


class RewoundError(SluiceError):
    """The stream was rewound. A writer must stop; a reader may call again."""

    code = 15


class DataLostError(SluiceError):
    """More is proven gone than the parity, or the ledger's voters, cover."""

    code = 16


class FencedError(SluiceError):
    """Another writer has opened this one's rank. This one must stop."""

    code = 17


class InvalidArgumentError(SluiceError, ValueError):
    """The call is wrong in itself."""

    code = 20


class OverlapError(SluiceError):
    """Another participant has put part of this box."""

    code = 21


class ConflictError(SluiceError):
    """It differs from what was declared or put before."""

    code = 22


class TooLargeError(SluiceError):
    """It can never fit, or passes a stated limit."""

    code = 23


class NoSuchArrayError(SluiceError, KeyError):
    """The step's declaration has no such array."""

    code = 24

    def __str__(self) -> str:
        return Exception.__str__(self)  # KeyError would put the message in quotes.


class HoleError(SluiceError):
    """Nobody put part of the box, and the array has no fill value."""

    code = 25


class DeniedError(SluiceError):
    """Wrong cluster, key or protocol version."""

    code = 26


class CancelledError(SluiceError):
    """The call was cancelled or interrupted, or it followed a `start_put` that failed."""

    code = 30


class SystemFailureError(SluiceError):
    """The operating system refused something, or a peer sent nonsense."""

    code = 31


# For the extension, which raises them.
_BY_CODE = {
    kind.code: kind
    for kind in SluiceError.__subclasses__() + RetryableError.__subclasses__()
    if kind is not RetryableError
}
