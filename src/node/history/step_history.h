// A node's records of recent steps, which say why one was slow. They are not in the ledger: every
// node makes the same ones from the entries that it applies. See journal/step-history.md.
#pragma once

#include <list>
#include <map>
#include <string>

#include "core/records/state.h"
#include "node/history/time_histogram.h"
#include "wire/history_messages.h"

namespace sluice::node {

class StepHistory {
 public:
  struct GroupTimes {
    TimeHistogram release;  // From a step's last seal.
    std::uint64_t used_us = 0;
  };
  // It is forgotten along with its last record.
  struct OfStream {
    std::list<wire::StepRecord> steps;  // In the order in which they were declared.
    std::size_t bytes = 0;
    // These count every step that has been completed, also those whose records are gone.
    std::uint64_t raw_bytes = 0;
    std::uint64_t packed_bytes = 0;
    TimeHistogram room_wait;
    TimeHistogram fill;
    TimeHistogram seal_spread;
    TimeHistogram longest_put;
    std::map<std::string, GroupTimes> groups;
  };
  using Streams = std::map<std::string, OfStream, std::less<>>;

  StepHistory(const core::State& state, std::size_t most_bytes)
      : state_(state), most_bytes_(most_bytes) {}

  // `time_us` is the entry's, or 0 if it has none.
  void OnApplied(const core::Changes& changes, std::uint64_t time_us);
  // The ledger has skipped entries, or gone back.
  void OnRestored();

  [[nodiscard]] std::vector<wire::StepRecord> Read(const wire::ReadHistory& wanted) const;
  // Of a complete step. If it has no record, the time of its stream's oldest stands in.
  [[nodiscard]] std::optional<std::uint64_t> CompleteSince(const core::StagedStep& staged) const;
  [[nodiscard]] const Streams& streams() const { return streams_; }
  // Whether other nodes may have records that this one lacks.
  [[nodiscard]] bool has_gaps() const { return has_gaps_; }
  // Of the last entry.
  [[nodiscard]] std::uint64_t now_us() const { return now_us_; }
  // A bound on the memory that it takes.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  struct Followed {
    OfStream* stream = nullptr;
    wire::StepRecord* record = nullptr;
  };

  void Follow(Generation generation, const core::StepProgress& progress);
  [[nodiscard]] Followed Begin(Generation generation, const core::StepStanding& standing);
  void NoteRoom(wire::StepRecord& record, const core::StagedStep* staged) const;
  void NotePuts(Followed step, const core::StepStanding& standing,
                const core::StepProgress& progress) const;
  void NoteGroups(Followed step, const core::StepStanding& standing);
  void CountRelease(OfStream& stream, const std::string& group, std::uint64_t taken_us);
  void Recount(OfStream& stream, std::size_t before, std::size_t after);
  void DropOldest(OfStream& stream);
  void Trim();

  const core::State& state_;
  std::size_t most_bytes_;
  std::size_t bytes_ = 0;
  std::uint64_t now_us_ = 1;
  LogIndex index_ = 0;
  bool has_gaps_ = false;
  Streams streams_;
  std::map<Generation, Followed> followed_;  // Live steps, of which it has missed no entry.
};

// Adds another node's records of the same stream, and keeps the newest `most`.
void MergeRecords(std::vector<wire::StepRecord>& records, std::vector<wire::StepRecord> others,
                  std::size_t most);

}  // namespace sluice::node
