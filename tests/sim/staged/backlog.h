// A stream whose unread steps outgrow memory, on hosts that a test reboots.
#pragma once

#include <gmock/gmock.h>

#include <ranges>

#include "sim/staged/user.h"

namespace sluice::sim {

using test::FailsWith;
using test::Must;
using test::Ok;
using Nodes = std::vector<NodeId>;
using Steps = std::set<Step>;

inline constexpr std::uint64_t kValuesPerNode = 24'000;  // Memory holds about six steps.
inline constexpr Step kBacklog = 14;

class Backlog : public testing::TestWithParam<std::uint64_t> {
 protected:
  // The nodes start as soon as time passes.
  void Prepare(std::uint32_t nodes, bool mounts = false) {
    Plan plan = PlanFor(nodes, 0);
    plan.mounts = mounts;
    plan.nodes_per_host = nodes_per_host_;
    plan.flash_bytes = flash_bytes_;
    plan.policy.data = data_fragments_;
    plan.policy.parity = parity_;
    plan.racks = racks_;
    plan.policy.survive_rack = survive_rack_;
    plan.catalogs = catalogs_;
    plan.ledger_bytes = ledger_bytes_.value_or(plan.ledger_bytes);
    user_.reset();
    users_.emplace(GetParam(), std::move(plan), 0s);
  }
  // The disks of the `hung` nodes take nothing once those have started.
  void Start(std::uint32_t nodes, const Nodes& hung = {}) {
    Prepare(nodes);
    for (const NodeId node : hung) cluster().Start(machine(node));
    HangDisks(hung);
    world().RunFor(2s);
    user_.emplace(world(), cluster(), "user");
    values_ = kValuesPerNode * nodes;
    writer_ = user().OpenWriter("s");
  }
  // Returns the steps that have left memory.
  Steps StartWithBacklog(std::uint32_t nodes) {
    Start(nodes);
    for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
    Steps evicted = Evicted();
    Check(evicted.size() >= 4, "the backlog outgrows memory");
    return evicted;
  }

  World& world() { return users_->world; }
  Cluster& cluster() { return users_->cluster; }
  User& user() { return *user_; }
  Machine& machine(NodeId node) { return cluster().machines()[node]; }
  Nodes All() {
    Nodes all;
    for (const Machine& machine : cluster().machines()) all.push_back(machine.id);
    return all;
  }
  Nodes Voters() {
    Nodes voters;
    for (const NodeStatus& node : user().GetStatus().nodes) {
      if (node.voter) voters.push_back(node.id);
    }
    return voters;
  }
  // In any replica's view.
  Steps Evicted() {
    Steps evicted;
    for (const Machine& machine : cluster().machines()) {
      for (const auto& [generation, staged] : machine.node->ledger().state().steps) {
        const auto copied = [](const core::Share& share) { return share.spilled == share.bytes; };
        if (staged.evicted() &&
            std::ranges::all_of(std::views::values(staged.storage.shares), copied)) {
          evicted.insert(staged.step);
        }
      }
    }
    return evicted;
  }

  void CutPower(const Nodes& nodes) {
    for (const NodeId node : nodes) cluster().CutPower(machine(node));
  }
  void PowerUp() { PowerUp(All()); }
  void PowerUp(Nodes nodes) {
    while (!nodes.empty()) {
      std::swap(world().rng().Pick(nodes), nodes.back());
      cluster().Start(machine(nodes.back()));
      nodes.pop_back();
      world().RunFor(world().rng().Between(0ms, 300ms));
    }
  }
  void Reboot(const Nodes& nodes) {
    CutPower(nodes);
    PowerUp();
  }
  void HangDisks(const Nodes& nodes) {
    for (const NodeId node : nodes) machine(node).loops.back()->Pause();
  }
  void FillDisks(const Nodes& nodes) {
    for (const NodeId node : nodes) machine(node).disk.ledger.faults().capacity_bytes = 0;
  }
  void LeaveRoomForNotesOnly(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      FakeDirectory& folder = machine(node).disk.ledger;
      folder.faults().capacity_bytes = folder.UsedBytes() + 200;
    }
  }
  void MendDisks(const Nodes& nodes) {
    for (const NodeId node : nodes) machine(node).disk.ledger.faults() = {};
  }
  const core::State& StateOf(NodeId node) { return machine(node).node->ledger().state(); }
  void ResumeDisks(const Nodes& nodes) {
    for (const NodeId node : nodes) machine(node).loops.back()->Resume();
  }

