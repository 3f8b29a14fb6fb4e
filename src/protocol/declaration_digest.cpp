// Stored steps keep their declaration's digest, and a restarted rank must arrive at the same one
// under any later release. So the fields that release 0.3.0 had are hashed as it encoded them, and
// a later field counts only if it differs from its default.
#include "base/codec.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// Never changed. A new field goes after these.
template <class T>
constexpr std::size_t kFirstFields = 0;
template <>
constexpr std::size_t kFirstFields<Declaration> = 8;
template <>
constexpr std::size_t kFirstFields<ArraySpec> = 8;
template <>
constexpr std::size_t kFirstFields<ConsumerGroup> = 2;
template <>
constexpr std::size_t kFirstFields<Attribute> = 6;

struct DigestInput {
  Bytes first;
  Bytes later;  // Each with where its struct ends in `first`, and its place in that struct.

  template <class T>
  void Add(const T& value) {
    if constexpr (kFirstFields < T >> 0) {
      boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>(
          [&](auto place) { AddField<decltype(place)::value>(value); });
    } else if constexpr (codec::kIs<T, std::vector> && !codec::ByteString<T>) {
      codec::Writer(first).Write(value.size());
      for (const auto& item : value) Add(item);
    } else {
      codec::Writer(first).Write(value);
    }
  }

  template <std::size_t kPlace, class T>
  void AddField(const T& whole) {
    const auto& field = boost::pfr::get<kPlace>(whole);
    if constexpr (kPlace < kFirstFields<T>) {
      Add(field);
    } else if (static const T kUsual{}; field != boost::pfr::get<kPlace>(kUsual)) {
      codec::Writer(later).Write(std::array{first.size(), kFirstFields<T>, kPlace});
      codec::Writer(later).Write(field);
    }
  }
};

}  // namespace

Digest DigestOfDeclaration(const Declaration& declaration) {
  DigestInput input;
  input.Add(declaration);
  input.first.insert(input.first.end(), input.later.begin(), input.later.end());
  return DigestOf(input.first);
}

}  // namespace sluice::core
