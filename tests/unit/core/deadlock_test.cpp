// Within the limits in docs/guarantees.md, no order of declarations, puts and streams deadlocks.
#include <gtest/gtest.h>

#include <algorithm>

#include "core/room.h"
#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

constexpr Step kSteps = 10;

// Ranks that run at very different speeds, and one reader that needs a step of every stream at
// once. Memory holds one step of each stream, and often little more.
class Workflow {
 public:
  Workflow(std::uint64_t seed, std::uint64_t flash_bytes)
      : rng_(seed), rig_({.nodes = rng_.OneOf<NodeId>({3, 4, 5, 9}), .flash_bytes = flash_bytes}) {
    std::int64_t room = core::TotalRoom(rig_.state());
    for (std::uint64_t streams = rng_.Between(1, 3); streams > 0; --streams)
      room -= AddStream(room);
    for (const Flow& flow : flows_) Declare(flow, rng_.Below(kSteps));
  }

  testing::AssertionResult Finishes() {
    for (int idle = 0; read_ < kSteps; idle = Turn() ? 0 : idle + 1) {
      if (idle % 100 == 99) rig_.Advance(300ms);
      if (idle == 3000) return testing::AssertionFailure() << "stuck at step " << read_;
    }
    return testing::AssertionResult(rig_.state().buffers.empty());
  }

 private:
  struct Flow {
    std::string stream;
    Declaration declaration;
  };
  struct Producer {
    std::size_t flow = 0;
    Rank rank = 0;
    std::uint64_t speed = 0;
    Step next = 0;
  };

  std::int64_t AddStream(std::int64_t room) {
    const auto ranks = static_cast<Rank>(rng_.Between(1, 3));
    std::uint64_t bytes = room * rng_.Between(5, 90) / 100;
    while (core::ReservationFor(rig_.state(), bytes, ranks) > room * 9 / 10) bytes = bytes * 9 / 10;
    Declaration declaration = StepOf(bytes, ranks);
    declaration.fill_timeout = rng_.OneOf<Timeout>({1s, 1h});
    declaration.queue_limit = rng_.OneOf({0, 0, 1, 3});
    for (Rank rank = 0; rank < ranks; ++rank) {
      producers_.push_back({flows_.size(), rank, rng_.OneOf<std::uint64_t>({10, 100})});
    }
    flows_.push_back({std::to_string(flows_.size()), declaration});
    return core::ReservationFor(rig_.state(), bytes, ranks);
  }

  // Whether anything moved on.
  bool Turn() {
    if (rng_.Percent(2)) Declare(rng_.Pick(flows_), rng_.Below(kSteps));
    if (rng_.Percent(2)) rig_.Advance(600ms);
    if (rng_.Percent(5)) return Read();
    Producer& producer = rng_.Pick(producers_);
    return producer.next < kSteps && rng_.Percent(producer.speed) && Put(producer);
  }

  void Declare(const Flow& flow, Step step) {
    rig_.Apply(flow.stream, DeclareOf(step, flow.declaration));
  }

  bool Put(Producer& producer) {
    const Flow& flow = flows_[producer.flow];
    if (rig_.Find(flow.stream, producer.next) == nullptr) Declare(flow, producer.next);
    if (!rig_.Find(flow.stream, producer.next)->reservation) return false;
    const std::uint64_t share = flow.declaration.arrays[0].shape[0] / flow.declaration.participants;
    const std::uint64_t first = producer.rank * share;
    const Slice slice{producer.next++, producer.rank, first, first + share / rng_.OneOf({1, 1, 8})};
    EXPECT_FALSE(rig_.Apply(flow.stream, rig_.Store(flow.stream, slice)).error);
    for (const core::Node& node : rig_.state().nodes) {
      EXPECT_LE(node.resident_bytes, node.info.memory_bytes) << "room was promised twice";
    }
    return true;
  }

  bool Read() {
    const auto ready = [this](const Flow& flow) {
      const core::Buffer* buffer = rig_.Find(flow.stream, read_);
      return buffer != nullptr && buffer->complete();
    };
    if (!std::ranges::all_of(flows_, ready)) return false;
    for (const Flow& flow : flows_) rig_.Apply(flow.stream, core::Release{read_, {"analysis", 0}});
    ++read_;
    return true;
  }

  sim::Rng rng_;
  Rig rig_;
  std::vector<Flow> flows_;
  std::vector<Producer> producers_;
  Step read_ = 0;
};

using Deadlock = testing::TestWithParam<std::uint64_t>;

TEST_P(Deadlock, NoOrderOfDeclarationsPutsAndStreamsCausesOne) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    EXPECT_TRUE(Workflow(seed, GetParam()).Finishes()) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(FlashBytes, Deadlock, testing::Values(0, 8 * kMiB, kGiB));

}  // namespace
}  // namespace sluice::test
