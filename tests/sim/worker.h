// One of a group of workers. It drops some steps, and lets go of others before it has finished with
// them, as one does whose lease lapses. Together they judge what they are given.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "sim/ranks.h"

namespace sluice::sim {

// What all the workers of a group have been told. It outlives their processes.
struct Pool {
  // Between two salvages.
  struct Deliveries {
    std::set<std::uint32_t> numbers;
    std::optional<std::uint32_t> released_by;
  };

  std::map<std::pair<StepName, core::Epoch>, Deliveries> deliveries;
  std::set<StepName> delivered;
  std::set<StepName> releasing;
};

class Worker final : public RankProcess {
 public:
  Worker(const Stage& stage, const StreamPlan& stream, Rank number, std::shared_ptr<Pool> pool)
      : RankProcess(stage, stream, number, fmt::format("{}-worker{}", stream.name, number)),
        pool_(std::move(pool)) {}

 private:
  using StepPtr = client::Session::StepPtr;

  Script Run() override;
  Script Join();
  // True at the end of the stream.
  io::Coroutine<bool> TakeStep();
  Script WorkOn(StepPtr open);
  void NoteDelivery(const client::StepState& open, bool had_been_delivered);
  void RequireAllDone();

  // Whether the stream has been rewound or salvaged since it joined. The answer of a call that met
  // that is not judged.
  [[nodiscard]] bool Overtaken() const { return joined_in_ != history().EpochOf(stream().name); }
  [[nodiscard]] History& history() const { return stage().history; }
  [[nodiscard]] StepName Named(Step step) const {
    return history().NameOf(stream().name, step, joined_in_);
  }
  StepHistory& About(Step step) { return history().Of(stream(), step, joined_in_); }
  Pool::Deliveries& DeliveriesOf(const client::StepState& open) {
    return pool_->deliveries[{Named(open.pin.step), core::EraOf(open.epoch)}];
  }

  std::shared_ptr<Pool> pool_;
  client::Session::ReaderPtr reader_;
  core::Epoch joined_in_ = 0;
  Step first_ = 0;
};

}  // namespace sluice::sim
