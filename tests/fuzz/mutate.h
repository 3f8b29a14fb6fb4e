// Changes one field of anything that base/codec.h encodes. Changing the encoded bytes instead
// nearly always breaks a length, and so tests only the decoder.
#pragma once

#include <map>

#include "base/codec.h"
#include "sim/fakes/rng.h"

namespace sluice::fuzz {

class Mutator {
 public:
  explicit Mutator(std::uint64_t seed) : rng_(seed) {}

  template <class T>
  void Change(T& value) {
    using codec::kIs;
    if constexpr (std::is_same_v<T, bool>) {
      value = !value;
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(Near(static_cast<std::uint64_t>(value)));
    } else if constexpr (kIs<T, std::chrono::duration>) {
      value = T(Near(value.count()));
    } else if constexpr (codec::SelfPacking<T>) {
      Bytes packed = value.Packed();
      Change(packed);
      value = T::Unpack(packed).value_or(T());
    } else if constexpr (kIs<T, std::map>) {
      std::vector<std::pair<typename T::key_type, typename T::mapped_type>> items(value.begin(),
                                                                                  value.end());
      ChangeList(items);
      value = T(items.begin(), items.end());
    } else if constexpr (codec::Collection<T>) {
      std::vector<typename T::value_type> items(value.begin(), value.end());
      ChangeList(items);
      if (items.size() <= value.max_size()) value = T(items.begin(), items.end());
    } else if constexpr (codec::FixedArray<T>) {
      Change(value[Below(value.size())]);
    } else if constexpr (kIs<T, std::pair>) {
      Below(2) == 0 ? Change(value.first) : Change(value.second);
    } else if constexpr (kIs<T, std::optional>) {
      if (!value) value = typename T::value_type{};
      Rarely() ? value.reset() : Change(*value);
    } else if constexpr (kIs<T, std::variant>) {
      if (Rarely()) ChangeKind(value);
      std::visit([this](auto& held) { this->Change(held); }, value);
    } else if constexpr (!std::is_empty_v<T>) {
      constexpr std::size_t kFields = boost::pfr::tuple_size_v<T>;
      boost::mp11::mp_with_index<kFields>(
          Below(kFields), [&](auto field) { this->Change(boost::pfr::get<field>(value)); });
    }
  }

 private:
  std::uint64_t Below(std::uint64_t limit) { return rng_.Next() % limit; }
  bool Rarely() { return Below(8) == 0; }

  // A neighbour, a small number, or a neighbour of a power of two or of its negation.
  std::uint64_t Near(std::uint64_t value) {
    const std::uint64_t nudge = Below(3) - 1;
    const std::uint64_t power = std::uint64_t{1} << Below(64);
    const std::array choices{value + 1, value - 1,     Below(2),     Below(8),
                             nudge,     power + nudge, nudge - power};
    return choices[Below(choices.size())];
  }

  template <class Item>
  void ChangeList(std::vector<Item>& items) {
    if (items.empty()) items = std::vector<Item>(1);
    const auto any = [&] { return items.begin() + Below(items.size()); };
    if (Rarely()) {
      items.erase(any());
    } else if (Rarely()) {
      Item copy = *any();
      items.insert(items.begin() + Below(items.size() + 1), std::move(copy));
    } else if (Rarely()) {
      std::iter_swap(any(), any());
    } else {
      Change(*any());
    }
  }

  template <class... Kinds>
  void ChangeKind(std::variant<Kinds...>& value) {
    boost::mp11::mp_with_index<sizeof...(Kinds)>(Below(sizeof...(Kinds)), [&](auto kind) {
      value = std::variant_alternative_t<kind, std::variant<Kinds...>>{};
    });
  }

  sim::Rng rng_;
};

}  // namespace sluice::fuzz
