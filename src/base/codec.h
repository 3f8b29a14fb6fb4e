// The one encoding of wire messages, log entries and snapshots. See docs/formats.md.
//
// A struct is its fields in order, so changing one changes the format: raise the version with it.
// One that has Tags may gain fields, and so may all the parts of a Growable message.
// Decoding checks every length against the input, and so is safe on bytes from anywhere.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include <boost/endian/conversion.hpp>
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

// A class with an encoding of its own, which goes as a byte string.
template <class T>
concept SelfPacking = requires(const T value) {
  T::Unpack(value.Packed());
};

// Specialised with `Visit(record, field)`, which calls `field(number, member)` for ascending
// numbers.
template <class T>
struct Tags {
  using None = void;
};
template <class T>
concept Tagged = !requires {
  typename Tags<T>::None;
};

// A message that says `using Growable = void;` has the encoding of growable.h instead, with all its
// parts. That is compiled in one place: see wire/growable_messages.h.
template <class T>
concept Growable = requires {
  typename T::Growable;
};
class Writer;
class Reader;
template <class T>
void WriteGrowable(Writer& out, const T& message);
template <class T>
void ReadGrowable(Reader& in, T& message);

// Such a field is left out.
template <class T>
bool IsEmpty(const T& field) {
  if constexpr (Collection<T>) return field.empty();
  if constexpr (kIs<T, std::optional>) return !field;
  return false;
}

inline constexpr std::size_t kMaxVarintBytes = 10;
inline constexpr std::uint64_t kTopBits = 0x8080808080808080;

constexpr std::size_t VarintBytes(std::uint64_t value) {
  return (std::bit_width(value | 1U) + 6) / 7;
}

// The low seven bits of each byte, side by side.
constexpr std::uint64_t PackSeptets(std::uint64_t word) {
  word = (word & 0x007F007F007F007F) | (word & 0x7F007F007F007F00) >> 1U;
  word = (word & 0x00003FFF00003FFF) | (word & 0x3FFF00003FFF0000) >> 2U;
  return (word & 0x000000000FFFFFFF) | (word & 0x0FFFFFFF00000000) >> 4U;
}

// The inverse, for the low 56 bits.
constexpr std::uint64_t SpreadSeptets(std::uint64_t bits) {
  bits = (bits & 0x000000000FFFFFFF) | (bits << 4U & 0x0FFFFFFF00000000);
  bits = (bits & 0x00003FFF00003FFF) | (bits << 2U & 0x3FFF00003FFF0000);
  return (bits & 0x007F007F007F007F) | (bits << 1U & 0x7F007F007F007F00);
}

// Starts to load what lies behind `Pointers` pointers from `value`. It reads those pointers, so
// they should have been prefetched earlier.
template <int Pointers, class T>
void Prefetch(const T& value) {
  if constexpr (Pointers == 0) {
    __builtin_prefetch(&value);
  } else if constexpr (kIs<T, std::shared_ptr>) {
    Prefetch<Pointers - 1>(*value);
  } else if constexpr (kIs<T, std::vector> && !std::is_same_v<T, std::vector<bool>>) {
    if (!value.empty()) Prefetch<Pointers - 1>(value.front());
  } else if constexpr (std::is_aggregate_v<T> && !FixedArray<T> && !kIs<T, Unsaved>) {
    boost::pfr::for_each_field(value, [](const auto& field) { Prefetch<Pointers>(field); });
  }
}

