// The ways from this host's cards to a node's. See docs/networks.md.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "io/loop.h"

namespace sluice::io {

struct Way {
  Address to;
  std::string from{};  // As for Loop::ConnectFrom.
  // Less than kMaxCards. The ways that share a card of this host's have the same.
  std::uint8_t card = 0;
  // Of the ways that work, those of the highest rank carry the data.
  std::uint32_t rank = 0;
  bool presumed = true;  // To work, until it fails. Any other is first tried with a ping.
};
inline constexpr std::size_t kMaxWays = kMaxCards + 1;
// Of a way, or of one address of a name, over the next. It is well within the least time for which
// a client waits for its gateway.
inline constexpr Duration kHeadStart = 40ms;

// At least one. `listed` is where the node is listed, and comes first if it is presumed to work.
[[nodiscard]] std::vector<Way> WaysBetween(std::span<const OwnCard> own, const Address& listed,
                                           std::span<const Card> cards);
[[nodiscard]] std::vector<Way> WaysTo(Loop& loop, const Address& listed,
                                      std::span<const Card> cards);

// A channel over whichever way brings a frame first. Each is tried a moment after the one before,
// starting with number `first`, modulo their count. Until then, frames must have no body, and may
// be sent on every way.
[[nodiscard]] std::unique_ptr<Channel> ConnectByAny(Loop& loop, std::vector<Way> ways,
                                                    std::size_t first);

}  // namespace sluice::io
