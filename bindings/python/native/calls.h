// How a call into the client behaves inside a Python process: the GIL, signals and errors.
#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <functional>
#include <type_traits>
#include <utility>

#include "sluice/error.h"

namespace sluice::python {

namespace py = pybind11;

// While the interpreter exits, it ends a daemon thread that takes the GIL by unwinding its stack,
// which would destroy Python objects without the GIL. So whatever may let go of the GIL, as all
// Python code may, is run by this, and such a thread sleeps here until the process has ended.
// `body` itself must own no Python object.
template <class Body>
auto OrSleep(Body body) {
  try {
    return body();
  } catch (const abi::__forced_unwind&) {
    for (;;) pause();
  }
}

// Takes over a new reference from the C API, where null means that an exception is set.
template <class T = py::object>
T Own(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<T>(object);
}

// Python's function(*arguments, **options), str(value), and an attribute of a module.
py::object Call(const py::object& function, const py::tuple& arguments = py::tuple(),
                const py::dict& options = py::dict());
py::str Str(py::handle value);
py::object Import(const char* module, const char* name);

// Throws the exception of sluice.errors that stands for the error's code. It runs no Python code,
// in which a signal's handler could raise something else in place of news that is told only once.
[[noreturn]] void Raise(const Error& error);

// For ClientOptions::interrupted. Runs Python's signal handlers; if one raises, the exception stays
// set on this thread for Await to throw.
bool SignalHandlerRaised();

// Lets other threads run for as long as it lives.
class WithoutGil {
 public:
  WithoutGil() = default;
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;
  ~WithoutGil() {
    OrSleep([this] { PyEval_RestoreThread(thread_); });
  }

 private:
  PyThreadState* thread_ = PyEval_SaveThread();
};

// Makes a blocking call without the GIL, and returns its value or throws its error.
template <class Function, class... Arguments>
auto Await(Function&& function, Arguments&&... arguments) {
  auto result = [&] {
    const WithoutGil unlocked;
    return std::invoke(function, std::forward<Arguments>(arguments)...);
  }();
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  if (!result) Raise(result.error());
  if constexpr (!std::is_same_v<decltype(result), Status>) return std::move(*result);
}

}  // namespace sluice::python
