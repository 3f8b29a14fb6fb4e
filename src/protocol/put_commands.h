// Commands that declare a step and fill it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/striping.h"
#include "protocol/packed_layout.h"
#include "protocol/packed_placement.h"
#include "protocol/terms.h"
#include "protocol/writer_commands.h"

namespace sluice::core {

// Also wakes an incomplete step. With no declaration, that is all it does.
struct Declare {
  Step step = 0;
  std::optional<Named<Declaration>> declaration{};
  LogIndex as_of = kWhenApplied;  // It does not reopen a stream that was closed since.
  // Of the put that it is part of, if any. A fenced writer declares nothing.
  Rank participant = 0;
  Tenure tenure = 0;
  std::optional<Step> first_step{};  // See core/streams/beginnings.h.
  // By a writer that closes after all its puts of the step have failed. Until the step has a put,
  // another declaration takes this one's place.
  bool by_close = false;
};

// Records a stored put. Its acknowledgement is this command's outcome, and nothing else.
struct Commit {
  Step step = 0;
  Rank participant = 0;
  bool seal = false;
  Generation generation{};
  std::optional<Named<PackedLayout>> layout;  // None for an empty put.
  Digest contents;
  std::optional<PackedPlacement> placement;  // None if it only repeats an earlier put.
  std::vector<Receipt> receipts;
  LogIndex as_of = kWhenApplied;  // From before the attempt began.
  // The low half of its declaration's digest, for when the step is no longer there to compare with.
  std::uint64_t declared = 0;
  std::optional<Digest> checked{};  // An Outcome's `to_check`, in which no overlap was found.
  SharedValues shared{};
  bool lists_lost = false;  // That check lacked some lists, so it holds for this step alone.
  Author author{};
  std::uint32_t spent_ms = 0;  // By the put so far, for the history of steps.
  std::optional<FixedPut> fixed{};
};

// A gateway's commits to one step, with what they have in common said once. It stands for those
// commands, each with an outcome of its own. See combined_commits.h.
struct CombinedCommits {
  struct Put {
    Rank participant = 0;
    bool seal = false;
    Named<PackedLayout> layout;
    Digest contents;
    PackedPlacement placement;
    std::vector<std::uint32_t> receipts{};  // Places in the common list.
    Tenure tenure = 0;
    std::uint32_t spent_ms = 0;
    std::optional<FixedPut> fixed{};
  };
  std::string stream;
  Epoch epoch = 0;
  Step step = 0;
  Generation generation{};
  LogIndex as_of = 0;
  std::uint64_t declared = 0;
  std::vector<Receipt> receipts{};
  std::vector<Put> puts{};
  std::optional<Life> life{};
};

}  // namespace sluice::core
