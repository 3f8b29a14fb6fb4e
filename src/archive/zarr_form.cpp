#include "archive/zarr_form.h"

#include <algorithm>
#include <limits>

#include "archive/record_json.h"
#include "archive/with_type.h"
#include "packing/marks.h"
#include "packing/unaligned.h"

namespace sluice::archive {
namespace {

// Each integer type comes two before the one that is twice as wide.
DType WiderThan(DType integer) {
  if (integer == DType::kBool) return DType::kUint16;
  return SizeOf(integer) < sizeof(std::uint64_t) ? DType(static_cast<int>(integer) + 2) : integer;
}

template <class Short>
ZarrForm AsFloat32(const Bytes& fill) {
  if (fill.empty()) return {DType::kFloat32};
  return {DType::kFloat32, FillValue<float>(packing::Load<Short>(fill.data()))};
}

ZarrForm AsZarrHoldsIt(DType dtype, const Bytes& fill) {
  return dtype == DType::kBfloat16 ? AsFloat32<Bfloat16>(fill) : ZarrForm{dtype, fill};
}

bool IsScaledHalf(const ArraySpec& array) {
  return array.dtype == DType::kFloat16 &&
         (FindAttribute(array.attributes, "scale_factor") != nullptr ||
          FindAttribute(array.attributes, "add_offset") != nullptr);
}

ZarrForm WithNewMark(DType dtype, std::uint64_t drawn) {
  const bool is_whole = IsInteger(dtype) || dtype == DType::kBool;
  const DType stored = is_whole ? WiderThan(dtype) : dtype;
  return AsZarrHoldsIt(
      stored, WithType(stored, [&]<class T>(T) -> Bytes {
        if constexpr (std::integral<T>) {
          const auto most = static_cast<std::uint64_t>(std::numeric_limits<T>::max());
          return FillValue(static_cast<T>(stored == dtype ? drawn : std::min(most, kUsualMark)));
        } else {
          return FillValue(T(std::numeric_limits<float>::quiet_NaN()));
        }
      }));
}

ZarrForm WithoutOwnMark(const ArraySpec& array, bool has_holes, std::uint64_t drawn) {
  if (packing::FillIsMark(array)) return AsZarrHoldsIt(array.dtype, array.fill);
  if (!has_holes) return AsZarrHoldsIt(array.dtype, {});
  const bool widens = SizeOf(array.dtype) < sizeof drawn;
  return WithNewMark(widens ? packing::TypeAsRead(array) : array.dtype, drawn);
}

}  // namespace

std::uint64_t DrawMark(std::uint64_t fingerprint) {
  constexpr std::uint64_t kLeast = std::uint64_t{1} << 52U;
  return kLeast + HashOf(fingerprint) % kLeast;
}

ZarrForm ZarrForm::For(const ArraySpec& array, bool has_holes, std::uint64_t drawn) {
  if (array.dtype == DType::kText) return {array.dtype};
  const std::vector<Bytes> marks = packing::StoredMarks(array);
  if (!marks.empty() && array.dtype != DType::kBool) return AsZarrHoldsIt(array.dtype, marks[0]);
  const ZarrForm form = WithoutOwnMark(array, has_holes, drawn);
  return IsScaledHalf(array) ? AsFloat32<Float16>(form.fill) : form;
}

ZarrForm ZarrForm::Unrecorded(const ArraySpec& array, bool has_holes, std::uint64_t drawn) {
  const bool has_fill =
      std::ranges::any_of(array.fill, [](std::byte part) { return part != std::byte{}; });
  if (has_fill && array.dtype != DType::kBool) return AsZarrHoldsIt(array.dtype, array.fill);
  return has_holes ? WithNewMark(array.dtype, drawn) : AsZarrHoldsIt(array.dtype, {});
}

Json ZarrForm::ToJson() const { return {{"dtype", DTypeName(dtype)}, {"fill", Hex(fill)}}; }

ZarrForm ZarrForm::From(const Json& json, const ArraySpec& array) {
  ZarrForm form{DTypeFrom(json.at("dtype")), BytesFrom(json.at("fill"))};
  const bool is_plain = form.dtype == AsZarrHoldsIt(array.dtype, {}).dtype ||
                        (form.dtype == DType::kFloat32 && IsScaledHalf(array));
  const bool makes_room = form.dtype == WithNewMark(array.dtype, 0).dtype ||
                          form.dtype == WithNewMark(packing::TypeAsRead(array), 0).dtype ||
                          (form.dtype == DType::kUint8 && array.dtype == DType::kBool);
  if (form.fill.empty() ? is_plain
                        : (is_plain || makes_room) && form.fill.size() == SizeOf(form.dtype)) {
    return form;
  }
  throw std::runtime_error("an array's stored type does not go with its declared one");
}

}  // namespace sluice::archive
