#include "calls.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "convert.h"

namespace sluice::python {

void Raise(const Error& error) {
  const py::object exception =
      py::module_::import("sluice.errors")
          .attr("from_code")(static_cast<int>(error.code), FromText(error.message), error.step);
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
