// Values of any encodable type that, between them, set every field and take every alternative.
#pragma once

#include "base/codec.h"
#include "core/state.h"

namespace sluice::test {

class Examples {
 public:
  template <class T>
  std::vector<T> Of() {
    std::vector<T> examples;
    if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
      examples.push_back(Number<T>());
    } else if constexpr (codec::kIs<T, std::chrono::duration>) {
      examples.emplace_back(Number<typename T::rep>());
    } else if constexpr (codec::SelfPacking<T>) {
      examples.push_back(T({3, 4, 300}));
    } else if constexpr (requires { typename T::mapped_type; }) {
      for (auto& entry : Of<std::pair<typename T::key_type, typename T::mapped_type>>()) {
        examples.emplace_back().insert(std::move(entry));
      }
    } else if constexpr (codec::Collection<T>) {
      for (const auto& item : Of<typename T::value_type>()) {
        T& items = examples.emplace_back();
        items.insert(items.end(), item);
      }
    } else if constexpr (codec::FixedArray<T>) {
      examples.emplace_back().fill(Of<typename T::value_type>()[0]);
    } else if constexpr (codec::kIs<T, std::optional>) {
      for (auto& held : Of<typename T::value_type>()) examples.emplace_back(std::move(held));
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      using Held = std::remove_const_t<typename T::element_type>;
      for (const Held& held : Of<Held>()) examples.push_back(std::make_shared<Held>(held));
    } else if constexpr (codec::kIs<T, std::variant>) {
      boost::mp11::mp_for_each<T>([&]<class Kind>(const Kind&) {
        for (Kind& held : Of<Kind>()) examples.emplace_back(std::move(held));
      });
    } else {
      examples = OfStruct<T>();
    }
    return examples;
  }

 private:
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

  // Gives `use` a function that picks each field.
  template <class T>
  static void ForEachField(const auto& use) {
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>([&](auto field) {
      use([](T & value) -> auto& { return boost::pfr::get<decltype(field)::value>(value); });
    });
  }

  // As many as its richest field has.
  template <class T>
  std::vector<T> OfStruct() {
    std::vector<T> examples(1);
    const auto fill = [&](auto field_of) {
      const auto values = Of<std::remove_reference_t<decltype(field_of(examples[0]))>>();
      examples.resize(std::max(examples.size(), values.size()), T(examples[0]));
      for (std::size_t index = 0; index < examples.size(); ++index) {
        field_of(examples[index]) = values[index % values.size()];
      }
    };
    if constexpr (codec::kIs<T, std::pair>) {
      fill([](T & pair) -> auto& { return pair.first; });
      fill([](T & pair) -> auto& { return pair.second; });
    } else if constexpr (std::is_same_v<T, core::State>) {
      ForEachField<core::Overview>(fill);
      ForEachField<core::Records>(fill);
    } else if constexpr (!std::is_empty_v<T> && !codec::kIs<T, Unsaved>) {
      ForEachField<T>(fill);
    }
    return examples;
  }

  unsigned count_ = 0;
};

}  // namespace sluice::test
