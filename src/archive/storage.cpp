#include "archive/storage.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/integer.hpp>

#include "archive/with_type.h"
#include "geometry/box.h"
#include "packing/marks.h"

namespace sluice::archive {
namespace {

template <std::integral T>
using Wide = boost::int_t<std::min<int>(16 * sizeof(T), 64)>::exact;

template <class T>
T ElementOf(ByteView chunk, std::size_t index) {
  T value;
  std::memcpy(&value, &chunk[index * sizeof value], sizeof value);
  return value;
}

template <class T>
void SetElement(ByteSpan chunk, std::size_t index, T value) {
  std::memcpy(&chunk[index * sizeof value], &value, sizeof value);
}

template <class Short>
void WidenToFloats(ByteSpan chunk) {
  for (std::size_t index = chunk.size() / sizeof(float); index-- > 0;) {
    SetElement<float>(chunk, index, ElementOf<Short>(chunk, index));
  }
}

// The float16 that became a float with these bits. A conversion would quieten a signalling NaN.
std::uint16_t HalfBitsOf(std::uint32_t bits) {
  if ((bits & 0x7fff'ffffU) <= 0x7f80'0000U) return Float16(std::bit_cast<float>(bits)).bits;
  return static_cast<std::uint16_t>((bits >> 16U & 0x8000U) | (bits >> 13U & 0x7fffU));
}

// A float that no element stands for stays as it is. Such an integer is left out.
void ShowAsRead(const ArraySpec& spec, Attribute& marks) {
  const DType real = spec.dtype == DType::kComplex64 ? DType::kFloat32 : spec.dtype;
  const bool is_narrow_float = IsShortFloat(real) || real == DType::kFloat32;
  if (IsComplex(marks.dtype) || (!is_narrow_float && packing::TypeAsRead(spec) == spec.dtype))
    return;
  Bytes shown;
  packing::ForEachNumber(&marks, [&](DType dtype, ByteView mark) {
    Bytes element = packing::StoredMark(spec, dtype, mark);
    if (is_narrow_float) {
      element = FillValue(static_cast<double>(element.empty() ? packing::RealOf(dtype, mark)
                                                              : packing::RealOf(real, element)));
    }
    std::ranges::copy(element, std::back_inserter(shown));
  });
  if (shown.empty()) return;
  marks.dtype = is_narrow_float ? DType::kFloat64 : packing::TypeAsRead(spec);
  marks.numbers = std::move(shown);
}

}  // namespace

std::vector<Attribute> StoredAttributes(const ArraySpec& spec, const Bytes& fill) {
  std::vector<Attribute> attributes = spec.attributes;
  for (Attribute& each : attributes) {
    if (each.is_text || std::ranges::count(packing::kMarkAttributes, each.name) == 0) continue;
    ShowAsRead(spec, each);
    // Readers give Zarr's fill value its sign themselves.
    const bool is_fill = each.name == "_FillValue" && each.numbers == fill;
    if (is_fill && each.dtype == packing::TypeAsRead(spec)) each.dtype = spec.dtype;
  }
  return attributes;
}

std::vector<Bytes> OwnMarks(const ArraySpec& spec) {
  std::vector<Bytes> marks = packing::StoredMarks(spec);
  if (spec.dtype == DType::kInt64 && boost::contains(spec.units, " since ")) {
    marks.push_back(FillValue(std::numeric_limits<std::int64_t>::min()));
  }
  return marks;
}

bool HasStatistics(const ArraySpec& spec) {
  return !IsComplex(spec.dtype) && spec.dtype != DType::kText &&
         geometry::Elements(spec.shape) > 0 &&
         packing::StoredMarks(spec).size() <= packing::kMostMarks;
}

Storage::Storage(const ArraySpec& spec, ZarrForm form)
    : declared_(spec.dtype),
      stored_(form.dtype),
      widened_from_(packing::TypeAsRead(spec)),
      fill_(std::move(form.fill)),
      fill_is_reserved_(IsInteger(stored_) && fill_.size() == SizeOf(declared_) &&
                        std::ranges::count(OwnMarks(spec), fill_) == 0) {
  if (DTypeName(stored_).starts_with('u')) widened_from_ = std::max(widened_from_, declared_);
}

Storage::Storage(const Manifest& manifest, std::size_t array)
    : Storage(manifest.declaration.arrays[array], manifest.FormOf(array)) {
  // Mending must write the bytes that the checksums are of, and format 1 ignored `_Unsigned`.
  if (manifest.Filled(array).of_format_1) widened_from_ = declared_;
}

Bytes Storage::Stored(Bytes element) const {
  element.resize(SizeOf(stored_));
  std::ignore = Encode(element, [] { return std::vector{true}; });
  return element;
}

void Storage::Prepare(ByteSpan chunk) const {
  Bytes element = fill_;
  if (IsShortFloat(declared_) && !element.empty()) {
    Decode(element);
    element.resize(SizeOf(declared_));
  }
  FillWith(element, chunk);
}

void FillWith(ByteView element, ByteSpan chunk) {
  if (element.empty()) return void(std::memset(chunk.data(), 0, chunk.size()));
  std::ranges::copy(element, chunk.begin());
  for (std::size_t done = element.size(); done < chunk.size(); done *= 2) {
    std::memcpy(&chunk[done], chunk.data(), std::min(done, chunk.size() - done));
  }
}

bool Storage::Encode(ByteSpan chunk, const std::function<std::vector<bool>()>& put) const {
  if (declared_ == DType::kBfloat16) WidenToFloats<Bfloat16>(chunk);
  if (declared_ == DType::kFloat16 && stored_ != declared_) WidenToFloats<Float16>(chunk);
  const bool widens = IsInteger(stored_) && SizeOf(stored_) > SizeOf(declared_);
  if (widens) Widen(chunk, put());
  if (!fill_is_reserved_) return true;
  const std::vector<bool> is_data = put();
  return WithType(declared_, [&]<class T>(T) {
    if constexpr (std::integral<T>) {
      const T reserved = ElementOf<T>(fill_, 0);
      for (std::size_t index = 0; index < is_data.size(); ++index) {
        if (ElementOf<T>(chunk, index) == reserved && is_data[index]) return false;
      }
    }
    return true;
  });
}

void Storage::Widen(ByteSpan chunk, const std::vector<bool>& is_data) const {
  WithType(widened_from_, [&]<class T>(T) {
    if constexpr (std::integral<T>) {
      const auto mark = ElementOf<Wide<T>>(fill_, 0);
      // From the end, so that no element is overwritten before it is read.
      for (std::size_t index = is_data.size(); index-- > 0;) {
        const auto value = static_cast<Wide<T>>(+ElementOf<T>(chunk, index));
        SetElement(chunk, index, is_data[index] ? value : mark);
      }
    }
    return true;
  });
}

void Storage::Decode(ByteSpan chunk) const {
  if (SizeOf(stored_) == SizeOf(declared_)) return;
  WithType(declared_, [&]<class T>(T) {
    if constexpr (std::integral<T>) {
      for (std::size_t index = 0; index < chunk.size() / sizeof(Wide<T>); ++index) {
        SetElement(chunk, index, static_cast<T>(ElementOf<Wide<T>>(chunk, index)));
      }
    } else if constexpr (std::is_same_v<T, Bfloat16>) {
      for (std::size_t index = 0; index < chunk.size() / sizeof(float); ++index) {
        SetElement(chunk, index, ElementOf<T>(chunk, 2 * index + 1));
      }
    } else if constexpr (std::is_same_v<T, Float16>) {
      for (std::size_t index = 0; index < chunk.size() / sizeof(float); ++index) {
        SetElement(chunk, index, HalfBitsOf(ElementOf<std::uint32_t>(chunk, index)));
      }
    }
    return true;
  });
}

}  // namespace sluice::archive
