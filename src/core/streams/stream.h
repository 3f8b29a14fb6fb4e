// The ledger's record of one stream.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "core/sets.h"
#include "core/steps/buffer.h"
#include "protocol/commands.h"

namespace sluice::core {

struct WriterLease {
  Token token{};
  SessionId session{};
  WriterState state = WriterState::kAttached;
  std::string host;
  LogIndex opened_at = 0;
};

// A lease whose rank a later open took. It comes back if that open is withdrawn.
struct Predecessor {
  WriterLease lease;
  bool lost = false;
};

constexpr std::size_t kMaxGroupsNoted = 256;
constexpr std::size_t kMostCheckedCuts = 16;

// What a stream lost when the ledger was salvaged: every step that had not been freed.
struct Loss {
  Step first = 0;                     // The first in doubt.
  Epoch last_epoch = 0;               // That is known from before.
  std::optional<Step> resumed_at{};   // The lowest step that it has been rewound to since.
  std::set<std::string> read_past{};  // Groups that have finished a new step, and need no telling.

  [[nodiscard]] bool Covers(Step step) const { return !resumed_at || step < *resumed_at; }
};

// A hash that tells a participant's sealing puts apart.
using SealMark = std::uint64_t;

struct Stream {
  std::map<Step, Generation> live;
  std::set<Step> unfinished;              // The live steps that are not complete.
  std::map<Step, Generation> remembered;  // The last few that were freed.
  StepSet freed;                          // For whatever reason.
  std::set<Step> given_up;                // The newest of those freed before they were complete,
  std::set<Step> aborted;                 // and of those aborted.
  std::uint64_t freed_steps = 0;
  // By step and group: who has released a step that the group gave up. The rest must be told.
  std::map<std::pair<Step, std::string>, RankSet> giving_up;

  std::map<Rank, WriterLease> writers;
  std::map<std::pair<Rank, LogIndex>, Predecessor> predecessors;  // By rank and `opened_at`.
  LogIndex opens_from = 0;  // An open that began earlier may have been withdrawn.
  // By participant, and sized when a step is declared. One whose acknowledgement was lost may ask
  // again when its step is forgotten.
  std::vector<SealMark> last_seals;
  std::set<Rank> lost;  // Attached writers whose lease has lapsed.
  // Those of them that readers wait for: all but the ranks that the newest declaration left out.
  // One that opened after that declaration may be in the next.
  std::set<Rank> missed;
  bool closing = false;       // A writer has closed since the newest declaration.
  bool closed = false;        // By CloseStream, or by all its writers.
  std::set<Token> reopeners;  // The opens since it was closed, if nothing else has reopened it.
  LogIndex reopened_at = 0;
  std::uint32_t attached_writers = 0;
  std::uint32_t closed_writers = 0;
  std::set<std::string> groups;  // That any step has named, until there are kMaxGroupsNoted.
  std::set<Retiree> retired;
  Epoch era = 0;
  std::vector<Rewind> rewinds;  // In this era.
  std::optional<Loss> loss;

  // See core/steps/lists.h.
  std::vector<Digest> checked_cuts;  // The last used is last.
  std::uint64_t table_bytes = 0;     // Of the step that was completed last.

  // Of the newest declaration.
  LogIndex declared_at = 0;
  std::uint32_t participants = 0;
  std::uint64_t expected_bytes = 0;
  Timeout fill_timeout = Declaration{}.fill_timeout;

  std::uint64_t metadata_bytes = 0;    // Without its buffers'.
  std::uint64_t writers_metadata = 0;  // Its writers' part of that.
  LogIndex finished_at = 0;            // 0 while it is in use.

  [[nodiscard]] Epoch epoch() const { return era + rewinds.size(); }
  [[nodiscard]] bool LastSealed(Rank participant, SealMark mark) const {
    return participant < last_seals.size() && last_seals[participant] == mark;
  }
  // Nothing has happened to it that a user could see.
  [[nodiscard]] bool Unused() const;
  // For a new step.
  void NoteDeclaration(const Buffer& buffer);
  void ForgetWriters();
  void Reopen(LogIndex now) {
    if (std::exchange(closed, false)) reopened_at = now;
  }
};

}  // namespace sluice::core
