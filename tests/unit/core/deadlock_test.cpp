// Within the limits in docs/admission.md, no order of declarations, puts and streams deadlocks.
#include <gtest/gtest.h>

#include <algorithm>

#include "core/cluster/room.h"
#include "core/views.h"
#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

constexpr Step kSteps = 10;

core::Consumer Analyst() { return {"analysis", 0}; }

struct Flow {
  std::string stream;
  Declaration declaration;
};

// Its steps each fit in `room`.
Flow DrawFlow(sim::Rng& rng, const Rig& rig, std::size_t number, std::int64_t room) {
  const auto ranks = static_cast<Rank>(rng.Between(1, 3));
  std::uint64_t bytes = room * rng.Between(5, 90) / 100;
  while (core::ReservationFor(rig.state(), bytes, ranks) > room * 9 / 10) bytes = bytes * 9 / 10;
  Declaration declaration = StepOf(bytes, ranks);
  declaration.fill_timeout = rng.OneOf<Timeout>({1s, 1h});
  declaration.queue_limit = rng.OneOf({0, 0, 1, 3});
  return {std::to_string(number), declaration};
}

// Declares the step if it is new, and puts the rank's share, or a part of it, if there is room.
bool TryPut(sim::Rng& rng, Rig& rig, const Flow& flow, Step step, Rank rank) {
  if (rig.Find(flow.stream, step) == nullptr) {
    rig.Apply(flow.stream, DeclareOf(step, flow.declaration));
  }
  if (!rig.Find(flow.stream, step)->room.reservation) return false;
  const std::uint64_t share = flow.declaration.arrays[0].shape[0] / flow.declaration.participants;
  const Slice slice{step, rank, rank * share, rank * share + share / rng.OneOf({1, 1, 8})};
  EXPECT_FALSE(rig.Apply(flow.stream, rig.Store(flow.stream, slice)).error);
  for (const core::Node& node : rig.state().nodes) {
    EXPECT_LE(node.resident_bytes, node.info.memory_bytes) << "room was promised twice";
  }
  return true;
}

// Programs that take turns at random, until the reader has had kSteps of every stream.
class Programs {
 public:
  Programs(std::uint64_t seed, std::uint64_t flash_bytes)
      : rng_(seed), rig_({.nodes = rng_.OneOf<NodeId>({3, 4, 5, 9}), .flash_bytes = flash_bytes}) {}
  virtual ~Programs() = default;

  testing::AssertionResult Finishes() {
    for (; read_ < kSteps; idle_turns_ = Turn() ? 0 : idle_turns_ + 1) {
      if (idle_turns_ % 100 == 99) rig_.Advance(300ms);
      if (idle_turns_ == 3000) return Stuck();
    }
    return testing::AssertionResult(rig_.state().steps.empty());
  }

 protected:
  // Whether anything moved on.
  virtual bool Turn() = 0;

  testing::AssertionResult Stuck() const {
    testing::AssertionResult failure = testing::AssertionFailure() << "stuck at step " << read_;
    for (const BufferStatus& step : core::StatusOf(rig_.state()).buffers) {
      failure << fmt::format("\n{}/{} is {}, with {} in memory; {}", step.stream, step.step,
                             StateName(step.state), step.memory_bytes, step.waiting_for);
    }
    return failure;
  }

  sim::Rng rng_;
  Rig rig_;
  Step read_ = 0;
  int idle_turns_ = 0;
};

// Ranks that run at very different speeds, and one reader that needs a step of every stream at
// once. Memory holds one step of each stream, and often little more.
class Workflow : public Programs {
 public:
  Workflow(std::uint64_t seed, std::uint64_t flash_bytes) : Programs(seed, flash_bytes) {
    std::int64_t room = core::TotalRoom(rig_.state());
    for (std::uint64_t streams = rng_.Between(1, 3); streams > 0; --streams)
      room -= AddStream(room);
    for (const Flow& flow : flows_) Declare(flow, rng_.Below(kSteps));
  }

 private:
  struct Producer {
    std::size_t flow = 0;
    Rank rank = 0;
    std::uint64_t speed = 0;
    Step next = 0;
  };

