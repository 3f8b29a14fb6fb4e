#include "archive/storage.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/integer.hpp>

#include "archive/with_type.h"
#include "packing/conversion.h"

namespace sluice::archive {
namespace {

template <std::integral T>
constexpr int kWideBits = std::min<int>(16 * sizeof(T), 64);
template <std::integral T>
using Wide = std::conditional_t<std::is_signed_v<T>, typename boost::int_t<kWideBits<T>>::exact,
                                typename boost::uint_t<kWideBits<T>>::exact>;

template <std::integral T>
Wide<T> MarkOf(std::uint64_t of_step) {
  if (sizeof(T) == sizeof of_step) return static_cast<Wide<T>>(of_step);
  return std::min<std::uint64_t>(std::numeric_limits<Wide<T>>::max(), kUsualMark);
}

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

// Unless puts narrow it, one beyond the range of float32 stays as it is, since zeros or infinities
// would pass for it.
double MarkAsHeld(const ArraySpec& spec, double mark) {
  if (IsShortFloat(spec.dtype) || spec.convertible) return packing::NarrowedMark(spec.dtype, mark);
  const auto rounded = static_cast<float>(mark);
  return rounded == 0 || std::isinf(rounded) ? mark : rounded;
}

// Empty if no element of that type is the number.
Bytes IntegerElement(DType dtype, long double number) {
  return WithType(dtype, [&]<class T>(T) -> Bytes {
    if constexpr (std::integral<T>) {
      using Limits = std::numeric_limits<T>;
      const bool fits = number >= Limits::min() && number <= Limits::max();
      if (fits && std::trunc(number) == number) return FillValue(static_cast<T>(number));
    }
    return {};
  });
}

// It stays as it is unless `element_for` gives an element of that type for each number.
void ConvertNumbers(Attribute& attribute, DType dtype, auto element_for) {
  Bytes elements;
  const std::size_t count = attribute.numbers.size() / SizeOf(attribute.dtype);
  WithType(attribute.dtype, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) {
      for (std::size_t index = 0; index < count; ++index) {
        std::ranges::copy(element_for(ElementOf<T>(attribute.numbers, index)),
                          std::back_inserter(elements));
      }
    }
    return true;
  });
  if (elements.size() != count * SizeOf(dtype)) return;
  attribute.dtype = dtype;
  attribute.numbers = std::move(elements);
}

}  // namespace

std::uint64_t DrawMark(std::uint64_t fingerprint) {
  constexpr std::uint64_t kLeast = std::uint64_t{1} << 52U;
  return kLeast + HashOf(fingerprint) % kLeast;
}

// Each unsigned type follows the signed one of its width.
DType TypeAsRead(const ArraySpec& spec) {
  const Attribute* const said = FindAttribute(spec.attributes, "_Unsigned");
  if (said == nullptr || said->texts.size() != 1 || !IsInteger(spec.dtype)) return spec.dtype;
  const auto number = static_cast<unsigned>(spec.dtype);
  if (said->texts.front() == "true") return DType(number | 1U);
  return said->texts.front() == "false" ? DType(number & ~1U) : spec.dtype;
}

std::vector<Attribute> AttributesAsRead(const ArraySpec& spec) {
  std::vector<Attribute> attributes = spec.attributes;
  const DType read = TypeAsRead(spec);
  for (Attribute& each : attributes) {
    if (each.is_text || (each.name != "_FillValue" && each.name != "missing_value")) continue;
    if (IsShortFloat(spec.dtype) || spec.dtype == DType::kFloat32) {
      ConvertNumbers(each, DType::kFloat64, [&](long double mark) {
        return FillValue(MarkAsHeld(spec, static_cast<double>(mark)));
      });
    } else if (read != spec.dtype) {
      ConvertNumbers(each, read, [&](long double mark) {
        const Bytes element = IntegerElement(read, mark);
        return element.empty() ? IntegerElement(spec.dtype, mark) : element;
      });
    }
  }
  return attributes;
}

std::vector<Attribute> StoredAttributes(const ArraySpec& spec, const Bytes& fill) {
  std::vector<Attribute> attributes = AttributesAsRead(spec);
  const auto own = std::ranges::find(attributes, "_FillValue", &Attribute::name);
  if (own != attributes.end() && IsInteger(spec.dtype) && (fill.empty() || fill == own->numbers)) {
    *own = *FindAttribute(spec.attributes, own->name);
  }
  return attributes;
}

Bytes MarkInAttributes(const ArraySpec& spec) {
  for (const char* name : {"_FillValue", "missing_value"}) {
    const Attribute* const attribute = FindAttribute(spec.attributes, name);
    if (attribute == nullptr || attribute->numbers.empty() || !IsInteger(spec.dtype)) continue;
    Bytes element = WithType(attribute->dtype, [&]<class Given>(Given) {
      if constexpr (std::is_arithmetic_v<Given>) {
        return IntegerElement(spec.dtype, ElementOf<Given>(attribute->numbers, 0));
      }
      return Bytes();
    });
    if (!element.empty()) return element;
  }
  return {};
}

