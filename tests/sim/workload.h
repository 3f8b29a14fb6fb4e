// All the ranks of a run.
#pragma once

#include <list>

#include "sim/ranks.h"
#include "sim/subscriber.h"
#include "sim/worker.h"

namespace sluice::sim {

class Workload {
 public:
  // Starts them.
  explicit Workload(const Stage& stage) : rng_(stage.world.rng()) {
    for (const StreamPlan& stream : stage.plan.streams) {
      const Declaration& declaration = stream.declaration;
      for (Rank rank = 0; rank < declaration.participants; ++rank) {
        ranks_.push_back(std::make_unique<Producer>(stage, stream, rank));
      }
      for (std::size_t group = 0; group < declaration.consumers.size(); ++group) {
        for (Rank rank = 0; rank < declaration.consumers[group].ranks; ++rank) {
          ranks_.push_back(std::make_unique<Consumer>(stage, stream, group, rank));
        }
      }
      for (Rank number = 0; number < stream.subscribers; ++number) {
        ranks_.push_back(std::make_unique<Subscriber>(stage, stream, number));
      }
      const auto pool = std::make_shared<Pool>();
      for (Rank number = 0; number < stream.workers; ++number) {
        ranks_.push_back(std::make_unique<Worker>(stage, stream, number, pool));
      }
    }
    for (const auto& rank : ranks_) rank->Start();
    for (int count = 0; stage.plan.crowded && count < 8; ++count)
      bystanders_.emplace_back(stage, stage.world.Spawn(ranks_.front()->host()));
  }

  [[nodiscard]] const std::vector<std::unique_ptr<RankProcess>>& ranks() const { return ranks_; }
  // Of one stream, those that are of this kind.
  template <class Kind>
  [[nodiscard]] std::vector<RankProcess*> RanksOf(const StreamPlan& stream) const {
    std::vector<RankProcess*> found;
    for (const auto& rank : ranks_) {
      if (&rank->stream() == &stream && dynamic_cast<Kind*>(rank.get()))
        found.push_back(rank.get());
    }
    return found;
  }
  RankProcess& AnyRank() { return *rng_.Pick(ranks_); }

  [[nodiscard]] bool Finished() const {
    return std::ranges::all_of(ranks_, &RankProcess::finished);
  }
  [[nodiscard]] std::string Unfinished() const {
    std::string text;
    for (const auto& rank : ranks_) {
      if (!rank->finished()) text += "\n    " + rank->Doing();
    }
    return text;
  }

 private:
  struct Bystander {
    Bystander(const Stage& stage, Process& own)
        : process(own), caller(stage, process.loop(), "bystander"), connecting(caller.Connect()) {
      connecting.Start([](Ended) {});
    }
    ~Bystander() { process.Kill(); }

    Process& process;
    Caller caller;
    Script connecting;
  };

  Rng& rng_;
  std::vector<std::unique_ptr<RankProcess>> ranks_;
  std::list<Bystander> bystanders_;
};

}  // namespace sluice::sim
