// How a put's bytes are cut into fragments, and where those are kept.
//
// A put is one byte string: its pieces, each laid out in C order. Stripe s has fragments
// s * width() to (s + 1) * width() - 1, data first, then parity.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "base/basics.h"
#include "base/checksum.h"
#include "sluice/cluster_status.h"

namespace sluice {

inline constexpr std::uint32_t kMaxDataFragments = 16;
inline constexpr std::uint32_t kMaxParityFragments = 2;
inline constexpr std::uint32_t kMaxFragmentBytes = kMiB;
inline constexpr std::uint64_t kMaxPutBytes = std::uint64_t{1}
                                              << 42U;  // Fragment numbers fit 32 bits.

// A cluster's choice of stripes, fixed when it is founded.
//
// On 19 hosts or more, 16+2 survives two in the same memory. It is no default, since puts under
// 1 MiB stall up to 27% longer: choose it where puts are larger. See journal/racks.md.
struct StripePolicy {
  std::uint32_t data = 8;    // The most data fragments in a stripe. 1 is a mirror.
  std::uint32_t parity = 1;  // Losses survived. 0 is only for measuring what protection costs.
  std::uint32_t min_fragment_bytes = 64 * kKiB;   // A small put gets fewer fragments instead.
  std::uint32_t max_fragment_bytes = 256 * kKiB;  // A large put gets more stripes instead.
  // No rack has more of a stripe than its parity. In a ClusterMap: that holds for puts just now.
  bool survive_rack = false;

  bool operator==(const StripePolicy&) const = default;
};

inline constexpr std::size_t kMinRacks = 3;  // A quorum must outlast one.

// Data fragments in a full stripe over `domains`, as base/spread.h counts them; 0 if no put can be
// protected. Where it can, it leaves one domain out, so that repair has somewhere to go. It leaves
// out no rack, which has other hosts for that.
[[nodiscard]] std::uint32_t DataFragmentsFor(const StripePolicy& policy, std::size_t domains);
// How many of those go with one host, or with one rack.
[[nodiscard]] inline std::uint32_t DomainsInALoss(const StripePolicy& policy) {
  return policy.survive_rack ? policy.parity : 1;
}

struct Striping {
  std::uint64_t bytes = 0;
  std::uint32_t fragment_bytes = kBlockBytes;  // Whole blocks, so no block spans two fragments.
  std::uint32_t data = 1;
  std::uint32_t parity = 0;

  // Cuts `bytes` evenly into stripes of at most `max_data` data fragments.
  static Striping For(std::uint64_t bytes, std::uint32_t max_data, const StripePolicy& policy);

  bool operator==(const Striping&) const = default;
  [[nodiscard]] bool Valid() const;
  [[nodiscard]] std::uint32_t width() const { return data + parity; }
  [[nodiscard]] std::uint64_t stripes() const {
    return DivideUp(bytes, std::uint64_t{fragment_bytes} * data);
  }
  [[nodiscard]] std::uint64_t fragments() const { return stripes() * width(); }
  // Where a data fragment starts in the put. For parity, where its stripe does.
  [[nodiscard]] std::uint64_t OffsetOf(std::uint64_t fragment) const;
  // How many of the put's bytes it stands for. The last stripe's data may end early: the rest
  // counts as zeros, and a fragment that spans none is stored nowhere. Parity spans as many as its
  // stripe's first fragment.
  [[nodiscard]] std::uint32_t Span(std::uint64_t fragment) const;
  // Those that span any bytes.
  [[nodiscard]] std::uint64_t data_fragments() const { return DivideUp(bytes, fragment_bytes); }

  // The same by stripe and column, which takes no division.
  [[nodiscard]] std::uint64_t OffsetOf(std::uint64_t stripe, std::uint64_t column) const {
    return (stripe * data + (column < data ? column : 0)) * fragment_bytes;
  }
  [[nodiscard]] std::uint32_t Span(std::uint64_t stripe, std::uint64_t column) const {
    const std::uint64_t left = bytes - std::min(bytes, OffsetOf(stripe, column));
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(left, fragment_bytes));
  }
};

