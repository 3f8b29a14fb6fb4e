// What a link reports of a request. Flow control goes by these.
#pragma once

#include <optional>

#include "transfer/flow/round_trip.h"
#include "wire/data_messages.h"

namespace sluice::transfer {

struct Reply {
  wire::DataOutcome outcome = wire::DataOutcome::kDone;
  Receipt from;
  std::optional<RoundTrip> round_trip{};  // Unknown if it had to wait for its connection.
  std::uint8_t stand_in = 0;              // As in wire::DataReply.
  bool from_this_host = false;
  std::uint8_t card = 0;  // As in io::Way.
  // In place of `round_trip`, with the wait for the connection in it.
  std::optional<RoundTrip> first_trip{};
};
using Answer = std::optional<Reply>;  // Empty: the node was not reached.

constexpr bool Succeeded(const Answer& answer) {
  return answer && answer->outcome == wire::DataOutcome::kDone;
}

}  // namespace sluice::transfer
