// What a link measures of a request.
#pragma once

#include <optional>

#include "base/basics.h"

namespace sluice::transfer {

// The time on the network and in the node's queue. It leaves out waits for the node's flash, for
// its link, and for this process to run.
struct RoundTrip {
  Duration whole{};
  // The part of it in which the connection was carrying a body: this request's, its answer's, or
  // those of requests before it.
  Duration streaming{};
  // What the first byte of the request took, and of the reply, by the clocks of the two ends.
  struct Crossings {
    std::uint32_t there_us = 0;
    std::uint32_t back_us = 0;
    std::uint32_t replied_us = 0;  // The node's clock.
  };
  std::optional<Crossings> crossings{};
  Duration in_line{};        // As in wire::ReplyStamp. It is no part of the whole.
  bool beside_puts = false;  // Likewise.
  bool met_loss = false;

  [[nodiscard]] bool followed() const { return streaming >= whole; }
  // The most that the path itself can take.
  [[nodiscard]] Duration Prompt() const { return followed() ? whole : whole - streaming; }
};

}  // namespace sluice::transfer
