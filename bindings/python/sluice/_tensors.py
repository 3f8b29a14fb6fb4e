"""Other libraries' tensors as NumPy arrays on the same memory, through DLPack.

`numpy.from_dlpack` would not do. It refuses bfloat16, and many releases give a read-only array.
"""

from __future__ import annotations

import ctypes
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from ._element_types import BFLOAT16_BITS
from .errors import InvalidArgumentError

_HOST_MEMORY = {1, 3, 11}  # Plain, and pinned for CUDA or ROCm.
_KINDS = {0: "i", 1: "u", 2: "f", 5: "c", 6: "b"}
_BFLOAT = 4
_READ_ONLY_OR_COPY = 0b11


class Tensor(Protocol):
    """Whatever speaks DLPack, such as a torch.Tensor."""

    def __dlpack_device__(self) -> tuple[Any, int]: ...


class _Described(ctypes.Structure):
    _fields_ = (
        ("data", ctypes.c_size_t),
        ("device", ctypes.c_int32 * 2),
        ("axes", ctypes.c_int32),
        ("kind", ctypes.c_uint8),
        ("bits", ctypes.c_uint8),
        ("lanes", ctypes.c_uint16),
        ("shape", ctypes.POINTER(ctypes.c_int64)),
        ("strides", ctypes.POINTER(ctypes.c_int64)),  # In elements. Null if it is packed.
        ("offset", ctypes.c_uint64),
    )


class _Versioned(ctypes.Structure):
    _fields_ = (
        ("major", ctypes.c_uint32),
        ("minor", ctypes.c_uint32),
        ("owner_and_deleter", ctypes.c_void_p * 2),
        ("flags", ctypes.c_uint64),
        ("tensor", _Described),
    )


# Prototypes of their own, since those of ctypes.pythonapi are shared with other packages.
_capsule_name = ctypes.PYFUNCTYPE(ctypes.c_char_p, ctypes.py_object)(
    ("PyCapsule_GetName", ctypes.pythonapi)
)
_capsule_address = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.py_object, ctypes.c_char_p)(
    ("PyCapsule_GetPointer", ctypes.pythonapi)
)


class _Loan:
    """An array's base. The capsule gives the memory back to its library when it is destroyed."""

    def __init__(self, capsule: object, pin: object, interface: dict[str, object]) -> None:
        self._held = capsule, pin
        self.__array_interface__ = interface


def as_array(data: Any, name: str) -> NDArray[Any]:
    """A view of a tensor, or of any array. `name` is that of the step's array, for messages."""
    if isinstance(data, np.ndarray | np.generic):
        is_bfloat16 = data.dtype.type.__name__ == "bfloat16"  # That of ml_dtypes.
        if is_bfloat16 and not data.dtype.isnative:
            raise InvalidArgumentError(f"the memory for '{name}' must be in native byte order")
        return np.asarray(data).view(BFLOAT16_BITS) if is_bfloat16 else np.asanyarray(data)
    if not hasattr(data, "__dlpack__"):
        raise TypeError(f"the memory for '{name}' must be an array, not {type(data).__name__}")
    try:
        return _viewed(_exported(data), _pin(data))
    except (BufferError, RuntimeError, TypeError, ValueError) as error:
        raise InvalidArgumentError(f"the tensor for '{name}' cannot be used: {error}") from error


def lasting(data: Any) -> Any:
    """Memory with those values that stays where it is, whatever the caller does next.

    To share a tensor with another process, PyTorch moves its storage and frees the old memory. No
    view can prevent that.
    """
    may_move = hasattr(data, "share_memory_") and not data.is_shared()
    return data.clone() if may_move else data


def _exported(tensor: Any) -> object:
    if tensor.__dlpack_device__()[0] not in _HOST_MEMORY:
        raise BufferError("it is not in the host's memory, so copy it there, as with .cpu()")
    if hasattr(tensor, "is_neg") and tensor.is_neg():  # PyTorch would lend it without its sign.
        raise BufferError("its negation is pending, so use its .resolve_neg()")
    try:
        return tensor.__dlpack__(max_version=(1, 0))
    except TypeError:  # That is how a library says that it is from before version 1.
        return tensor.__dlpack__()


def _pin(tensor: Any) -> object:
    """Keeps the memory of a PyTorch tensor, which may drop or move it while its capsule lives.

    A NumPy view holds the storage itself, and makes PyTorch refuse to resize that.
    """
    if not hasattr(tensor, "untyped_storage"):
        return None
    return tensor.new_empty(0, dtype=bool).set_(tensor.untyped_storage()).numpy()


def _viewed(capsule: object, pin: object) -> NDArray[Any]:
    kind = _capsule_name(capsule)
    address = _capsule_address(capsule, kind)
    if kind == b"dltensor":
        tensor, read_only = _Described.from_address(address), False
    elif kind == b"dltensor_versioned" and (whole := _Versioned.from_address(address)).major == 1:
        tensor, read_only = whole.tensor, bool(whole.flags & _READ_ONLY_OR_COPY)
    else:
        raise BufferError("it is of an unknown version of DLPack")
    dtype = _dtype_of(tensor)
    shape = tuple(tensor.shape[: tensor.axes])
    if 0 in shape:
        return np.empty(shape, dtype)
    if not tensor.data:
        raise BufferError("it has no memory")
    strides = tensor.strides[: tensor.axes] if tensor.strides else []
    is_expanded = any(stride == 0 and shape[axis] > 1 for axis, stride in enumerate(strides))
    interface = {
        "version": 3,
        "data": (tensor.data + tensor.offset, read_only or is_expanded),
        "typestr": f"|V{dtype.itemsize}",
        "shape": shape,
        "strides": tuple(stride * dtype.itemsize for stride in strides) or None,
    }
    return np.asarray(_Loan(capsule, pin, interface)).view(dtype)


def _dtype_of(tensor: _Described) -> np.dtype[Any]:
    if (tensor.kind, tensor.bits, tensor.lanes) == (_BFLOAT, 16, 1):
        return BFLOAT16_BITS
    if tensor.kind not in _KINDS or tensor.bits % 8 != 0 or tensor.lanes != 1:
        raise BufferError("Sluice has no element type like its own")
    return np.dtype(f"{_KINDS[tensor.kind]}{tensor.bits // 8}")
