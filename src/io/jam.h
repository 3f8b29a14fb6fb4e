// Whether a peer is silent only because this host has yet to send what it is to answer.
// A new connection would stand in the same queue, and lengthen it. See journal/jammed-hosts.md.
#pragma once

#include "io/loop.h"

namespace sluice::io {

// Packets for a card that has lost its link stay in the host too, and such a way is left sooner.
inline constexpr Duration kLeastJam = 500ms;

[[nodiscard]] inline bool WaitsAtCard(const Channel& channel) {
  return channel.BytesAtCard().value_or(0) > 0;
}

}  // namespace sluice::io
