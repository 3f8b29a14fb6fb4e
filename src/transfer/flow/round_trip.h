// What a link measures of a request.
#pragma once

#include "base/basics.h"

namespace sluice::transfer {

// The time on the network and in the node's queue. It leaves out waits for the node's flash and for
// this process to run.
struct RoundTrip {
  Duration whole{};
  // The part of it in which the connection was carrying a body: this request's, its answer's, or
  // those of requests before it.
  Duration streaming{};
};

}  // namespace sluice::transfer
