// An admitted step is promised all that it will use. Steps are cut into many small puts, nodes are
// of uneven size, and in each of several streams all ranks but one run ahead.
#include "core/cluster/room.h"

#include <ranges>

#include "core/membership/membership.h"
#include "protocol/declaration.h"
#include "sim/staged/rig.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

constexpr Step kSteps = 5;

StreamPlan DrawStream(Rng& rng, std::string name) {
  const Rank ranks = rng.OneOf({2U, 3U, 8U});
  const auto put_bytes = rng.OneOf<std::uint64_t>({64, 1000, 4096, 6000, 9000, 40'000});
  const std::uint32_t puts = std::max<std::uint64_t>(
      rng.Between(1, std::min<std::uint64_t>(200, kMiB / put_bytes)) / ranks, 1);
  return {.name = std::move(name),
          .declaration = {.arrays = {{"a", DType::kUint32, {ranks * puts, put_bytes / 4}}},
                          .participants = ranks,
                          .consumers = {{"g", 1}},
                          .fill_timeout = 1h},
          .steps = kSteps,
          .puts_per_rank = puts,
          .producer_pace = 1ms,
          .consumer_pace = 100ms};
}

// As if each put came from a rank of its own, which is what a reservation allows for.
std::int64_t TrueSizeOf(const core::State& state, const StreamPlan& stream) {
  return core::ReservationFor(state, core::ExpectedBytes(stream.declaration),
                              stream.declaration.participants * stream.puts_per_rank);
}

// The smallest, in the drawn proportions, that hold `percent` of one step of every stream.
std::vector<std::uint64_t> DrawArenas(Rng& rng, const Plan& plan, std::int64_t percent) {
  const std::uint64_t spread = rng.OneOf({100U, 130U, 300U});
  std::vector<std::uint64_t> arenas(plan.nodes);
  for (std::uint64_t& arena : arenas) arena = 64 * kKiB * rng.Between(100, spread) / 100;
  for (;;) {
    std::vector<core::NodeInfo> founders;
    for (NodeId id = 0; id < plan.nodes; ++id) {
      founders.push_back({.id = id,
                          .host = std::to_string(id / plan.nodes_per_host),
                          .memory_bytes = store::Store::Capacity(arenas[id])});
    }
    const core::State state = core::Genesis(plan.policy, founders);
    std::int64_t need = 0;
    for (const StreamPlan& stream : plan.streams) need += TrueSizeOf(state, stream);
    if (need * percent / 100 <= core::TotalRoom(state)) return arenas;
    for (std::uint64_t& arena : arenas) arena += arena / 32;
  }
}

class RoomTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  explicit RoomTest(bool several_have_flash = false) {
    Rng& rng = rng_;
    Plan plan = PlanFor(rng.OneOf({3U, 4U, 6U, 10U, 12U}), kSteps);
    plan.nodes_per_host = plan.nodes >= 6 ? rng.OneOf({1U, 1U, 2U}) : 1;
    plan.flash_bytes = rng.OneOf<std::uint64_t>({0, 0, 16 * kMiB});
    plan.streams.clear();
    for (std::uint64_t stream = rng.Between(1, 3); stream > 0; --stream) {
      plan.streams.push_back(DrawStream(rng, fmt::format("s{}", stream)));
    }
    if (several_have_flash && plan.streams.size() > 1) plan.flash_bytes = 16 * kMiB;
    const std::vector<std::uint64_t> arenas = DrawArenas(rng, plan, rng.OneOf({100, 150, 250}));
    rig_.emplace(std::move(plan), GetParam());
    for (Machine& machine : rig_->cluster.machines())
      machine.disk.arena = Bytes(arenas[machine.id]);
  }

  void PauseAll() {
    for (const auto& rank : rig_->workload.ranks()) rank->process().loop().Pause();
  }

  // Nothing can be promised to a stream whose size nobody knows: see journal/undeclared-needs.md.
  testing::AssertionResult DeclareFirstSteps() {
    PauseAll();
    testing::AssertionResult result = rig_->Run(2s);
    for (const StreamPlan& stream : rig_->plan.streams) {
      rig_->workload.RanksOf<Producer>(stream).back()->process().loop().Resume();
      const auto declared = [&] {
        const core::Stream* known = state().FindStream(stream.name);
        return known != nullptr && !known->steps.live.empty();
      };
      if (result) result = Await(declared);
      PauseAll();
    }
    return result;
  }

  // In a drawn order. A stream may have filled all that it can before the next one goes on, and so
  // may a rank. The first rank of each stream comes last.
  testing::AssertionResult ResumeProducers(Duration lateness) {
    std::vector<std::vector<RankProcess*>> streams;
    for (const StreamPlan& stream : rig_->plan.streams) {
      streams.push_back(rig_->workload.RanksOf<Producer>(stream));
    }
    std::swap(streams.front(), streams[rng_.Below(streams.size())]);
    testing::AssertionResult result = testing::AssertionSuccess();
    const auto run = [&](Duration lead) {
      const Instant end = rig_->world.Now() + lead;
      if (result) result = Await([&] { return rig_->world.Now() >= end; });
    };
    const auto resume = [&](RankProcess* rank, Duration lead) {
      rank->process().loop().Resume();
      run(lead);
    };
    for (const std::vector<RankProcess*>& ranks : streams) {
      for (RankProcess* rank : std::views::drop(ranks, 1)) {
        resume(rank, rng_.OneOf<Duration>({0s, 0s, 5ms, 100ms}));
      }
      if (rng_.Percent(30)) resume(ranks.front(), 200ms);
    }
    run(lateness);
    for (const std::vector<RankProcess*>& ranks : streams) {
      resume(ranks.front(), rng_.OneOf<Duration>({0s, 100ms}));
    }
    return result;
  }

  const core::State& state() { return rig_->Leader().node->ledger().state(); }

  testing::AssertionResult Await(const std::function<bool()>& done) {
    testing::AssertionResult result = rig_->Await(done, 30s);
    if (result) return result;
    result << "\n" << rig_->plan.Describe();
    for (const core::Node& node : state().nodes) {
      result << "\n" << node.resident_bytes << " of " << node.info.memory_bytes;
    }
    for (const BufferStatus& step : core::StatusOf(state()).buffers) {
      result << fmt::format("\n{}/{} is {}, with {} stored as {}; {}", step.stream, step.step,
                            StateName(step.state), step.written_bytes, step.memory_bytes,
                            step.waiting_for);
    }
    return result;
  }

  bool AllHave(Step step) {
    return std::ranges::all_of(std::views::values(state().streams), [&](const core::Stream& each) {
      return each.End() > step && !each.steps.unfinished.contains(step);
    });
  }

  // Of the steps that no earlier one holds up.
  bool NoneWithRoomIsUnfinished() {
    return std::ranges::none_of(std::views::values(state().streams), [&](const core::Stream& each) {
      return !each.steps.unfinished.empty() &&
             state().FindLive(each, *each.steps.unfinished.begin())->has_room();
    });
  }

  // A reader needs a step of every stream before it releases any.
  void PutAndReadEveryStep() {
    for (Step step = 0; step < kSteps; ++step) {
      ASSERT_TRUE(ResumeProducers(step == 0 ? 4s : 200ms));
      ASSERT_TRUE(Await([&] { return AllHave(step) && NoneWithRoomIsUnfinished(); })) << step;
      PauseAll();
      for (const StreamPlan& stream : rig_->plan.streams) {
        RankProcess& reader = *rig_->workload.RanksOf<Consumer>(stream).front();
        reader.process().loop().Resume();
        ASSERT_TRUE(Await([&] { return state().streams.at(stream.name).history.freed.Has(step); }));
        reader.process().loop().Pause();
      }
    }
  }

  Rng rng_{GetParam()};
  std::optional<Rig> rig_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RoomTest, testing::Range<std::uint64_t>(1, 41));

TEST_P(RoomTest, AStepWithRoomIsFinishedThoughNothingIsReleased) {
  ASSERT_TRUE(DeclareFirstSteps());
  PutAndReadEveryStep();
}

// Flash makes room for a stream that nobody had heard of, and a stream that is alone needs none.
class UndeclaredRoomTest : public RoomTest {
 protected:
  UndeclaredRoomTest() : RoomTest(/*several_have_flash=*/true) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, UndeclaredRoomTest, testing::Range<std::uint64_t>(1, 41));

TEST_P(UndeclaredRoomTest, NoStreamNeedsToDeclareAhead) {
  PauseAll();
  ASSERT_TRUE(rig_->Run(2s));
  PutAndReadEveryStep();
}

}  // namespace
}  // namespace sluice::sim
