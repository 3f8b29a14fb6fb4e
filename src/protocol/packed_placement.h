// A placement as the ledger is sent it and keeps it. A put's stripes choose among a dozen nodes, so
// a fragment takes four bits, and most questions are about the dozen.
//
// `nodes` is a count and that many distinct ids, of two bytes each. Unless there is one for each
// fragment, each fragment's place among them follows: in 4 bits, or 8 or 16 if there are too many.
#pragma once

#include <boost/endian/conversion.hpp>

#include "base/striping.h"

namespace sluice::core {

struct PackedPlacement {
  PutId put{};
  Striping striping;
  Bytes nodes;
  Bytes lengths{};  // As in a Placement.
};

[[nodiscard]] PackedPlacement Pack(const Placement& placement);

// Reads packed `nodes`, which it borrows.
class PackedNodes {
 public:
  // Whether `nodes` are of so many fragments. Safe on any input.
  [[nodiscard]] static bool Sound(ByteView nodes, std::uint64_t fragments);

  // Sound `nodes` start at `bytes`.
  PackedNodes(const std::byte* bytes, std::uint64_t fragments)
      : bytes_(reinterpret_cast<const unsigned char*>(bytes)),
        fragments_(fragments),
        choices_(Word(0)),
        bits_(BitsFor(choices_, fragments)) {}

  [[nodiscard]] std::size_t bytes() const { return BytesFor(choices_, fragments_); }
  [[nodiscard]] std::size_t size() const { return fragments_; }
  [[nodiscard]] NodeId operator[](std::size_t fragment) const { return Choice(PlaceOf(fragment)); }

  // The nodes that the fragments are among, perhaps with kNoNode.
  [[nodiscard]] std::size_t choices() const { return choices_; }
  [[nodiscard]] NodeId Choice(std::size_t place) const { return Word(1 + place); }
  [[nodiscard]] std::size_t PlaceOf(std::size_t fragment) const {
    const unsigned char* places = bytes_ + 2 * (1 + choices_);
    if (bits_ == 4) return places[fragment / 2] >> (fragment % 2 * 4) & 0xFU;
    if (bits_ == 0) return fragment;
    return bits_ == 8 ? places[fragment] : Word(1 + choices_ + fragment);
  }

  // Gives the fragment to `node`, unless that would take more bytes. `bytes` is what this reads.
  [[nodiscard]] bool TryMove(std::byte* bytes, std::size_t fragment, NodeId node) const;

 private:
  friend PackedPlacement Pack(const Placement& placement);

  static unsigned BitsFor(std::size_t choices, std::uint64_t fragments) {
    if (choices == fragments) return 0;
    if (choices <= 16) return 4;
    return choices <= 256 ? 8 : 16;
  }
  static std::size_t BytesFor(std::size_t choices, std::uint64_t fragments) {
    return 2 * (1 + choices) + DivideUp(fragments * BitsFor(choices, fragments), 8);
  }
  [[nodiscard]] std::uint16_t Word(std::size_t index) const {
    return boost::endian::load_little_u16(bytes_ + 2 * index);
  }
  void SetPlace(std::byte* bytes, std::size_t fragment, std::size_t place) const;

  const unsigned char* bytes_;
  std::size_t fragments_;
  std::size_t choices_;
  unsigned bits_;
};

}  // namespace sluice::core