// Appends to `out`, which is whole after each Write.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  template <class T>
  void Write(const T& value) {
    used_ = out_.size();
    Put(value);
    out_.resize(used_);
  }

 private:
  template <class MoreFields>
  friend class GrowableWriter;

  template <class T>
  void Put(const T& value) {
    if constexpr (std::is_same_v<T, std::byte>) {
      if (out_.size() == used_) MakeSpace();
      out_[used_++] = value;
    } else if constexpr (std::is_enum_v<T>) {
      Put(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_integral_v<T>) {
      Varint(static_cast<std::uint64_t>(value));
    } else if constexpr (kIs<T, std::chrono::duration>) {
      Put(value.count());
    } else if constexpr (ByteString<T>) {
      Varint(value.size());
      Append(std::as_bytes(std::span(value)));
    } else if constexpr (SelfPacking<T>) {
      Put(value.Packed());
    } else if constexpr (Hashed<T>) {
      PutByKey(value);
    } else if constexpr (Collection<T> || FixedArray<T>) {
      if constexpr (Collection<T>) Varint(value.size());
      for (const typename T::value_type& item : value) Put(item);
    } else if constexpr (kIs<T, std::pair>) {
      Put(value.first);
      Put(value.second);
    } else if constexpr (kIs<T, std::optional>) {
      Put(value.has_value());
      if (value) Put(*value);
    } else if constexpr (kIs<T, std::shared_ptr>) {
      Put(*value);
    } else if constexpr (kIs<T, std::variant>) {
      Varint(value.index());
      std::visit([this](const auto& held) { this->Put(held); }, value);
    } else if constexpr (Growable<T>) {
      WriteGrowable(*this, value);
    } else if constexpr (Tagged<T>) {
      Tags<T>::Visit(value, [this](unsigned tag, const auto& field) {
        if (IsEmpty(field)) return;
        this->Varint(tag);
        this->Put(field);
      });
      Varint(0);
    } else if constexpr (!std::is_empty_v<T> && !kIs<T, Unsaved>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->Put(field); });
    }
  }

  // So that equal maps have equal encodings.
  template <class Map>
  void PutByKey(const Map& map) {
    std::vector<std::pair<typename Map::key_type, const typename Map::mapped_type*>> entries;
    entries.reserve(map.size());
    for (const auto& [key, mapped] : map) entries.emplace_back(key, &mapped);
    std::ranges::sort(entries);
    Varint(entries.size());
    // This order is random in memory, and a large map would wait for it most of the time.
    const auto ahead = [&](std::size_t index) -> const auto& {
      return *entries[std::min(index, entries.size() - 1)].second;
    };
    for (std::size_t index = 0; index < entries.size(); ++index) {
      Prefetch<0>(ahead(index + 24));
      Prefetch<1>(ahead(index + 16));
      Prefetch<2>(ahead(index + 8));
      Put(entries[index].first);
      Put(*entries[index].second);
    }
  }

  // What is put between these two gets its length in front. Most lengths take one byte.
  std::size_t BeginSized() {
    Put(std::byte{});
    return used_;
  }
  void EndSized(std::size_t start) {
    std::size_t length = used_ - start;
    if (const std::size_t more = VarintBytes(length) - 1; more > 0) {
      if (out_.size() - used_ < more) MakeSpace();
      std::memmove(&out_[start + more], &out_[start], length);
      used_ += more;
    }
    for (; length >= 0x80; length >>= 7U)
      out_[start++ - 1] = static_cast<std::byte>(length | 0x80U);
    out_[start - 1] = static_cast<std::byte>(length);
  }

  void Append(ByteView bytes) {
    if (bytes.size() <= out_.size() - used_) {
      std::ranges::copy(bytes, out_.begin() + static_cast<std::ptrdiff_t>(used_));
    } else {
      Extend(bytes);
    }
    used_ += bytes.size();
  }

  [[gnu::noinline]] void Extend(ByteView bytes) {
    out_.resize(used_);
    out_.insert(out_.end(), bytes.begin(), bytes.end());
  }

  void Varint(std::uint64_t value) {
    if (out_.size() - used_ < kMaxVarintBytes) MakeSpace();
    auto* bytes = reinterpret_cast<unsigned char*>(out_.data()) + used_;
    if (value < 0x80) {
      *bytes = value;
      ++used_;
      return;
    }
    const std::size_t length = VarintBytes(value);
    const std::uint64_t more = length > 8 ? kTopBits : kTopBits >> (72 - 8 * length);
    boost::endian::store_little_u64(bytes, SpreadSeptets(value) | more);
    bytes[8] = value >> 56U;  // Its top bit is the one that needs a tenth byte.
    bytes[9] = 1;
    used_ += length;
  }

  // A little at a time, and within the capacity if it can, so that spare memory stays untouched.
  void MakeSpace() {
    constexpr std::size_t kMostBytes = 256;
    out_.resize(used_ + std::clamp(out_.capacity() - used_, kMaxVarintBytes, kMostBytes));
  }

  Bytes& out_;
  std::size_t used_ = 0;  // During a Write, `out_` has scratch space after this.
};

