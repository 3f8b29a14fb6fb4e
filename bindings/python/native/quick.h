// Methods that a model calls hundreds of times a step. pybind11's dispatch would be a third of each
// call, so these are Python's own kind.
#pragma once

#include <pybind11/pybind11.h>

#include <new>
#include <utility>

#include "calls.h"

namespace sluice::python {

namespace py = pybind11;

// `Body` takes `self` and then so many arguments, by position. It may throw what pybind11's may.
template <auto Body, std::size_t Count>
PyMethodDef Quick(const char* name, const char* doc = nullptr) {
  const auto call = +[](PyObject* self, PyObject* const* given, Py_ssize_t count) -> PyObject* {
    if (count != Count) {
      return PyErr_Format(PyExc_TypeError, "this method takes %zu arguments, not %zd", Count,
                          count);
    }
    try {
      const py::object result = [&]<std::size_t... At>(std::index_sequence<At...>) {
        return Body(self, given[At]...);
      }
      (std::make_index_sequence<Count>());
      return result.inc_ref().ptr();
    } catch (py::error_already_set& error) {
      error.restore();
    } catch (const py::builtin_exception& error) {
      error.set_error();
    } catch (const std::bad_alloc&) {
      PyErr_NoMemory();
    } catch (const std::exception& error) {
      PyErr_SetString(PyExc_RuntimeError, error.what());
    }
    return nullptr;
  };
  // NOLINTNEXTLINE(*-cast,bugprone-casting-through-void): the flag says which kind it is.
  return {name, reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(call)), METH_FASTCALL, doc};
}

// Gives a class such a method.
template <auto Body, std::size_t Count>
void DefQuick(py::handle type, const char* name) {
  static PyMethodDef method = Quick<Body, Count>(name);
  // NOLINTNEXTLINE(*-reinterpret-cast)
  type.attr(name) = Own(PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(type.ptr()), &method));
}

}  // namespace sluice::python
