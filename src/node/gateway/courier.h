// Stores and commits the tiny puts that clients enclose with their requests for room.
//
// A put of a few KiB costs what its messages cost. From its own client it takes three round trips,
// to three nodes. Enclosed it takes one, and the puts of all this node's clients share the rest.
#pragma once

#include <memory>

#include "io/coroutine.h"
#include "node/replication/proposer.h"
#include "transfer/jobs/transfer.h"

namespace sluice::node {

struct Destination {
  Generation generation{};
  std::uint64_t declared = 0;  // As in core::Commit.
  double home = 0;             // As in transfer::PutJob.
};
[[nodiscard]] Destination DestinationIn(const core::StagedStep& staged, Rank participant);

class Courier {
 public:
  // Room for one parcel, until it is destroyed.
  using Room = std::shared_ptr<const void>;

  Courier(const Self& self, const core::State& state, Proposer& proposer, const Feed& feed);

  // Null if parcels take too much of this node's memory already.
  [[nodiscard]] Room MakeRoom(const wire::Parcel& parcel);

  // True once the parcel of `begin` is committed. Any trouble gives false: the client then stores
  // the put itself, and meets the cause.
  io::Coroutine<bool> Deliver(const wire::Begin& begin, Destination to);

 private:
  const Self& self_;
  const core::State& state_;
  Proposer& proposer_;
  const Feed& feed_;
  std::unique_ptr<transfer::DataPath> path_;
  // Of the map and the shunning that the path has.
  std::pair<std::uint64_t, decltype(wire::Shunning::version)> versions_;
  std::size_t held_bytes_ = 0;
};

}  // namespace sluice::node