Bytes OwnMark(const ArraySpec& spec) {
  Bytes named = MarkInAttributes(spec);
  const bool is_time = spec.dtype == DType::kInt64 && boost::contains(spec.units, " since ");
  return named.empty() && is_time ? FillValue(std::numeric_limits<std::int64_t>::min()) : named;
}

Storage::Storage(const ArraySpec& spec, Bytes mark)
    : declared_(spec.dtype),
      stored_(declared_ == DType::kBool ? DType::kUint8 : declared_),
      fill_(std::move(mark)),
      fill_is_reserved_(fill_ != OwnMark(spec)) {}

Storage::Storage(const Manifest& manifest, std::size_t array)
    : Storage(manifest.declaration.arrays[array], manifest.HasHoles(array), manifest.mark) {
  // Mending must write the bytes that the checksums are of, and format 1 ignored that attribute.
  if (manifest.Filled(array).of_format_1) is_unsigned_ = false;
}

Storage::Storage(const ArraySpec& spec, bool has_holes, std::uint64_t mark)
    : declared_(spec.dtype), stored_(declared_), is_unsigned_(TypeAsRead(spec) > spec.dtype) {
  // A declared fill value marks what is missing, unless it is zero or true, which may well be data.
  if (declared_ != DType::kBool &&
      std::ranges::any_of(spec.fill, [](std::byte part) { return part != std::byte{}; })) {
    fill_ = spec.fill;
  } else if (has_holes) {
    fill_ = WithType(declared_, [&]<class T>(T) {
      if constexpr (std::integral<T>) {
        stored_ = DTypeOf<Wide<T>>();
        marked_ = true;
        return FillValue(MarkOf<T>(mark));
      } else {
        return FillValue(T(std::numeric_limits<float>::quiet_NaN()));
      }
    });
  }
  if (declared_ != DType::kBfloat16) return;
  stored_ = DType::kFloat32;
  if (!fill_.empty()) fill_ = FillValue<float>(ElementOf<Bfloat16>(fill_, 0));
}

void Storage::Prepare(ByteSpan chunk) const {
  FillWith(ByteView(fill_).subspan(declared_ == DType::kBfloat16 ? fill_.size() / 2 : 0), chunk);
}

void FillWith(ByteView element, ByteSpan chunk) {
  if (element.empty()) return void(std::memset(chunk.data(), 0, chunk.size()));
  std::ranges::copy(element, chunk.begin());
  for (std::size_t done = element.size(); done < chunk.size(); done *= 2) {
    std::memcpy(&chunk[done], chunk.data(), std::min(done, chunk.size() - done));
  }
}

bool Storage::Encode(ByteSpan chunk, const std::function<std::vector<bool>()>& put) const {
  if (declared_ == DType::kBfloat16) {
    for (std::size_t index = chunk.size() / sizeof(float); index-- > 0;) {
      SetElement<float>(chunk, index, ElementOf<Bfloat16>(chunk, index));
    }
  }
  if (!marked_ && !fill_is_reserved_) return true;
  const std::vector<bool> is_data = put();
  return WithType(declared_, [&]<class T>(T) {
    bool distinct = true;
    if constexpr (std::integral<T>) {
      if (fill_is_reserved_) {
        const T reserved = ElementOf<T>(fill_, 0);
        for (std::size_t index = 0; distinct && index < is_data.size(); ++index) {
          distinct = ElementOf<T>(chunk, index) != reserved || !is_data[index];
        }
        return distinct;
      }
      const auto mark = ElementOf<Wide<T>>(fill_, 0);
      // From the end, so that no element is overwritten before it is read.
      for (std::size_t index = is_data.size(); index-- > 0;) {
        const T narrow = ElementOf<T>(chunk, index);
        const Wide<T> wide =
            is_unsigned_ ? static_cast<Wide<T>>(static_cast<std::make_unsigned_t<T>>(narrow))
                         : Wide<T>{narrow};
        const Wide<T> value = is_data[index] ? wide : mark;
        if (is_data[index] && value == mark) distinct = false;
        SetElement(chunk, index, value);
      }
    }
    return distinct;
  });
}

void Storage::Decode(ByteSpan chunk) const {
  if (stored_ == declared_) return;
  WithType(declared_, [&]<class T>(T) {
    if constexpr (std::integral<T>) {
      for (std::size_t index = 0; index < chunk.size() / sizeof(Wide<T>); ++index) {
        SetElement(chunk, index, static_cast<T>(ElementOf<Wide<T>>(chunk, index)));
      }
    } else if constexpr (std::is_same_v<T, Bfloat16>) {
      for (std::size_t index = 0; index < chunk.size() / sizeof(float); ++index) {
        SetElement(chunk, index, ElementOf<T>(chunk, 2 * index + 1));
      }
    }
    return true;
  });
}

}  // namespace sluice::archive
