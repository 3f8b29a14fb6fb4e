// Named values that describe a step or an array, as in netCDF.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sluice/dtype.h"

namespace sluice {

// A number, a text, or a list of either. Numbers keep their type, which must be one that netCDF
// has, or complex. Of() makes a bool a uint8, and a float of 16 bits a float32.
struct Attribute {
  std::string name;
  bool is_text = false;
  bool is_list = false;              // Otherwise it has exactly one value.
  DType dtype = DType::kUint8;       // Of `numbers`, and left as it is for texts.
  std::vector<std::byte> numbers{};  // Packed.
  std::vector<std::string> texts{};  // Any bytes but NUL.
  bool operator==(const Attribute&) const = default;

  // `value` is a number or a text, or a std::vector of either.
  template <class T>
  [[nodiscard]] static Attribute Of(std::string name, const T& value) {
    Attribute attribute{std::move(name)};
    if constexpr (std::is_convertible_v<T, std::string_view> || !std::ranges::range<T>) {
      attribute.Hold(std::span(&value, 1));
    } else {
      attribute.is_list = true;
      attribute.Hold(std::span(value));
    }
    return attribute;
  }

  // Nothing unless it holds numbers of just this type.
  template <class T>
  [[nodiscard]] std::optional<std::vector<T>> Numbers() const {
    if (is_text || dtype != DTypeOf<T>()) return std::nullopt;
    std::vector<T> values(numbers.size() / sizeof(T));
    std::ranges::copy(std::span(numbers).first(values.size() * sizeof(T)),
                      std::as_writable_bytes(std::span(values)).begin());
    return values;
  }

 private:
  template <class T, std::size_t kExtent>
  void Hold(std::span<const T, kExtent> values) {
    if constexpr (std::is_convertible_v<const T&, std::string_view>) {
      is_text = true;
      for (const std::string_view text : values) texts.emplace_back(text);
    } else if constexpr (IsShortFloat(DTypeOf<T>())) {
      const std::vector<float> wide(values.begin(), values.end());
      Hold(std::span(wide));
    } else {
      dtype = std::is_same_v<T, bool> ? DType::kUint8 : DTypeOf<T>();
      const auto bytes = std::as_bytes(values);
      numbers.assign(bytes.begin(), bytes.end());
    }
  }
};

// Null if there is none of that name.
[[nodiscard]] inline const Attribute* FindAttribute(std::span<const Attribute> attributes,
                                                    std::string_view name) {
  const auto found = std::ranges::find(attributes, name, &Attribute::name);
  return found != attributes.end() ? &*found : nullptr;
}

}  // namespace sluice
