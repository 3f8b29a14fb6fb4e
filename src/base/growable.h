// The encoding of messages that may gain fields. See docs/formats.md.
//
// A struct's fields are numbered by their position, from 1, or by its Tags. A reader skips those
// that it does not know, and leaves those that are not sent at their defaults.
#pragma once

#include "base/codec.h"

namespace sluice::codec {

// Set for a small struct that comes in long lists and can never change. It has the plain encoding.
template <class T>
inline constexpr bool kNeverGrows = false;

template <class T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T> || kIs<T, std::chrono::duration>;

// Whether no struct that may grow is inside it.
template <class T>
constexpr bool IsPlain() {
  if constexpr (Number<T> || SelfPacking<T> || kNeverGrows<T>) {
    return true;
  } else if constexpr (kIs<T, std::pair>) {
    return IsPlain<std::remove_const_t<typename T::first_type>>() &&
           IsPlain<typename T::second_type>();
  } else if constexpr (Collection<T> || FixedArray<T>) {
    return IsPlain<typename T::value_type>();
  }
  return false;
}

template <class T>
void VisitNumbered(T& record, const auto& visit) {
  using Record = std::remove_const_t<T>;
  if constexpr (Tagged<Record>) {
    Tags<Record>::Visit(record, visit);
  } else if constexpr (!std::is_empty_v<Record>) {
    if constexpr (kIs<Record, std::pair>) {
      visit(1, record.first);
      visit(2, record.second);
    } else {
      boost::pfr::for_each_field(record, [&](auto& field, auto place) { visit(place + 1, field); });
    }
  }
}

// Its lowest bit says that a length follows, and not a number.
template <class T>
constexpr std::uint64_t KeyOf(unsigned number) {
  return 2 * std::uint64_t{number} + (Number<T> ? 0 : 1);
}

struct NoMoreFields {
  void operator()(auto& /*writer*/) const {}
};

// `MoreFields` is called at the end of each struct, so that a test can play a later release.
template <class MoreFields = NoMoreFields>
class GrowableWriter {
 public:
  explicit GrowableWriter(Writer& out) : out_(out) {}

  // As Writer::Write. The others are for use within a Write.
  template <class T>
  void Write(const T& value) {
    out_.used_ = out_.out_.size();
    Put(value);
    out_.out_.resize(out_.used_);
  }

  template <class T>
  void Put(const T& value) {
    if constexpr (IsPlain<T>()) {
      out_.Put(value);
    } else if constexpr (Collection<T>) {
      out_.Varint(value.size());
      for (const auto& item : value) Put(item);
    } else if constexpr (kIs<T, std::variant>) {
      out_.Varint(value.index());
      std::visit([this](const auto& held) { this->Put(held); }, value);
    } else {
      VisitNumbered(value, [this](unsigned number, const auto& field) { PutField(number, field); });
      MoreFields()(*this);
      out_.Varint(0);
    }
  }

  template <class T>
  void PutField(unsigned number, const T& field) {
    if constexpr (kIs<T, std::optional>) {
      if (field) PutSetField(number, *field);
    } else if (!IsEmpty(field)) {
      PutSetField(number, field);
    }
  }

 private:
  template <class T>
  void PutSetField(unsigned number, const T& field) {
    out_.Varint(KeyOf<T>(number));
    if constexpr (Number<T> || ByteString<T>) {
      out_.Put(field);
    } else {
      const std::size_t start = out_.BeginSized();
      Put(field);
      out_.EndSized(start);
    }
  }

  Writer& out_;
};

class GrowableReader {
 public:
  explicit GrowableReader(Reader& in) : in_(in) {}

  template <class T>
  void Read(T& value) {
    if constexpr (IsPlain<T>()) {
      in_.Read(value);
    } else if constexpr (requires { typename T::mapped_type; }) {
      for (std::size_t left = in_.Length(); left > 0 && in_.ok(); --left) {
        std::pair<typename T::key_type, typename T::mapped_type> item{};
        Read(item);
        in_.Expect(value.insert(std::move(item)).second);
      }
    } else if constexpr (Collection<T>) {
      std::size_t left = in_.Length();
      value.reserve(std::min(left, kTrustedLength));
      for (; left > 0 && in_.ok(); --left) Read(value.emplace_back());
    } else if constexpr (kIs<T, std::variant>) {
      const auto kind = in_.Next<std::size_t>();
      if (!in_.Expect(kind < std::variant_size_v<T>)) return;
      boost::mp11::mp_with_index<std::variant_size_v<T>>(
          kind, [&](auto index) { this->Read(value.template emplace<index>()); });
    } else {
      auto key = in_.Next<std::uint64_t>();
      VisitNumbered(value, [&](unsigned number, auto& field) {
        if (key / 2 < number) key = SkipFieldsBefore(number, key);
        if (key / 2 != number) return;
        ReadField(key, field);
        key = KeyAfter(key);
      });
      if (key != 0) SkipFieldsBefore(std::numeric_limits<std::uint64_t>::max(), key);
    }
  }

 private:
  template <class T>
  void ReadField(std::uint64_t key, T& field) {
    if constexpr (kIs<T, std::optional>) {
      ReadField(key, field.emplace());
    } else if constexpr (Number<T> || ByteString<T>) {
      in_.Expect(key == KeyOf<T>(key / 2));
      in_.Read(field);
    } else {
      const std::size_t length = in_.Length();
      const std::size_t after = in_.rest().size() - length;
      Read(field);
      in_.Expect(key == KeyOf<T>(key / 2) && in_.rest().size() == after);
    }
  }

  // 0 at the struct's end, and after a failure.
  std::uint64_t KeyAfter(std::uint64_t last) {
    const auto key = in_.Next<std::uint64_t>();
    return in_.Expect(key == 0 || key / 2 > last / 2) ? key : 0;
  }

  [[gnu::noinline]] std::uint64_t SkipFieldsBefore(std::uint64_t number, std::uint64_t key) {
    for (; key != 0 && key / 2 < number; key = KeyAfter(key)) {
      std::ignore = key % 2 == 0 ? in_.Next<std::uint64_t>() : in_.View().size();
    }
    return key;
  }

  Reader& in_;
};

// For a value whose type does not say that it is Growable.
template <class T>
[[nodiscard]] Bytes EncodeGrowable(const T& value) {
  Bytes out;
  Writer writer(out);
  GrowableWriter(writer).Write(value);
  return out;
}

template <class T>
[[nodiscard]] std::optional<T> DecodeGrowable(ByteView in) {
  T value{};
  Reader reader(in);
  GrowableReader(reader).Read(value);
  return reader.Finished() ? std::optional(std::move(value)) : std::nullopt;
}

}  // namespace sluice::codec
