// Seeded, disorderly use of a small ledger: everything that clients, nodes and clocks can do, with
// commands repeated, delayed, and packed several to an entry.
#pragma once

#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test {

class Churn {
 public:
  // With `subscribers`, groups join and leave, and some steps name no consumers.
  explicit Churn(std::uint64_t seed, bool subscribers = false);

  [[nodiscard]] Rig& rig() { return rig_; }
  void Run(int events);

 private:
  void Event();
  core::Command Invent();
  core::Command InventForNodes();
  core::StreamCommand::Action InventForWriter(const std::string& stream, Step step);
  core::StreamCommand::Action InventForReader(Step step);
  core::StreamCommand::Action InventForOperator(Step step);
  core::StreamCommand::Action InventForSubscriber(Step step);
  Step StepIn(const std::string& stream);

  sim::Rng rng_;
  Rig rig_;
  bool subscribers_;
  std::vector<core::Command> sent_;
  std::vector<core::Pin> pins_;
};

}  // namespace sluice::test
