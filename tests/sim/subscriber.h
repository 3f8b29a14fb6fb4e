// A group that the declarations do not name. One process plays all its ranks. It joins late,
// changes its ranks and its max_lag, leaves and returns, and judges what it is given.
#pragma once

#include "sim/ranks.h"

namespace sluice::sim {

class Subscriber final : public RankProcess {
 public:
  Subscriber(const Stage& stage, const StreamPlan& stream, Rank number)
      : RankProcess(stage, stream, number, fmt::format("{}-subscriber{}", stream.name, number)) {}

 private:
  using ReaderPtr = client::Session::ReaderPtr;
  using StepPtr = client::Session::StepPtr;

  // What it has asked for, and may not have been answered.
  enum class Standing : std::uint8_t { kOutside, kJoining, kMember, kChanging, kLeaving };

  Script Run() override;
  Script Subscribe();
  Script Leave();
  // True at the end of the stream.
  io::Coroutine<bool> TakeStep();
  io::Coroutine<Result<StepPtr>> Open(Rank rank, std::optional<Step> step);
  Script ReadAndRelease(StepPtr open);

  void ChangeTerms();
  // Whether the stream has been rewound or salvaged since the last CatchUp. The answer of a call
  // that met that is not judged.
  [[nodiscard]] bool Overtaken() const { return seen_epoch_ != history().EpochOf(stream().name); }
  void CatchUp();
  void NoteSkipped(const std::vector<StepRange>& ranges);
  void RequireNoneMissedBefore(Step end);

  [[nodiscard]] History& history() const { return stage().history; }
  [[nodiscard]] StepName Named(Step step) const {
    return history().NameOf(stream().name, step, seen_epoch_);
  }
  StepHistory& About(Step step) { return history().Of(stream(), step, seen_epoch_); }

  std::vector<ReaderPtr> readers_;

  // These outlive its processes.
  Standing standing_ = Standing::kOutside;
  Subscription terms_;
  core::Epoch seen_epoch_ = 0;
  std::uint64_t seen_losses_ = 0;
  Step first_ = 0;  // As it was told.
  Step next_ = 0;   // All earlier steps are accounted for.
  bool may_have_skipped_ = false;
  // The stream names no consumers, and every step from `next_` on waits for this group.
  bool is_awaited_ = stream().declaration.consumers.empty();
  std::set<StepName> opened_;
  std::set<StepName> releasing_;  // By its last rank.
  std::set<StepName> released_;
  std::set<StepName> skipped_;
  std::set<StepName> aborted_before_;  // By the leader, who tells only the groups that it has then.
};

}  // namespace sluice::sim
