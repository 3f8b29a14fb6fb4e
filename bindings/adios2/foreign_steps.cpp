#include "foreign_steps.h"

#include <map>

namespace sluice::adios {
namespace {

Variable VariableFor(const ArraySpec& array) {
  const DType shown =
      SizeOf(array.dtype) == 1 && !IsInteger(array.dtype) ? DType::kUint8 : TypeToGet(array);
  std::string type;
#define SLUICE_TRY_TYPE(T)                                                          \
  if (!std::is_same_v<T, long double> && DTypeFor(adios2::GetType<T>()) == shown) { \
    type = adios2::GetType<T>();                                                    \
  }
  ADIOS2_FOREACH_PRIMITIVE_STDTYPE_1ARG(SLUICE_TRY_TYPE)
#undef SLUICE_TRY_TYPE
  return {array.name, type, array.shape.empty() ? Kind::kGlobalValue : Kind::kGlobalArray,
          array.shape};
}

bool Describes(const Variable& variable, const ArraySpec& array) {
  const DType dtype = DTypeFor(variable.type);
  const bool converts = array.convertible && dtype == DType::kFloat64;
  if (dtype != array.dtype && !converts && !IsInBytes(dtype, array)) return false;
  const Dims shape = ShapeInElements(dtype, array);
  return variable.IsLocal() || variable.IsString() ? shape.size() == 1 : shape == variable.shape;
}

}  // namespace

DType TypeToGet(const ArraySpec& array) {
  return IsShortFloat(array.dtype) ? DType::kFloat32 : array.dtype;
}

// Releases up to 0.4.0 did not name the stream.
bool IsOwnStep(const Declaration& step, const std::string& stream, const Catalog& carried) {
  const auto header = std::ranges::find(step.arrays, kHeaderArray, &ArraySpec::name);
  if (header == step.arrays.end()) return false;
  const sluice::Attribute* const origin = FindAttribute(header->attributes, kOriginAttribute);
  return (origin == nullptr || *origin == OriginOf(stream)) &&
         CatalogFor(step, {carried.variables, {}}).variables == carried.variables;
}

Catalog CatalogFor(const Declaration& step, const Catalog& carried) {
  const bool has_blocks = std::ranges::count(step.arrays, kBlocksArray, &ArraySpec::name) > 0;
  std::map<std::string_view, const Variable*> known;
  for (const Variable& variable : carried.variables) {
    if (has_blocks || !variable.IsLocal()) known[variable.name] = &variable;
  }
  Catalog catalog{{}, carried.attributes};
  for (const ArraySpec& array : step.arrays) {
    if (array.name == kHeaderArray || array.name == kBlocksArray) continue;
    const auto same = known.find(array.name);
    const bool fits = same != known.end() && Describes(*same->second, array);
    catalog.variables.push_back(fits ? *same->second : VariableFor(array));
  }
  return catalog;
}

}  // namespace sluice::adios
