// Python's arrays as the client's pieces, without a copy.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

#include "sluice/model.h"

namespace sluice::python {

namespace py = pybind11;

// Pieces, and a claim on their memory that stops it from being freed or resized. Destroy it with
// the GIL held. P is Source or Target.
template <class P>
struct Borrowed {
  std::vector<P> pieces;
  std::vector<py::memoryview> views;
};

// Takes an iterable of (array, data, start). Data is reached through the buffer protocol or DLPack,
// so one build works with every version of NumPy. If it is `lasting`, the caller may go on while
// the client uses it, so memory that could move is copied.
template <class P>
Borrowed<P> Borrow(py::handle pieces, bool lasting = false);

}  // namespace sluice::python