  [[nodiscard]] std::vector<std::uint32_t> ValuesOf(Step step) const {
    std::vector<std::uint32_t> values(values_);
    for (std::size_t at = 0; at < values_; ++at) values[at] = HashOf(step, attempt_, at);
    return values;
  }
  Status Put(Step step, Timeout timeout = User::kPatience) {
    const Declaration declaration{.arrays = {{"a", DType::kUint32, {values_}}},
                                  .consumers = groups_};
    const std::vector<std::uint32_t> values = ValuesOf(step);
    const client::PutCall put{step,
                              client::Schema::Of(declaration).value(),
                              {{"a", {{0}, {values_}}, DType::kUint32, values.data()}}};
    return user().Wait(user().Start(timeout, &client::Session::Put, writer_, put));
  }
  Status Get(const User::StepPtr& open) {
    std::vector<std::uint32_t> values(values_);
    const std::vector<Target> whole{{"a", {{0}, {values_}}, DType::kUint32, values.data()}};
    Status got = user().Wait(user().Start(User::kPatience, &client::Session::Get, open, whole));
    if (got && values != ValuesOf(open->pin.step)) return Fail(Code::kSystem, "wrong values");
    return got;
  }
  // As a new reader, which passes over the news of a rewind.
  Result<User::StepPtr> Open(Step step) {
    const User::ReaderPtr reader = User::OpenReader("s");
    Result<User::StepPtr> open = user().Wait(user().StartOpen(reader, step));
    if (open || open.error().code != Code::kRewound) return open;
    user().session().NoteTaken(*reader, open.error());
    return user().Wait(user().StartOpen(reader, step));
  }
  Status Read(Step step) {
    return Open(step).and_then([&](const User::StepPtr& open) {
      Status got = Get(open);
      user().session().Abandon(*open);
      return got;
    });
  }
  Call<void> StartRelease(const User::StepPtr& open, Timeout timeout = User::kPatience) {
    return user().Start<void, User::StepPtr>(timeout, &client::Session::Release, open);
  }
  Result<User::StepPtr> Next(const User::ReaderPtr& reader) {
    return user().Wait(user().StartOpen(reader));
  }
  // Next, by a program that takes the news.
  Result<User::StepPtr> Hear(const User::ReaderPtr& reader, Timeout timeout = User::kPatience) {
    return user().Wait(user().StartOpen(reader, std::nullopt, timeout)).map_error([&](Error error) {
      user().session().NoteTaken(*reader, error);
      return error;
    });
  }
  void RestartModelAt(Step step) {
    user().Administer("s", wire::Rewind{step});
    ++attempt_;
    writer_ = user().OpenWriter("s");
    Must(Put(step));
  }

  // The kept steps read right. Each of the others does too, or is reported lost.
  void ExpectKept(const Steps& kept, const Steps& ended = {}) {
    for (Step step = 0; step < kBacklog; ++step) {
      const Status read = Read(step);
      if (ended.contains(step)) {
        EXPECT_FALSE(read) << "step " << step << " has come back";
      } else if (kept.contains(step)) {
        EXPECT_TRUE(Ok(read)) << "step " << step;
      } else if (!read) {
        EXPECT_TRUE(FailsWith(read, Code::kDataLost)) << "step " << step;
      }
    }
  }

  std::optional<Users> users_;
  std::optional<User> user_;
  User::WriterPtr writer_;
  std::vector<ConsumerGroup> groups_{{"g", 1}};
  std::uint64_t flash_bytes_ = 8 * kMiB;
  std::uint32_t parity_ = 1;
  std::uint32_t nodes_per_host_ = 1;
  std::vector<std::uint32_t> racks_;
  bool survive_rack_ = false;
  node::CatalogLimits catalogs_;
  std::optional<std::uint64_t> ledger_bytes_;
  std::uint32_t data_fragments_ = 8;  // At most.
  std::uint64_t values_ = 0;
  std::uint64_t attempt_ = 0;
};

}  // namespace sluice::sim
