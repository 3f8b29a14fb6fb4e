// What the ranks have asked for and been told. It outlives their processes.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "base/era.h"
#include "protocol/commands.h"
#include "sim/plan.h"

namespace sluice::sim {

struct StepHistory {
  struct Producer {
    std::uint32_t attempted = 0;  // puts
    std::uint32_t acknowledged = 0;
    bool repeat_was_refused = false;  // As lost. That put is counted as acknowledged.
  };
  struct Group {
    std::set<Rank> releasing;  // Have asked, whatever the answer.
    std::set<Rank> released;   // Have had the step open, and been told that it is released.
    bool giving_up = false;    // One of them asked after being told that the step is incomplete.
    int opens = 0;             // That got the step, or may have waited for it as it completed.
  };

  explicit StepHistory(const StreamPlan& plan)
      : stream(&plan),
        producers(plan.declaration.participants),
        groups(plan.declaration.consumers.size()) {}

  [[nodiscard]] bool IsDeclared() const {
    return std::ranges::any_of(producers, &Producer::acknowledged);
  }
  [[nodiscard]] bool MayBeComplete() const {
    return std::ranges::all_of(producers, [&](const Producer& producer) {
      return producer.attempted == stream->puts_per_rank;
    });
  }
  [[nodiscard]] bool MayBeFreed() const {
    if (aborting) return true;
    for (std::size_t group = 0; group < groups.size(); ++group) {
      const std::uint32_t ranks = stream->declaration.consumers[group].ranks;
      if (!groups[group].giving_up && groups[group].releasing.size() < ranks) return false;
    }
    return true;
  }
  [[nodiscard]] bool IsReleased() const {
    return !groups.empty() && std::ranges::equal(groups, stream->declaration.consumers,
                                                 [](const Group& group, const auto& declared) {
                                                   return group.released.size() == declared.ranks;
                                                 });
  }

  const StreamPlan* stream;
  std::vector<Producer> producers;
  std::vector<Group> groups;
  std::set<std::string> released_by_subscribers;  // As acknowledged since each last began to leave.
  bool aborting = false;                          // The operator has asked, whatever the answer.
  std::optional<Instant> aborted_at;              // When that was acknowledged.
  bool aborted_unasked = false;  // By the leader: it was overdue, and no group had to have it.
  std::set<std::string> owed_that_news;  // Subscribers that held it then, and have not left since.
  bool reported_incomplete = false;
  bool reported_lost = false;  // A get or a repeated put returned kDataLost.
};

// Epochs here are counted without gaps: one for each rewind, and one for each salvage.
// After a rewind a step is put again, with other numbers.
struct StepName {
  std::string stream;
  Step step = 0;
  core::Epoch epoch = 0;  // In which it was declared.
  auto operator<=>(const StepName&) const = default;
};

struct History {
  // The step as a caller in `epoch` knows it.
  [[nodiscard]] StepName NameOf(const std::string& stream, Step step, core::Epoch epoch) const {
    while (epoch > 0 && rewinds.at(stream)[epoch - 1] > step) --epoch;
    return {stream, step, epoch};
  }
  StepHistory& Of(const StreamPlan& stream, Step step, core::Epoch epoch) {
    ++version;
    return steps.try_emplace(NameOf(stream.name, step, epoch), stream).first->second;
  }

  // The stream has reached the ledger's `epoch`, and from step `first` on it will be put again.
  void Begin(const std::string& stream, core::Epoch epoch, Step first) {
    if (!epochs[stream].emplace(epoch, EpochOf(stream) + 1).second) return;
    rewinds[stream].push_back(first);
    if (epoch == core::EraOf(epoch)) salvaged_in[stream] = EpochOf(stream);
  }
  // From the ledger's numbering.
  [[nodiscard]] core::Epoch Count(const std::string& stream, core::Epoch epoch) const {
    if (!epochs.contains(stream)) return 0;
    const auto later = epochs.at(stream).upper_bound(epoch);
    if (later == epochs.at(stream).begin()) return 0;
    const auto& [begun, count] = *std::prev(later);
    return core::EraOf(begun) == core::EraOf(epoch) ? count : 0;
  }
  [[nodiscard]] bool BeforeSalvage(const std::string& stream, core::Epoch epoch) const {
    return salvaged_in.contains(stream) && epoch < salvaged_in.at(stream);
  }
  // Whether the step went with a salvaged ledger, or cannot be put yet because of one.
  [[nodiscard]] bool LostInSalvage(const StepName& name) const {
    return BeforeSalvage(name.stream, name.epoch) && !survivors.contains(name);
  }

  [[nodiscard]] core::Epoch EpochOf(const std::string& stream) const {
    return rewinds.contains(stream) ? rewinds.at(stream).size() : 0;
  }
  // The first step that has been discarded since `epoch`; past any step if none has.
  [[nodiscard]] Step RewoundTo(const std::string& stream, core::Epoch epoch) const {
    if (epoch >= EpochOf(stream)) return kMaxStep;
    return std::ranges::min(std::span(rewinds.at(stream)).subspan(epoch));
  }
  [[nodiscard]] bool MayBeGone(const StepName& name) const {
    return name.step >= RewoundTo(name.stream, name.epoch) || LostInSalvage(name) ||
           (steps.contains(name) && steps.at(name).MayBeFreed());
  }

  std::map<StepName, StepHistory> steps;
  // The newest writer of each rank, unless it is opening another.
  std::map<std::pair<std::string, Rank>, Token> writers;
  // By a consumer's address, the last epoch in which the operator asked to retire it.
  std::map<std::string, core::Epoch> retiring;
  // Each rewind's first step. This is the ledger's word, since a cancelled call may yet count.
  std::map<std::string, std::vector<Step>> rewinds;
  // The ledger's, one for each of those, with their numbers here.
  std::map<std::string, std::map<core::Epoch, core::Epoch>> epochs;
  std::map<std::string, core::Epoch> salvaged_in;  // The last time.
  std::uint64_t losses_accepted = 0;
  // Kept without most voters, each with the epoch that then began. Its end may have been undone.
  std::map<StepName, core::Epoch> in_doubt;
  std::set<StepName> survivors;  // Of the last salvage: those that it kept, or had to.
  bool holding = false;          // Consumers put off their releases.
  std::uint64_t version = 0;     // Grows whenever something may have changed.
};

}  // namespace sluice::sim
