#include "dataset/model_names.h"

#include <map>
#include <set>

#include "dataset/netcdf_form.h"
#include "dataset/roles.h"

namespace sluice::dataset {
namespace {

// What netCDF forbids keeps the spelling that the dataset has for it.
std::string IfLegal(const std::string& declared, const std::string& otherwise) {
  return NetcdfName(declared) == declared ? declared : otherwise;
}

// An axis has one length.
void RestoreAxes(const ArraySpec& declared, std::map<std::string, std::uint64_t>& lengths,
                 ArraySpec& array) {
  for (std::size_t axis = 0; axis < array.dims.size(); ++axis) {
    std::string& dim = array.dims[axis];
    if (axis < declared.dims.size()) dim = IfLegal(declared.dims[axis], dim);
    const std::uint64_t length = array.shape[axis];
    while (lengths.try_emplace(dim, length).first->second != length) dim += '_';
  }
}

}  // namespace

std::vector<ArraySpec> WithModelsNames(const Dataset& dataset) {
  std::vector<ArraySpec> arrays = WithoutRecordAxis(dataset.variables());
  const std::vector<Origin>& origins = dataset.origins();
  std::map<std::string, std::uint64_t> lengths;
  std::set<std::string> names;
  Renames renames;
  for (const bool is_models : {true, false}) {
    for (std::size_t number = 0; number < arrays.size(); ++number) {
      ArraySpec& array = arrays[number];
      const ArraySpec& declared = origins[number].declared;
      if (IsVariableOf(declared.name, array.name) != is_models) continue;
      RestoreAxes(declared, lengths, array);
      std::string name = is_models ? IfLegal(declared.name, array.name) : array.name;
      if (is_models && IsNamedAfterItsAxis(declared)) name = array.dims.front();
      while ((!is_models && lengths.contains(name)) || !names.insert(name).second) name += '_';
      if (name != array.name) renames[array.name] = name;
      array.name = std::move(name);
    }
  }
  for (ArraySpec& array : arrays) RenameReferences(renames, array.attributes);
  return arrays;
}

}  // namespace sluice::dataset
