#include "client/pieces/shared_values.h"

#include "base/text.h"
#include "client/pieces/sorted_list.h"
#include "geometry/box.h"
#include "protocol/declaration.h"
#include "transfer/memory/converted.h"

namespace sluice::client {
namespace {

tl::unexpected<Error> RefuseValue(const ArraySpec& array, std::string_view why) {
  return Fail(Code::kInvalidArgument, "array {} is shared, so {}", Quoted(array.name), why);
}

Status Take(const Source& piece, const ArraySpec& array, Bytes& value) {
  if (!value.empty()) return RefuseValue(array, "one put has it only once");
  if (piece.list || piece.box != geometry::Whole(array.shape)) {
    return RefuseValue(array, "it must be put whole, and with no index list");
  }
  value.resize(core::ArrayBytes(array));
  const transfer::PutJob::Part part = StoredPart(piece, array);
  part.Gather(0, value);
  return part.converted ? part.converted->TakeOverflow() : Status();
}

// `value` is null if nobody put it.
Status Get(const Target& piece, const ArraySpec& array, const Bytes* value) {
  if (value == nullptr && FillOf(array).empty()) {
    return Fail(Code::kHole, "nobody put array {}, and it has no fill value", Quoted(array.name));
  }
  if (value != nullptr && value->size() != core::ArrayBytes(array)) {
    return Fail(Code::kSystem, "a node sent array {} with the wrong size", Quoted(array.name));
  }
  auto* const base = static_cast<std::byte*>(piece.data);
  const std::size_t element_bytes = SizeOf(array.dtype);
  const geometry::Selection wanted = SelectionOf(piece, array.shape);
  const geometry::Strided target = PatternOf(wanted.spreads(), element_bytes);
  if (value == nullptr) {
    Fill(base, target, FillOf(array), geometry::Scatterer(0));
  } else {
    const auto whole =
        geometry::Selection::Of(array.shape, geometry::Whole(array.shape), {}, element_bytes);
    Bytes picked(target.bytes());
    geometry::Gather(value->data(), PatternOf(Meet(whole, wanted).value().in_first, element_bytes),
                     0, picked);
    geometry::Scatter(picked, base, target, 0);
  }
  CopyRepeats(piece, wanted);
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
