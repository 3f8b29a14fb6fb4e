// The one encoding of wire messages, log entries and snapshots. See docs/formats.md.
//
// A struct is its fields in order, so changing one changes the format: raise the version with it.
// Decoding checks every length against the input, and so is safe on bytes from anywhere.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/basics.h"
#include "sluice/dims.h"

namespace sluice {

// A field that is left out of the encoding, because it can be worked out from the others.
template <class T>
struct Unsaved {
  T value{};
  T* operator->() { return &value; }
  const T* operator->() const { return &value; }
};

namespace codec {

// A claimed length reserves only so much: memory grows with what really follows.
inline constexpr std::size_t kTrustedLength = 4096;

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
concept Collection = requires(T items) {
  items.size();
  items.clear();
};
template <class T>
concept Hashed = requires {
  typename T::hasher;
};
template <class T>
concept ByteString = std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>;
template <class T>
concept FixedArray = requires(T items) {
  items.fill(items[0]);
};

class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  template <class T>
  void Write(const T& value) {
    if constexpr (std::is_same_v<T, std::byte>) {
      out_.push_back(value);
    } else if constexpr (std::is_enum_v<T>) {
      Write(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_integral_v<T>) {
      Varint(static_cast<std::uint64_t>(value));
    } else if constexpr (kIs<T, std::chrono::duration>) {
      Write(value.count());
    } else if constexpr (ByteString<T>) {
      Varint(value.size());
      const ByteView bytes = std::as_bytes(std::span(value));
      out_.insert(out_.end(), bytes.begin(), bytes.end());
    } else if constexpr (Hashed<T>) {
      WriteByKey(value);
    } else if constexpr (Collection<T> || FixedArray<T>) {
      if constexpr (Collection<T>) Varint(value.size());
      for (const typename T::value_type& item : value) Write(item);
    } else if constexpr (kIs<T, std::pair>) {
      Write(value.first);
      Write(value.second);
    } else if constexpr (kIs<T, std::optional>) {
      Write(value.has_value());
      if (value) Write(*value);
    } else if constexpr (kIs<T, std::shared_ptr>) {
      Write(*value);
    } else if constexpr (kIs<T, std::variant>) {
      Varint(value.index());
      std::visit([this](const auto& held) { this->Write(held); }, value);
    } else if constexpr (!std::is_empty_v<T> && !kIs<T, Unsaved>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->Write(field); });
    }
  }

 private:
  // So that equal maps have equal encodings.
  template <class Map>
  void WriteByKey(const Map& map) {
    std::vector<std::pair<typename Map::key_type, const typename Map::mapped_type*>> entries;
    entries.reserve(map.size());
    for (const auto& [key, mapped] : map) entries.emplace_back(key, &mapped);
    std::ranges::sort(entries);
    Varint(entries.size());
    for (const auto& [key, mapped] : entries) {
      Write(key);
      Write(*mapped);
    }
  }

  void Varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7U) out_.push_back(static_cast<std::byte>(value | 0x80U));
    out_.push_back(static_cast<std::byte>(value));
  }

  Bytes& out_;
};

class Reader {
 public:
  explicit Reader(ByteView in) : in_(in) {}

  [[nodiscard]] bool Finished() const { return ok_ && in_.empty(); }

  // Overwrites a default-constructed `value`. After a failure it reads zeros.
  template <class T>
  void Read(T& value) {
    if constexpr (std::is_same_v<T, std::byte>) {
      value = Byte();
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(Next<std::underlying_type_t<T>>());
    } else if constexpr (std::is_integral_v<T>) {
      const std::uint64_t wide = Varint();
      value = static_cast<T>(wide);
      ok_ = ok_ && static_cast<std::uint64_t>(value) == wide;
    } else if constexpr (kIs<T, std::chrono::duration>) {
      value = T(Next<typename T::rep>());
    } else if constexpr (ByteString<T>) {
      value.resize(Length());
      std::copy_n(in_.begin(), value.size(), std::as_writable_bytes(std::span(value)).begin());
      in_ = in_.subspan(value.size());
    } else if constexpr (std::is_same_v<T, Dims>) {
      value.resize(Length());
      for (std::uint64_t& item : value) item = Varint();
    } else if constexpr (Collection<T>) {
      ReadCollection(value);
    } else if constexpr (FixedArray<T>) {
      for (auto& item : value) Read(item);
    } else if constexpr (kIs<T, std::pair>) {
      Read(value.first);
      Read(value.second);
    } else if constexpr (kIs<T, std::optional>) {
      if (Next<bool>()) value = Next<typename T::value_type>();
    } else if constexpr (kIs<T, std::shared_ptr>) {
      using Held = std::remove_const_t<typename T::element_type>;
      value = std::make_shared<Held>(Next<Held>());
    } else if constexpr (kIs<T, std::variant>) {
      ReadVariant(value);
    } else if constexpr (!std::is_empty_v<T> && !kIs<T, Unsaved>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->Read(field); });
    }
  }

 private:
  template <class T>
  T Next() {
    T value{};
    Read(value);
    return value;
  }

  template <class T>
  void ReadCollection(T& items) {
    std::size_t left = Length();
    if (left > items.max_size()) ok_ = false;
    if constexpr (kIs<T, std::vector>) items.reserve(std::min(left, kTrustedLength));
    for (; left > 0 && ok_; --left) {
      if constexpr (requires { typename T::mapped_type; }) {
        items.insert(Next<std::pair<typename T::key_type, typename T::mapped_type>>());
      } else if constexpr (requires { Read(items.emplace_back()); }) {
        Read(items.emplace_back());
      } else {
        items.insert(items.end(), Next<typename T::value_type>());
      }
    }
  }

  template <class... Kinds>
  void ReadVariant(std::variant<Kinds...>& value) {
    const std::uint64_t kind = Varint();
    if (kind >= sizeof...(Kinds)) {
      ok_ = false;
      return;
    }
    boost::mp11::mp_with_index<sizeof...(Kinds)>(kind, [&](auto index) {
      value = Next<std::variant_alternative_t<index, std::variant<Kinds...>>>();
    });
  }

  std::byte Byte() {
    if (in_.empty()) {
      ok_ = false;
      return {};
    }
    const std::byte next = in_.front();
    in_ = in_.subspan(1);
    return next;
  }

  std::uint64_t Varint() {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const auto next = std::to_integer<std::uint64_t>(Byte());
      value |= (next & 0x7FU) << shift;
      if (next < 0x80) return value;
    }
    ok_ = false;
    return 0;
  }

  std::size_t Length() {
    const std::uint64_t length = Varint();
    ok_ = ok_ && length <= in_.size();
    return ok_ ? length : 0;
  }

  ByteView in_;
  bool ok_ = true;
};

}  // namespace codec

template <class T>
[[nodiscard]] Bytes Encode(const T& value) {
  constexpr std::size_t kTypicalBytes = 128;
  Bytes out;
  out.reserve(kTypicalBytes);
  codec::Writer(out).Write(value);
  return out;
}

// Checks the shape of the input, not its meaning: an enum may hold any number.
template <class T>
[[nodiscard]] Result<T> Decode(ByteView in) {
  T value{};
  codec::Reader reader(in);
  reader.Read(value);
  if (!reader.Finished()) return Fail(Code::kSystem, "malformed message of {} bytes", in.size());
  return value;
}

}  // namespace sluice
