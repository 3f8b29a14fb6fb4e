// What opens of writers took, kept so that an open which failed can be withdrawn without a trace.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "core/streams/leases.h"

namespace sluice::core {

// A lease whose rank a later open took. It comes back if that open is withdrawn, or if that
// writer detaches and the leader then hears this one.
struct Predecessor {
  WriterLease lease;
  bool lost = false;
};

struct Takeovers {
  std::map<std::pair<Rank, LogIndex>, Predecessor> predecessors;  // By rank and `opened_at`.
  LogIndex opens_from = 0;  // An open that began earlier may have been withdrawn.
  std::uint64_t metadata_bytes = 0;

  // Null unless that writer is a predecessor, which opened no earlier than this.
  [[nodiscard]] WriterLease* Find(Rank rank, LogIndex opened_at, Token token);
  // Whether the rank has a predecessor that began to open no earlier than this.
  [[nodiscard]] bool HasSince(Rank rank, LogIndex opened_at) const;

  void Keep(Rank rank, const Predecessor& writer);
  void Forget(Rank rank, LogIndex opened_at, Token token);
  std::optional<Predecessor> TakeNewest(Rank rank);
};

}  // namespace sluice::core
