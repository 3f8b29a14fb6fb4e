// Python's values to the client's, and back. A wrong argument throws TypeError or a Sluice error.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "sluice/cluster_status.h"
#include "sluice/model.h"

namespace sluice::python {

namespace py = pybind11;

// Throws a TypeError that says what `value` should have been.
[[noreturn]] void RaiseWrongType(std::string_view what, std::string_view wanted, py::handle value);

// `what` names the argument in errors.
std::uint64_t ToNatural(py::handle value, std::string_view what, std::uint64_t most = kMaxStep);
std::vector<std::uint64_t> ToNaturals(py::handle values, std::string_view what);
std::string ToText(py::handle value, std::string_view what);

inline Step ToStep(py::handle value) { return ToNatural(value, "a step"); }
inline std::uint32_t ToUint32(py::handle value, std::string_view what) {
  return ToNatural(value, what, std::numeric_limits<std::uint32_t>::max());
}

// Seconds, or None for ever.
Timeout ToTimeout(py::handle seconds);
// From a numpy.dtype.
DType ToDType(py::handle dtype, std::string_view array);
Declaration ToDeclaration(py::handle declaration);

// Bytes that are not UTF-8, which other languages can put in a name, survive the round trip.
py::str FromText(std::string_view text);
// The package passes in what makes its Array and Declaration, whose module imports this one.
py::object FromDeclaration(const Declaration& declaration, const py::object& decode_array,
                           const py::object& make);
py::list FromRanges(const std::vector<StepRange>& ranges);
py::object FromStatus(const ClusterStatus& status);

}  // namespace sluice::python
