// How a call into the client behaves inside a Python process: the GIL, signals and errors.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <type_traits>
#include <utility>

#include "sluice/error.h"

namespace sluice::python {

namespace py = pybind11;

// Throws the exception of sluice.errors that stands for the error's code.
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
  // While the interpreter exits, taking the GIL ends a daemon thread by unwinding its stack. From
  // a noexcept destructor, such as gil_scoped_release's, that would abort the process.
  ~WithoutGil() noexcept(false) { PyEval_RestoreThread(thread_); }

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
