// The base of sluice.PendingPut. A step may have hundreds, so each is one object, and is made and
// waited for with no Python code.
#pragma once

#include "pieces.h"
#include "sluice/client.h"

namespace sluice::python {

struct StartedPut {
  Borrowed<Source> memory;
  Pending<void> call;  // Destroyed first, which ends the client's use of the memory.
};

// `kind` is derived from the class that is bound here.
py::object PendingPutOf(StartedPut put, py::handle kind);

void BindPendingPut(const py::module_& module);

}  // namespace sluice::python
