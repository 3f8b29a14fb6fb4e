#include <pybind11/numpy.h>
namespace py = pybind11;
PYBIND11_MODULE(e, m) {
  m.def("itemsize", [](py::array a) { return a.itemsize(); });
  m.def("array", [](py::list l) {
    size_t s = 0;
    for (auto h : l) {
      auto a = py::reinterpret_borrow<py::array>(h);
      s += (size_t)a.data() + a.shape(0) + a.strides(0) + a.dtype().kind();
    }
    return s;
  });
  m.def("info", [](py::list l) {
    size_t s = 0;
    for (auto h : l) {
      auto a = py::reinterpret_borrow<py::buffer>(h).request();
      s += (size_t)a.ptr;
    }
    return s;
  });
  m.def("view", [](py::list l) {
    size_t s = 0;
    for (auto h : l) {
      py::memoryview v(py::reinterpret_borrow<py::object>(h));
      s += (size_t)PyMemoryView_GET_BUFFER(v.ptr())->buf;
    }
    return s;
  });
}
