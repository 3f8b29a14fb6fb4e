#include "calls.h"

#include <sys/syscall.h>

#include "convert.h"

namespace sluice::python {

py::object Call(const py::object& function, const py::tuple& arguments, const py::dict& options) {
  return Own(
      OrSleep([&] { return PyObject_Call(function.ptr(), arguments.ptr(), options.ptr()); }));
}

py::str Str(py::handle value) {
  return Own<py::str>(OrSleep([&] { return PyObject_Str(value.ptr()); }));
}

py::object Import(const char* module, const char* name) {
  // A program may have replaced __import__ with Python code.
  const py::handle loaded = PyDict_GetItemString(PyImport_GetModuleDict(), module);
  if (loaded && py::hasattr(loaded, name)) return loaded.attr(name);
  return Own(OrSleep([&] { return PyImport_ImportModule(module); })).attr(name);
}

void Raise(const Error& error) {
  const py::object kind =
      Import("sluice.errors", "_BY_CODE")[py::int_(static_cast<int>(error.code))];
  const py::object exception = Call(kind, py::make_tuple(FromText(error.message)));
  exception.attr("step") = error.step ? py::cast(*error.step) : py::none();
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

bool SignalHandlerRaised() {
  // Only the main thread runs handlers, so the others need not compete for the GIL.
  if (syscall(SYS_gettid) != getpid()) return false;
  const py::gil_scoped_acquire locked;
  return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
}

}  // namespace sluice::python
