// Converts a value of the sealed ledger's types to one of today's, by what the two have in common.
//
// Fields go by their numbers, and those of a plain struct count from 1. One that the old value
// lacks keeps its default. One that the new value lacks is dropped, if that has Tags.
#pragma once

#include <functional>

#include <boost/core/demangle.hpp>

#include "base/codec.h"
#include "ledger6/base/codec.h"

namespace sluice::migration {

namespace old = sluice_ledger6;

// A value without its type, so that the code is compiled for each type and not for each pair.
class OldValue {
 public:
  enum class Shape : std::uint8_t { kNumber, kBytes, kList, kOptional, kVariant, kRecord };
  // The number is a field's, or a variant's kind.
  using Visit = std::function<void(unsigned number, const OldValue& part)>;

  // It refers to `value`.
  template <class T>
  explicit OldValue(const T& value) : type_(&typeid(T)) {
    if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
      number_ = static_cast<std::uint64_t>(value);
    } else if constexpr (codec::kIs<T, std::chrono::duration>) {
      number_ = static_cast<std::uint64_t>(value.count());
    } else if constexpr (kIsBytes<T>) {
      shape_ = Shape::kBytes;
      bytes_ = std::as_bytes(std::span(value));
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      *this = OldValue(*value);
    } else {
      shape_ = ShapeOfWhole<T>();
      parts_ = [&value](const Visit& visit) { VisitParts(value, visit); };
    }
  }

  // Overwrites `value`, which has its defaults.
  template <class T>
  void Fill(T& value) const {
    if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
      value = static_cast<T>(number_);
      Expect<T>(shape_ == Shape::kNumber && static_cast<std::uint64_t>(value) == number_);
    } else if constexpr (codec::kIs<T, std::chrono::duration>) {
      Expect<T>(*type_ == typeid(T));
      value = T(static_cast<typename T::rep>(number_));
    } else if constexpr (kIsBytes<T>) {
      Expect<T>(shape_ == Shape::kBytes);
      const auto* first = reinterpret_cast<const typename T::value_type*>(bytes_.data());
      value.assign(first, first + bytes_.size());
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      using Held = std::remove_const_t<typename T::element_type>;
      value = std::make_shared<Held>(As<Held>());
    } else {
      Expect<T>(shape_ == ShapeOfWhole<T>());
      FillParts(value);
    }
  }

  template <class T>
  [[nodiscard]] T As() const {
    T value{};
    Fill(value);
    return value;
  }

  // Fills those of a record's fields whose address is `wanted`.
  template <class T>
  void FillFields(T& record, const auto& wanted) const {
    parts_([&](unsigned number, const OldValue& part) {
      bool known = codec::Tagged<T>;
      VisitFields(record, [&](unsigned its_number, auto& field) {
        if (its_number != number) return;
        known = true;
        if (wanted(&field)) part.Fill(field);
      });
      Expect<T>(known);
    });
  }

 private:
  template <class T>
  static constexpr bool kIsBytes = std::is_same_v<T, std::string> || std::is_base_of_v<Bytes, T>;

  template <class T>
  static constexpr Shape ShapeOfWhole() {
    if (codec::Collection<T>) return Shape::kList;
    if (codec::kIs<T, std::optional>) return Shape::kOptional;
    return codec::kIs<T, std::variant> ? Shape::kVariant : Shape::kRecord;
  }

  // Either ledger has its own Tags and Unsaved.
  template <class T>
  static void VisitFields(T& record, const auto& visit) {
    using Record = std::remove_const_t<T>;
    unsigned number = 0;
    if constexpr (codec::kIs<Record, std::pair>) {
      visit(1, record.first);
      visit(2, record.second);
    } else if constexpr (codec::FixedArray<Record>) {
      for (auto& item : record) visit(++number, item);
    } else if constexpr (codec::Tagged<Record>) {
      codec::Tags<Record>::Visit(record, visit);
    } else if constexpr (old::codec::Tagged<Record>) {
      old::codec::Tags<Record>::Visit(record, visit);
    } else if constexpr (!std::is_empty_v<Record>) {
      boost::pfr::for_each_field(record, [&]<class Field>(Field& field) {
        using Plain = std::remove_const_t<Field>;
        if constexpr (!codec::kIs<Plain, Unsaved> && !codec::kIs<Plain, old::Unsaved>) {
          visit(++number, field);
        }
      });
    }
  }

  template <class T>
  static void VisitParts(const T& whole, const Visit& visit) {
    const auto part = [&](unsigned number, const auto& value) { visit(number, OldValue(value)); };
    if constexpr (codec::Collection<T>) {
      for (const typename T::value_type& item : whole) part(0, item);
    } else if constexpr (codec::kIs<T, std::optional>) {
      if (whole) part(0, *whole);
    } else if constexpr (codec::kIs<T, std::variant>) {
      std::visit([&](const auto& held) { part(whole.index(), held); }, whole);
    } else {
      VisitFields(whole, part);
    }
  }

  template <class T>
  void FillParts(T& whole) const {
    if constexpr (codec::Collection<T>) {
      whole.clear();
      parts_([&](unsigned /*number*/, const OldValue& item) {
        if constexpr (requires { typename T::mapped_type; }) {
          whole.insert(
              item.template As<std::pair<typename T::key_type, typename T::mapped_type>>());
        } else {
          whole.insert(whole.end(), item.template As<typename T::value_type>());
        }
      });
      // The ledger counts its memory as that of decoded vectors.
      if constexpr (requires { whole.shrink_to_fit(); }) whole.shrink_to_fit();
    } else if constexpr (codec::kIs<T, std::optional>) {
      whole.reset();
      parts_([&](unsigned /*number*/, const OldValue& held) { held.Fill(whole.emplace()); });
    } else if constexpr (codec::kIs<T, std::variant>) {
      parts_([&](unsigned kind, const OldValue& held) {
        Expect<T>(kind < std::variant_size_v<T>);
        boost::mp11::mp_with_index<std::variant_size_v<T>>(
            kind, [&](auto index) { held.Fill(whole.template emplace<index>()); });
      });
    } else {
      FillFields(whole, [](const void* /*field*/) { return true; });
    }
  }

  template <class T>
  void Expect(bool fits) const {
    if (!fits) Misfit(*type_, typeid(T));
  }
  [[noreturn]] static void Misfit(const std::type_info& from, const std::type_info& to) {
    Panic(fmt::format("a stored {} does not fit {}: see sealed/README.md",
                      boost::core::demangle(from.name()), boost::core::demangle(to.name())));
  }

  const std::type_info* type_;
  Shape shape_ = Shape::kNumber;
  std::uint64_t number_ = 0;
  ByteView bytes_;
  std::function<void(const Visit&)> parts_;
};

}  // namespace sluice::migration
