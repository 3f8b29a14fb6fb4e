#include "catalog.h"

#include <functional>
#include <limits>
#include <numeric>
#include <ranges>

#include "base/checksum.h"

namespace sluice::adios {

DType DTypeFor(const std::string& type) {
  return WithType(type, []<class T> {
    if constexpr (std::is_same_v<T, std::string>) {
      return DType::kUint8;
    } else if constexpr (std::is_same_v<T, long double>) {
      static_assert(sizeof(T) == 16, "it travels as another type of its size");
      return DType::kComplex128;
    } else {
      return DTypeOf<T>();
    }
  });
}

bool IsInBytes(DType dtype, const ArraySpec& array) {
  return dtype == DType::kComplex128 && array.dtype == DType::kUint8 && !array.shape.empty() &&
         array.shape.back() == sizeof(long double);
}

Dims ShapeInElements(DType dtype, const ArraySpec& array) {
  return {array.shape.begin(), array.shape.end() - (IsInBytes(dtype, array) ? 1 : 0)};
}

sluice::Attribute OriginOf(const std::string& stream) {
  return sluice::Attribute::Of(std::string(kOriginAttribute),
                               ChecksumOf(std::as_bytes(std::span(stream))));
}

std::uint64_t ElementsIn(const Dims& count) {
  return std::reduce(count.begin(), count.end(), std::uint64_t{1}, std::multiplies());
}

void ClearPadding(const std::string& type, Bytes& elements) {
  constexpr std::size_t kUsed = 10;  // By x86's format, which has 64 digits.
  if (type != adios2::GetType<long double>() || std::numeric_limits<long double>::digits != 64) {
    return;
  }
  for (std::size_t at = 0; at < elements.size(); at += sizeof(long double)) {
    std::memset(&elements[at + kUsed], 0, sizeof(long double) - kUsed);
  }
}

std::vector<Attribute> AttributesOf(adios2::IO io) {
  std::vector<Attribute> attributes;
  for (const auto& [name, about] : io.AvailableAttributes()) {
    Attribute& attribute = attributes.emplace_back(Attribute{name, about.at("Type")});
    WithType(attribute.type, [&]<class T> {
      const adios2::Attribute<T> found = io.InquireAttribute<T>(attribute.name);
      attribute.is_value = found.IsValue();
      const std::vector<T> values = found.Data();
      if constexpr (std::is_same_v<T, std::string>) {
        attribute.strings = values;
      } else {
        const ByteView bytes = std::as_bytes(std::span(values));
        attribute.numbers.assign(bytes.begin(), bytes.end());
        ClearPadding(attribute.type, attribute.numbers);
      }
    });
  }
  return attributes;
}

void Define(const Attribute& attribute, adios2::IO io) {
  WithType(attribute.type, [&]<class T> {
    std::vector<T> values;
    if constexpr (std::is_same_v<T, std::string>) {
      values = attribute.strings;
    } else {
      for (ByteView rest = attribute.numbers; rest.size() >= sizeof(T);
           rest = rest.subspan(sizeof(T))) {
        values.push_back(ElementOf<T>(rest));
      }
    }
    // It is changed in place, so that the program's handles stay valid.
    constexpr bool kModifiable = true;
    if (io.AttributeType(attribute.name) != attribute.type) io.RemoveAttribute(attribute.name);
    if (attribute.is_value) {
      io.DefineAttribute<T>(attribute.name, values.at(0), "", "/", kModifiable);
    } else {
      io.DefineAttribute<T>(attribute.name, values.data(), values.size(), "", "/", kModifiable);
    }
  });
}

Memory MemoryOf(const Dims& count, const Box& larger, std::size_t element_bytes) {
  const Box within = larger.count.empty() ? Box{Dims(count.size()), count} : larger;
  if (within.start.size() != count.size() || within.count.size() != count.size()) {
    Refuse("a memory selection has {} axes, and its variable {}", within.count.size(),
           count.size());
  }
  Memory memory{.strides = std::vector<std::int64_t>(count.size())};
  auto stride = static_cast<std::int64_t>(element_bytes);
  for (std::size_t axis = count.size(); axis-- > 0;) {
    if (within.start[axis] + count[axis] > within.count[axis]) {
      Refuse("a selection does not fit in its memory selection");
    }
    memory.strides[axis] = stride;
    memory.offset += stride * static_cast<std::int64_t>(within.start[axis]);
    stride *= static_cast<std::int64_t>(within.count[axis]);
  }
  return memory;
}

}  // namespace sluice::adios
