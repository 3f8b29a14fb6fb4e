// Values of any encodable type that, between them, set every field and take every alternative.
#pragma once

#include "base/codec.h"
#include "core/records/state.h"

namespace sluice::test {

class Examples {
 public:
  template <class T>
  static std::vector<T> Of() {
    std::vector<T> examples(ExtentOf<T>().examples);
    for (std::size_t index = 0; index < examples.size(); ++index) {
      Examples().Fill(examples[index], index);
    }
    return examples;
  }

 private:
  struct Extent {
    std::size_t examples;
    unsigned numbers;  // that one pass over the type draws
  };

  template <class T>
  static Extent ExtentOf() {
    static const Extent extent = [] {
      Examples pass;
      T value{};  // NOLINT(bugprone-invalid-enum-default-initialization)
      const std::size_t examples = pass.Fill(value, 0);
      return Extent{examples, pass.count_};
    }();
    return extent;
  }

  // Returns how many examples T has. It works in place, since lists and copies of every part of the
  // ledger take minutes to compile.
  template <class T>
  std::size_t Fill(T& value, std::size_t index) {
    if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
      value = Number<T>();
    } else if constexpr (codec::kIs<T, std::chrono::duration>) {
      value = T(Number<typename T::rep>());
    } else if constexpr (codec::SelfPacking<T>) {
      value = T({3, 4, 300});
    } else if constexpr (requires { typename T::mapped_type; }) {
      return FillWithOne<std::pair<typename T::key_type, typename T::mapped_type>>(value, index);
    } else if constexpr (codec::Collection<T>) {
      return FillWithOne<typename T::value_type>(value, index);
    } else if constexpr (codec::FixedArray<T>) {
      typename T::value_type item{};
      Fill(item, 0);
      value.fill(item);
    } else if constexpr (codec::kIs<T, std::optional>) {
      return Fill(value.emplace(), index);
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      const auto held = std::make_shared<std::remove_const_t<typename T::element_type>>();
      value = held;
      return Fill(*held, index);
    } else if constexpr (codec::kIs<T, std::variant>) {
      return FillVariant(value, index);
    } else if constexpr (!std::is_empty_v<T> && !codec::kIs<T, Unsaved>) {
      return FillStruct(value, index);
    }
    return 1;
  }

  // As large as fits, so that a change of width shows too.
  template <class T>
  T Number() {
    if constexpr (std::is_enum_v<T>) {
      return static_cast<T>(Number<std::underlying_type_t<T>>());
    } else if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, char>) {
      return 1;
    } else {
      return std::numeric_limits<T>::max() - ++count_ % 100;
    }
  }

  template <class Item, class T>
  std::size_t FillWithOne(T& items, std::size_t index) {
    Item item{};
    const std::size_t examples = Fill(item, index);
    items.clear();
    if constexpr (requires { items.push_back(std::move(item)); }) {
      items.push_back(std::move(item));
    } else {
      items.insert(items.end(), std::move(item));
    }
    return examples;
  }

  // The examples of each alternative in turn.
  template <class... Kinds>
  std::size_t FillVariant(std::variant<Kinds...>& value, std::size_t index) {
    std::size_t examples = 0;
    const auto pass = [&]<class Kind>(std::type_identity<Kind>) {
      const Extent extent = ExtentOf<Kind>();
      if (index >= examples && index < examples + extent.examples) {
        Fill(value.template emplace<Kind>(), index - examples);
      } else {
        count_ += extent.numbers;
      }
      examples += extent.examples;
    };
    (pass(std::type_identity<Kinds>()), ...);
    return examples;
  }

  // As many as its richest field has.
  template <class T>
  std::size_t FillStruct(T& value, std::size_t index) {
    std::size_t examples = 1;
    const auto fill = [&]<class Field>(Field& field) {
      const std::size_t own = ExtentOf<Field>().examples;
      examples = std::max(examples, own);
      Fill(field, index < examples ? index % own : 0);
    };
    if constexpr (codec::kIs<T, std::pair>) {
      fill(value.first);
      fill(value.second);
    } else if constexpr (codec::Tagged<T>) {
      // By their numbers, since the order of such members is no part of the encoding.
      codec::Tags<T>::Visit(value, [&](unsigned /*tag*/, auto& field) { fill(field); });
    } else {
      boost::pfr::for_each_field(value, fill);
    }
    return examples;
  }

  unsigned count_ = 0;
};

}  // namespace sluice::test