  std::int64_t AddStream(std::int64_t room) {
    const Flow flow = DrawFlow(rng_, rig_, flows_.size(), room);
    const Rank ranks = flow.declaration.participants;
    for (Rank rank = 0; rank < ranks; ++rank) {
      producers_.push_back({flows_.size(), rank, rng_.OneOf<std::uint64_t>({10, 100})});
    }
    flows_.push_back(flow);
    return core::ReservationFor(rig_.state(), flow.declaration.arrays[0].shape[0], ranks);
  }

  bool Turn() override {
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
    if (!TryPut(rng_, rig_, flows_[producer.flow], producer.next, producer.rank)) return false;
    ++producer.next;
    return true;
  }

  bool Read() {
    const auto ready = [this](const Flow& flow) {
      const core::StagedStep* staged = rig_.Find(flow.stream, read_);
      return staged != nullptr && staged->complete();
    };
    if (!std::ranges::all_of(flows_, ready)) return false;
    for (const Flow& flow : flows_) rig_.Apply(flow.stream, core::Release{read_, Analyst()});
    ++read_;
    return true;
  }

  std::vector<Flow> flows_;
  std::vector<Producer> producers_;
};

// Every put of every step is on offer at all times, as if no call blocked, so steps are written in
// any order. One reader opens the streams' steps in order. Memory holds two steps of each stream.
class Jumble : public Programs {
 public:
  Jumble(std::uint64_t seed, std::uint64_t flash_bytes) : Programs(seed, flash_bytes) {
    const std::uint64_t streams = rng_.Between(1, 3);
    while (flows_.size() < streams) AddStream(core::TotalRoom(rig_.state()) / streams / 2);
  }

 private:
  struct Numbered : Flow {
    Step first = 0;
    Step stride = 1;
    [[nodiscard]] Step At(Step ordinal) const { return first + ordinal * stride; }
  };
  struct Offer {
    std::size_t flow = 0;
    Step step = 0;
    Rank rank = 0;
  };

  void AddStream(std::int64_t room) {
    const Numbered flow{DrawFlow(rng_, rig_, flows_.size(), room), rng_.OneOf<Step>({0, 0, 1, 100}),
                        rng_.OneOf<Step>({1, 1, 10})};
    for (Step ordinal = 0; ordinal < kSteps; ++ordinal) {
      for (Rank rank = 0; rank < flow.declaration.participants; ++rank) {
        offers_.push_back({flows_.size(), flow.At(ordinal), rank});
      }
    }
    rig_.Apply(flow.stream, DeclareOf(flow.At(rng_.Below(kSteps)), flow.declaration));
    flows_.push_back(flow);
  }

  bool Turn() override {
    if (rng_.Percent(2)) rig_.Advance(600ms);
    if (offers_.empty() || rng_.Percent(5)) return Read();
    const auto offer = offers_.begin() + static_cast<std::ptrdiff_t>(rng_.Below(offers_.size()));
    if (offer->step == flows_[offer->flow].At(read_) && idle_turns_ < lateness_) return false;
    if (!TryPut(rng_, rig_, flows_[offer->flow], offer->step, offer->rank)) return false;
    offers_.erase(offer);
    return true;
  }

  // As a gateway does, it pins a step as soon as that is declared.
  bool Read() {
    for (const Numbered& flow : flows_) {
      rig_.Apply(flow.stream, core::Pin{flow.At(read_), Analyst(), Token{1}});
      const core::StagedStep* staged = rig_.Find(flow.stream, flow.At(read_));
      if (staged == nullptr || !staged->complete()) return false;
    }
    for (const Numbered& flow : flows_) {
      rig_.Apply(flow.stream, core::Release{flow.At(read_), Analyst()});
    }
    ++read_;
    return true;
  }

  std::vector<Numbered> flows_;
  std::vector<Offer> offers_;
  // The steps that the reader wants are held back until nothing has moved for this many turns.
  int lateness_ = rng_.OneOf({0, 20, 200});
};

using Deadlock = testing::TestWithParam<std::uint64_t>;

TEST_P(Deadlock, NoOrderOfDeclarationsPutsAndStreamsCausesOne) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    EXPECT_TRUE(Workflow(seed, GetParam()).Finishes()) << "seed " << seed;
  }
}

TEST_P(Deadlock, NorDoStepsThatAreWrittenInAnyOrder) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    EXPECT_TRUE(Jumble(seed, GetParam()).Finishes()) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(FlashBytes, Deadlock, testing::Values(0, 8 * kMiB, kGiB));

}  // namespace
}  // namespace sluice::test
