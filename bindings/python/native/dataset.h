#pragma once

#include "calls.h"

namespace sluice::python {

void BindDataset(const py::module_& module);

}  // namespace sluice::python
