// Commands with which an import brings a stream, and its steps, from another cluster.
//
// An importer is no writer: it holds no lease, and cuts a step in its own way. So it fills the step
// under a declaration of its own, and readers are shown the settings that the step first had.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/read_commands.h"
#include "protocol/terms.h"

namespace sluice::core {

// The fields of a declaration that say how its step is put.
struct PutSettings {
  std::uint32_t participants = 1;
  Timeout fill_timeout{};
  std::optional<std::uint64_t> expected_bytes{};
  std::uint32_t open_steps = 0;
  std::uint32_t puts_per_rank = 0;

  [[nodiscard]] static PutSettings Of(const Declaration& declaration) {
    return {declaration.participants, declaration.fill_timeout, declaration.expected_bytes,
            declaration.open_steps, declaration.puts_per_rank};
  }
  [[nodiscard]] Declaration AppliedTo(Declaration declaration) const {
    declaration.participants = participants;
    declaration.fill_timeout = fill_timeout;
    declaration.expected_bytes = expected_bytes;
    declaration.open_steps = open_steps;
    declaration.puts_per_rank = puts_per_rank;
    return declaration;
  }
};

// What decides how much room a step needs.
struct StepSize {
  std::uint64_t bytes = 0;
  std::uint64_t participants = 0;
};

// How far one consumer group has got with a step.
struct GroupReleases {
  std::vector<Rank> ranks;
  bool gave_up = false;
  // Subscribers follow the declared groups. Those have only a size, if they were dealt another.
  std::string subscriber{};
  std::uint32_t subscriber_ranks = 0;
  // 1 if some rank has opened the step. For workers, how many have had it.
  std::uint32_t deliveries = 0;
  WorkerLimits limits{};     // Of the last worker that had it,
  bool overran = false;      // and whether it passed that time.
  bool is_supposed = false;  // No worker is known to have had it.
};

// A stream that is new here takes the record as its own. One that has a history of its own only
// learns from it how far each group has read.
struct ImportStream {
  std::uint64_t source = 0;  // Names the cluster and epoch of the record. 0 if the export has none.
  Bytes record;              // See core/streams/portable.h.
  std::vector<Step> steps;   // That are to come.
  bool may_drop_news = false;
  Step owed_end = 0;        // Until the stream gets there, an export of it is not whole.
  bool keeps_open = false;  // It opens a closed stream that has had no later step.
  // If the record was exported from this very stream, in this cluster.
  std::optional<Epoch> exported_in{};
};

// Two names out of kMaxDormantStreams have the same one with a chance of 1 in 10^16.
struct NameHash {
  std::uint64_t low = 0;
  std::uint32_t high = 0;
  auto operator<=>(const NameHash&) const = default;
};

// Dormant streams that have one record. Their names are not known.
struct DormantAlike {
  Epoch epoch = 0;
  Bytes record;
  std::vector<NameHash> names;
  std::uint64_t source = 0;  // As in ImportStream. Only an import gives it.
};

// Each of them that is new here takes its record. One that is awake is left to an ImportStream.
struct ImportDormant {
  std::vector<DormantAlike> streams;
  bool may_drop_news = false;
};

// Declares a step together with its releases. To one that is there already it only adds those.
struct ImportStep {
  Step step = 0;
  std::uint64_t fingerprint = 0;
  std::optional<Attempt> attempt;  // None if the export does not say, nor how far groups had read.
  PutSettings settings;
  Declaration declaration;  // The importer's.
  std::vector<GroupReleases> releases;
  StepSize largest_to_come{};  // Of the stream's later steps.
  // If the importer has seen it here. The ledger lacks the fingerprints of earlier releases' steps.
  std::optional<Generation> known_as{};
  bool export_may_fit = false;  // All of it at once, as it did in the cluster that it is from.
  bool for_observers = false;   // It is the stream's `lost_to_observers`, if that is still missed.
  Step owed_end = 0;  // As in ImportStream, which leaves it to the steps if it may be refused.
  bool is_in_doubt = false;  // Where it was exported. See core/recovery/salvage.h.
};

// It does nothing unless an import is still filling that very step.
struct ContinueImport {
  Step step = 0;
  std::uint64_t fingerprint = 0;
  std::uint64_t receipt_for = 0;  // The source of an export that has been put up to this step.
};

// The step was complete, and the import cannot bring it. Unless the stream has had that number, its
// consumers are told. See core/streams/gaps.h.
struct MissStep {
  Step step = 0;
  std::uint64_t fingerprint = 0;
  bool aborts = false;  // If an import is still filling that very step.
};

// Closes the stream, unless it has a writer, or a step from `end` on.
struct CloseImported {
  Step end = 0;
};

// Before a restore's rewind fences the stream's writers: asks the leader whether any still runs.
// One that was killed counts as live until its fill timeout is over.
struct CallWriters {};
// From the leader.
struct EndRollCall {
  LogIndex called_at = 0;
  bool any_runs = false;
};

struct Import {
  using Action = std::variant<ImportStream, ImportStep, ContinueImport, MissStep, CloseImported,
                              CallWriters, EndRollCall>;
  Action action;
};

}  // namespace sluice::core
