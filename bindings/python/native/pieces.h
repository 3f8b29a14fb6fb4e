// Python's arrays as the client's pieces, without a copy.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

#include "sluice/model.h"

namespace sluice::python {

namespace py = pybind11;

// Stops an array's memory from being freed or resized. Unlike a memoryview it is no object, so the
// hundreds that a step may have do not start the garbage collector.
class Claim {
 public:
  // Empty, with no exception set, if `data` gives no buffer.
  explicit Claim(py::handle data);
  Claim(Claim&& other) noexcept : buffer_(other.buffer_) { other.buffer_.obj = nullptr; }
  Claim& operator=(Claim&&) = delete;
  ~Claim() { PyBuffer_Release(&buffer_); }

  [[nodiscard]] bool empty() const { return buffer_.obj == nullptr; }
  [[nodiscard]] const Py_buffer& buffer() const { return buffer_; }

 private:
  Py_buffer buffer_{};  // Of a NumPy array or a memoryview, so it does not point into itself.
};

// Pieces, and the claims on their memory. Destroy it with the GIL held. P is Source or Target.
template <class P>
struct Borrowed {
  std::vector<P> pieces;
  std::vector<Claim> claims;
};

// Takes an iterable of (array, data, start). Data is reached through the buffer protocol or DLPack,
// so one build works with every version of NumPy. If it is `lasting`, the caller may go on while
// the client uses it, so memory that could move is copied.
template <class P>
Borrowed<P> Borrow(py::handle pieces, bool lasting = false);

}  // namespace sluice::python
