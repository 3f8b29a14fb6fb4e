// The warden's clocks for unfinished steps. A step is overdue once a missing rank has had the
// step's own fill timeout:
//
// | The rank                | Its time runs from                                 | Command |
// |-------------------------|----------------------------------------------------|---------|
// | Is lost                 | Its last renewal, or a later job's declaration     | SetLate |
// | Has begun the step      | Its last put of that step or an earlier one        | SetLate |
// | Has closed              | The same, or from when the step began to await it  | SetLate |
// | Is in any other state   | The same, or from the step's last put by any rank  | Expire  |
//
// The last row lets a program put its ranks in turn. While a missing rank is held up in another
// stream, its time stands still. Once it has begun the step, that takes some held rank's program to
// wait for a call. If one waits for that very put, the time of all that renew their leases stands
// still, since those may be waiting for it in turn.
//
// An excuse lasts until its client is heard without it, or the client's lease lapses.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/periods.h"
#include "core/records/state.h"
#include "node/leader/standstill.h"
#include "wire/control_messages.h"

namespace sluice::node {

// Longer than a live client is silent, so that the voters usually hear of no clock at all.
inline constexpr Duration kWorthTelling = 2 * kLongestLeaseGap;
// A new leader first gives the ranks time to reach it, but leaders may follow each other for ever.
inline constexpr Duration kLongOverdue = 6s;

class FillClocks {
 public:
  using Commands = std::vector<core::Command>;

  struct LostRank {
    Rank rank = 0;
    Duration heard_at{};
    LogIndex heard_in = 0;
  };
  using LostRanks = std::map<std::string_view, std::vector<LostRank>>;  // By stream.
  // Whether a client that was last heard at that time has had a way to be heard since.
  using CouldBeHeard = std::function<bool(Duration since)>;

  // When a client last told of its writers. None once it has hung, or its lease has lapsed.
  struct LastWord {
    Duration at{};
    bool is_busy = false;  // It has renewed since, but could say no more.
  };
  using LastWordOf = std::function<std::optional<LastWord>(SessionId)>;

  FillClocks(const core::State& state, const Duration& now, LastWordOf last_word_of)
      : state_(state), now_(now), last_word_of_(std::move(last_word_of)) {}

  void Inherit(const std::vector<wire::Clocks::Fill>& clocks, Duration read_at);
  // After a review.
  [[nodiscard]] std::vector<wire::Clocks::Fill> Read();

  void Hear(const wire::Heartbeat& heartbeat);
  void OnChanges(const core::Changes& changes);

  void ReviewSteps(Commands& commands);
  // Right after some of those reviews.
  void ReviewRanks(const LostRanks& lost, const CouldBeHeard& could_be_heard, Commands& commands);

 private:
  struct Putting {
    Step step = 0;
    Duration heard_at{};
  };
  struct HoldUp {
    wire::HoldUp report;
    Duration heard_at{};
  };
  struct Waits {
    Standstill standstill{};
    std::optional<Duration> since{};  // One was still going on when last heard.
  };
  struct Fill {
    std::uint64_t progress = 0;
    Duration since{};
    Duration declared_at{};
    Duration awaited_since{};          // It has had room, or nobody has been waiting for that.
    Duration not_before{};             // Its ranks need that long to find a new leader.
    std::map<Rank, Duration> begun{};  // When each last put. None has sealed.
    bool knows_begun = false;
    std::optional<Rank> late{};  // As in the ledger.
    Step step = 0;
    bool some_sealed = false;
    Waits of_all{};  // Those that block their programs.
    // For the ranks in `held`, also those whose programs wait for another call,
    Waits of_attended{};
    // and until such a rank has begun the step, or another has sealed it, those that lately have.
    Waits of_held{};
    std::set<Rank> held{};
    Duration credited_at = Duration::min();  // That has the hold-ups that were heard before.
  };

  Fill& Watch(const core::StagedStep& staged);
  [[nodiscard]] bool Overdue(const core::StagedStep& staged, Fill& fill) const;
  [[nodiscard]] bool IsTooLong(const core::StagedStep& staged, const Fill& fill,
                               Duration quiet) const;
  // The longest that any missing rank has had by the step's clock.
  Duration QuietOf(const core::StagedStep& staged, Fill& fill) const;
  [[nodiscard]] Duration QuietOf(const core::Stream& stream, const Fill& fill, Rank rank,
                                 Duration since) const;
  // Up to when it is known what the rank has been doing.
  [[nodiscard]] Duration KnownUntil(const core::Stream& stream, Step step, Rank rank) const;
  // When the rank was last heard putting that step or an earlier one.
  [[nodiscard]] std::optional<Duration> PutAt(const core::Stream& stream,
                                              const core::StagedStep& staged, Rank rank) const;
  void CreditHoldUps(const core::StagedStep& staged, Fill& fill) const;

  [[nodiscard]] std::optional<Rank> LateByLoss(const core::StagedStep& staged, Fill& fill,
                                               const std::vector<LostRank>& lost) const;
  [[nodiscard]] std::optional<Rank> LateAfterBeginning(const core::StagedStep& staged, Fill& fill,
                                                       const CouldBeHeard& could_be_heard) const;
  [[nodiscard]] std::optional<Rank> LateAfterClosing(const core::StagedStep& staged,
                                                     Fill& fill) const;
  void ForgetOldReports();

  const core::State& state_;
  const Duration& now_;
  LastWordOf last_word_of_;
  std::map<Generation, Fill> fills_;
  bool reviewed_ = false;
  boost::unordered_flat_map<Token, Putting> putting_;
  // Each writer's last, and any others since the ranks were reviewed.
  boost::unordered_flat_map<Token, std::vector<HoldUp>> hold_ups_;
};

}  // namespace sluice::node
