#include "client/shared_values.h"

#include <cstring>

#include "base/text.h"
#include "geometry/box.h"
#include "protocol/declaration.h"

namespace sluice::client {
namespace {

// Calls `visit` with each element's offset in the packed array, and its offset in the piece's
// memory.
template <class P, class Visit>
void ForEachElement(const P& piece, const ArraySpec& array, Visit visit) {
  const std::size_t element_bytes = SizeOf(array.dtype);
  const std::uint64_t elements = geometry::Elements(piece.box.count);
  for (std::uint64_t element = 0; element < elements; ++element) {
    std::uint64_t rest = element;
    std::uint64_t in_array = 0;
    std::uint64_t array_stride = element_bytes;
    std::int64_t in_memory = 0;
    for (std::size_t axis = array.shape.size(); axis-- > 0; rest /= piece.box.count[axis]) {
      const std::uint64_t index = rest % piece.box.count[axis];
      in_array += (piece.box.start[axis] + index) * array_stride;
      array_stride *= array.shape[axis];
      if (!piece.strides.empty())
        in_memory += static_cast<std::int64_t>(index) * piece.strides[axis];
    }
    visit(in_array,
          piece.strides.empty() ? static_cast<std::int64_t>(element * element_bytes) : in_memory);
  }
}

tl::unexpected<Error> Refuse(const ArraySpec& array, std::string_view why) {
  return Fail(Code::kInvalidArgument, "array {} is shared, so {}", Quoted(array.name), why);
}

Status Take(const Source& piece, const ArraySpec& array, Bytes& value) {
  if (!value.empty()) return Refuse(array, "one put has it only once");
  if (piece.list || piece.box != geometry::Whole(array.shape)) {
    return Refuse(array, "it must be put whole, and with no index list");
  }
  value.resize(core::ArrayBytes(array));
  ForEachElement(piece, array, [&](std::uint64_t in_array, std::int64_t in_memory) {
    std::memcpy(&value[in_array], static_cast<const std::byte*>(piece.data) + in_memory,
                SizeOf(array.dtype));
  });
  return {};
}

// `value` is null if nobody put it.
Status Get(const Target& piece, const ArraySpec& array, const Bytes* value) {
  if (piece.list) return Refuse(array, "it cannot be read with an index list");
  if (value == nullptr && array.fill.empty()) {
    return Fail(Code::kHole, "nobody put array {}, and it has no fill value", Quoted(array.name));
  }
  if (value != nullptr && value->size() != core::ArrayBytes(array)) {
    return Fail(Code::kSystem, "a node sent array {} with the wrong size", Quoted(array.name));
  }
  ForEachElement(piece, array, [&](std::uint64_t in_array, std::int64_t in_memory) {
    std::memcpy(static_cast<std::byte*>(piece.data) + in_memory,
                value != nullptr ? &(*value)[in_array] : array.fill.data(), SizeOf(array.dtype));
  });
  return {};
}

}  // namespace

Status TakeShared(const Schema& schema, std::vector<Source>& pieces, core::SharedValues& values) {
  if (!schema.has_shared()) return {};
  const std::vector<ArraySpec>& arrays = schema.declaration().arrays;
  const auto others = [&](const Source& piece) {
    const Result<std::uint32_t> array = schema.Find(piece.array);
    return !array || !arrays[*array].shared;
  };
  const auto taken = std::ranges::stable_partition(pieces, others);
  const std::vector<Source> shared(taken.begin(), taken.end());
  const Result<std::vector<Numbered<Source>>> checked = CheckPieces(schema, shared);
  if (!checked) return Fail(checked.error());
  for (const auto& [array, piece] : *checked) {
    if (Status whole = Take(*piece, arrays[array], values[array]); !whole) return whole;
  }
  pieces.erase(taken.begin(), taken.end());
  return {};
}

Status GetShared(const Schema& schema, const core::SharedValues& values,
                 std::vector<Numbered<Target>>& targets) {
  if (!schema.has_shared()) return {};
  const std::vector<ArraySpec>& arrays = schema.declaration().arrays;
  const auto shared = [&](const Numbered<Target>& each) { return arrays[each.array].shared; };
  for (const auto& [array, piece] : TakeOut(targets, shared)) {
    const auto value = values.find(array);
    Status got = Get(*piece, arrays[array], value != values.end() ? &value->second : nullptr);
    if (!got) return got;
  }
  return {};
}

}  // namespace sluice::client