class Reader {
 public:
  explicit Reader(ByteView in) : in_(in) {}

  [[nodiscard]] bool Finished() const { return ok_ && in_.empty(); }
  [[nodiscard]] bool ok() const { return ok_; }
  // Fails the reader unless it `holds`, and returns whether that is still ok.
  bool Expect(bool holds) { return ok_ = ok_ && holds; }
  [[nodiscard]] ByteView rest() const { return in_; }

  template <class T>
  T Next() {
    T value{};
    Read(value);
    return value;
  }
  // The length of a list, whose items follow.
  std::size_t Length() {
    const std::uint64_t length = Varint();
    ok_ = ok_ && length <= in_.size();
    return ok_ ? length : 0;
  }
  // A byte string, borrowed from the input.
  ByteView View() {
    const std::size_t length = Length();
    const ByteView bytes = in_.first(length);
    in_ = in_.subspan(length);
    return bytes;
  }

  // Overwrites a default-constructed `value`. After a failure, what it reads means nothing.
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
      const ByteView bytes = View();
      const auto* first = reinterpret_cast<const typename T::value_type*>(bytes.data());
      value.assign(first, first + bytes.size());
    } else if constexpr (SelfPacking<T>) {
      std::optional<T> unpacked = T::Unpack(View());
      ok_ = ok_ && unpacked;
      if (unpacked) value = std::move(*unpacked);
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
      if (Next<bool>()) Read(value.emplace());
    } else if constexpr (kIs<T, std::shared_ptr>) {
      using Held = std::remove_const_t<typename T::element_type>;
      value = std::make_shared<Held>(Next<Held>());
    } else if constexpr (kIs<T, std::variant>) {
      ReadVariant(value);
    } else if constexpr (Growable<T>) {
      ReadGrowable(*this, value);
    } else if constexpr (Tagged<T>) {
      std::uint64_t next = Varint();
      Tags<T>::Visit(value, [this, &next](unsigned tag, auto& field) {
        if (tag != next) return;
        this->Read(field);
        next = this->Varint();
      });
      ok_ = ok_ && next == 0;
    } else if constexpr (!std::is_empty_v<T> && !kIs<T, Unsaved>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->Read(field); });
    }
  }

 private:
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
    boost::mp11::mp_with_index<sizeof...(Kinds)>(
        kind, [&](auto index) { this->Read(value.template emplace<index>()); });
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
    if (in_.empty() || in_.front() >= std::byte{0x80}) return LongVarint();
    return std::to_integer<std::uint64_t>(Byte());
  }

  // Ids and digests take nine or ten bytes at random, so a loop would mispredict on each.
  std::uint64_t LongVarint() {
    if (in_.size() < kMaxVarintBytes) return VarintNearEnd();
    const auto* bytes = reinterpret_cast<const unsigned char*>(in_.data());
    const std::uint64_t word = boost::endian::load_little_u64(bytes);
    if (const std::uint64_t ends = ~word & kTopBits; ends != 0) {
      in_ = in_.subspan(std::countr_zero(ends) / 8 + 1);
      return PackSeptets(word & (ends ^ (ends - 1)));
    }
    const std::uint64_t ninth = bytes[8];
    const std::uint64_t has_tenth = ninth >> 7U;
    const std::uint64_t tenth = bytes[9] * has_tenth;
    ok_ = ok_ && tenth <= 1;
    in_ = in_.subspan(9 + has_tenth);
    return PackSeptets(word) | (ninth & 0x7FU) << 56U | tenth << 63U;
  }

  std::uint64_t VarintNearEnd() {
    std::uint64_t value = 0;
    for (unsigned shift = 0;; shift += 7) {
      const auto next = std::to_integer<std::uint64_t>(Byte());
      value |= (next & 0x7FU) << shift;
      if (next < 0x80) return value;
    }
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
