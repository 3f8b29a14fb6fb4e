#include "dataset.h"

#include "convert.h"
#include "dataset/dataset.h"
#include "pieces.h"

namespace sluice::python {

void BindDataset(const py::module_& module) {
  using dataset::Dataset;
  py::class_<Dataset>(module, "Dataset")
      .def(py::init([](py::handle stream, const std::string& archive, py::handle first,
                       py::handle last, const std::optional<Client>& client, py::handle timeout) {
        dataset::Sources sources{ToText(stream, "a stream"), archive, ToStep(first)};
        if (!last.is_none()) sources.last_step = ToStep(last);
        return Await(&Dataset::Open, sources, client, ToTimeout(timeout));
      }))
      .def(py::init([](const std::string& saved, const std::optional<Client>& client) {
        return Await(&Dataset::Restore, as_bytes(std::span(saved)), client);
      }))
      .def("save",
           [](const Dataset& self) {
             const Bytes saved = self.Save();
             return py::bytes(reinterpret_cast<const char*>(saved.data()),  // NOLINT(*-cast)
                              saved.size());
           })
      .def("axis", [](const Dataset& self) { return FromText(self.axis()); })
      .def("declaration",
           [](const Dataset& self, const py::object& decode_array, const py::object& make) {
             return FromDeclaration({.arrays = self.variables(), .attributes = self.attributes()},
                                    decode_array, make);
           })
      .def("read", [](const Dataset& self, py::handle pieces) {
        const Borrowed<Target> memory = Borrow<Target>(pieces);
        for (const Target& piece : memory.pieces) Await(&Dataset::Read, self, piece);
      });
}

}  // namespace sluice::python
