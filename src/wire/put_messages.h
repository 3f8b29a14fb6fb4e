// What a producer asks of its gateway, besides commands.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/plan.h"
#include "wire/commands.h"

namespace sluice::wire {

// A whole tiny put, whose layout the ledger has seen. The gateway may store and commit it.
struct Parcel {
  bool seal = false;
  Digest layout;
  Digest contents;
  Bytes bytes;
  core::SharedValues shared{};
  std::uint32_t spent_ms = 0;  // By the put so far.
  NodeId reader_at = kNoNode;  // As an earlier Grant said.
  std::optional<core::FixedPut> fixed{};
};

// Enough of a put to tell whether it needs room.
struct Outline {
  Digest layout;
  std::uint64_t bytes = 0;  // Without the table of its index lists.
};

// Waits for a step's room. Answered by a Grant.
struct Begin {
  std::string stream;
  core::Epoch epoch = 0;
  Declare declare;
  Rank participant = 0;
  std::optional<Parcel> parcel{};
  std::optional<Outline> outline{};  // None for an empty put, or if the arrays are not yet known.
  std::optional<core::Life> life{};
  core::Author author{};
  bool unrefused = false;  // No try of the put has yet found the nodes full.
  bool seals = false;
  // It asks for Grant::rank_puts, if the step has fixed arrays and was declared by this entry.
  LogIndex lists_if_declared_by = 0;
  bool only_fixed = false;              // As FixedPut::alone.
  std::vector<std::uint32_t> shared{};  // The arrays of its shared values, if it has no outline.
  bool for_host = false;                // It asks for Grant::common_since.
};

// What a step has of one rank. Each put goes by the low half of the digest of its layout.
struct RankPuts {
  bool sealed = false;
  std::vector<std::uint64_t> layouts{};  // Ascending.
  // Of those that have pieces of fixed arrays. Empty if the ledger does not know which do.
  std::optional<std::map<std::uint64_t, core::FixedSum>> fixed{};
};

struct Grant {
  bool needs_body = false;  // As in Outcome.
  // The put can add nothing. Only a repeat can succeed, so no bytes need be sent.
  bool repeat_only = false;
  Generation generation{};
  LogIndex index = 0;
  std::optional<Declaration> declaration{};  // If the request had none.
  bool committed = false;                    // The parcel is: this is the put's acknowledgement.
  bool may_be_repeat = false;                // An outline would tell.
  bool lease_dropped = false;                // By dormancy, so the writer should ask for it back.
  // There is no room, and the put is not to wait for it any longer.
  std::optional<Error> refusal{};
  bool backlogged = false;  // The stream's steps pile up, so packing pays on any link.
  // The gateway of the parcel's likely reader, or kNoNode if that does not matter. Empty if
  // unknown.
  std::optional<NodeId> reader_at{};
  // Memory is short. See core/windows/thrift.h.
  bool cut_finely = false;
  bool use_shunned = false;
  bool counted_fixed = false;  // The attempt's commits need no more FixedCounts.
  // If it was asked for, and the rank has put or sealed. Nothing is granted with it.
  std::optional<RankPuts> rank_puts{};
  std::uint64_t fingerprint = 0;  // The step's, or 0 if that is not known.
  // If the grant would do for any rank's first put to the step: the entry that declared that.
  LogIndex common_since = 0;
};

// Asks where boxes of a step are, to check its index lists while it fills. Answered by a
// core::Plan.
struct Inspect {
  std::string stream;
  core::Epoch epoch = 0;
  Step step = 0;
  LogIndex index = 0;  // The answer has at least the puts that the step had by then.
  core::Layout wanted;
  std::optional<core::Plan::Bookmark> from{};  // For a later page.
};

// A try will never be committed. Left to linger, its fragments would take the room that was
// reserved for the next try. Answered by an Outcome.
struct Disown {
  Generation generation{};
  PutId put{};
};

}  // namespace sluice::wire