// A data fragment is packed if it is shorter than its span. A put's `lengths` have a byte for each
// data fragment: 0 if it is raw, or else its length in 256ths of a full span. A put with no packed
// fragment has no `lengths`. None is packed to less than a block, since a store's index has room
// for one fragment a block.

// The byte for a fragment that packs to so many bytes, before it is padded.
[[nodiscard]] std::byte LengthCode(const Striping& striping, std::uint64_t packed_bytes);
// What that byte means for a fragment of this span. Every byte means something.
[[nodiscard]] std::uint32_t LengthFor(const Striping& striping, std::byte code, std::uint32_t span);
// What a node stores of a fragment. Parity is as long as the longest of its stripe.
[[nodiscard]] std::uint32_t LengthOf(const Striping& striping, ByteView lengths,
                                     std::uint64_t stripe, std::uint64_t column);
[[nodiscard]] inline bool LengthsSuit(const Striping& striping, ByteView lengths) {
  return lengths.empty() || lengths.size() == striping.data_fragments();
}

struct FragmentId {
  Generation generation{};
  PutId put{};
  std::uint32_t index = 0;
  auto operator<=>(const FragmentId&) const = default;
};

// What a fragment takes in an arena, with its header and checksums. The ledger counts in these.
inline constexpr std::uint64_t kRecordHeaderBytes = 64;
inline constexpr std::uint64_t kArenaGranuleBytes = 256;
constexpr std::uint64_t StoredBytes(std::uint64_t length) {
  return RoundUp(kRecordHeaderBytes + length + ChecksumBytes(length), kArenaGranuleBytes);
}

// A stored put. The fragments of a stripe stand apart: see base/spread.h.
struct Placement {
  PutId put{};
  Striping striping;
  std::vector<NodeId> nodes;  // By fragment; kNoNode for those of length 0.
  Bytes lengths{};

  // For one from a peer.
  [[nodiscard]] bool Valid() const;
  [[nodiscard]] std::uint32_t Length(std::uint64_t fragment) const {
    return LengthOf(striping, lengths, fragment / striping.width(), fragment % striping.width());
  }
  // For a data fragment.
  [[nodiscard]] bool IsPacked(std::uint64_t fragment) const {
    return !lengths.empty() && Length(fragment) < striping.Span(fragment);
  }
};

// A node's word that it stored fragments of a put.
struct Receipt {
  NodeId node = kNoNode;
  Incarnation incarnation{};
};

struct Address {
  std::string host;  // A name or a numeric address.
  std::uint16_t port = 0;
  bool operator==(const Address&) const = default;
};

// "host:port", or "[IPv6]:port".
[[nodiscard]] std::string FormatAddress(const Address& address);

// A network card on which a node listens, with the ports of its own addresses.
struct Card {
  std::string host;  // Numeric.
  // The speed of one that the node found by itself, of which callers use only the fastest. 0 for
  // one that it was given.
  std::uint32_t mbit = 0;

  [[nodiscard]] bool given() const { return mbit == 0; }
  bool operator==(const Card&) const = default;
};
inline constexpr std::size_t kMaxCards = 8;

constexpr bool TakesPuts(NodeState state) {
  return state == NodeState::kUp || state == NodeState::kRecovering;
}

// The ledger's membership, as much as moving data needs.
struct ClusterMap {
  struct Node {
    Address control;
    Address data;
    NodeId domain = kNoNode;
    NodeState state = NodeState::kRemoved;  // Also for ids that were never used.
    Ailment ailment = Ailment::kNone;       // Not the ledger's word: see wire/shunning.h.
    std::vector<Card> cards{};
    NodeId rack = kNoNode;
  };
  std::uint64_t version = 0;  // Grows with every change.
  StripePolicy policy;
  std::vector<Node> nodes;  // By NodeId.
  // The most boxes or arrays that a node has room to unpack from one request.
  std::uint64_t max_request_items = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t era = 0;  // Versions can be compared only within one. See base/era.h.
};

}  // namespace sluice
