// A writer's waiting puts that leave together, and what becomes of them at any moment of that.
#include <gtest/gtest.h>

#include "client/writing/draft.h"
#include "client/writing/put_buffer.h"
#include "core/ledger.h"
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

class Batches : public testing::Test {
 protected:
  static constexpr std::size_t kArrays = 300;
  static constexpr std::uint64_t kCells = 160;

  Batches() {
    Declaration declaration{.consumers = {{"g", 1}}, .fill_timeout = 10min};
    for (std::size_t array = 0; array < kArrays; ++array) {
      declaration.arrays.push_back({fmt::format("v{}", array), DType::kUint8, {kCells}});
    }
    schema_ = client::Schema::Of(declaration).value();
  }

  // Each has memory of its own, which goes with it.
  struct Put {
    std::vector<std::uint8_t> values;
    Call<void> call{};
  };
  std::unique_ptr<Put> Start(Step step, std::size_t array) {
    auto put = std::make_unique<Put>(Put{std::vector<std::uint8_t>(kCells, array % 251)});
    client::PutCall call{step, schema_, {}, array + 1 == kArrays};
    call.pieces = {{fmt::format("v{}", array), {{0}, {kCells}}, DType::kUint8, put->values.data()}};
    call.notice = std::make_shared<client::UnsavedPuts::Notice>();
    put->call = user_.Start(User::kPatience, &client::Session::Put, writer_, call);
    return put;
  }
  std::vector<std::unique_ptr<Put>> StartAll(Step step) {
    std::vector<std::unique_ptr<Put>> puts;
    for (std::size_t array = 0; array < kArrays; ++array) puts.push_back(Start(step, array));
    return puts;
  }
  void ReadAndRelease(Step step) {
    const User::StepPtr open = test::Must(user_.Wait(user_.StartOpen(reader_, step)));
    std::vector<std::uint8_t> values(kArrays * kCells);
    std::vector<Target> targets;
    for (std::size_t array = 0; array < kArrays; ++array) {
      targets.push_back(
          {fmt::format("v{}", array), {{0}, {kCells}}, DType::kUint8, &values[array * kCells]});
    }
    test::Must(user_.Wait(user_.Start(User::kPatience, &client::Session::Get, open, targets)));
    for (std::size_t at = 0; at < values.size(); ++at) ASSERT_EQ(values[at], at / kCells % 251);
    user_.Release(open);
  }
  bool IsCommitted(Step step) {
    return std::ranges::any_of(users_.cluster.machines(), [&](const Machine& machine) {
      const core::State& state = machine.node->ledger().state();
      const core::Stream* stream = state.FindStream("s");
      const core::StagedStep* staged = stream != nullptr ? state.FindLive(*stream, step) : nullptr;
      return staged != nullptr && staged->complete();
    });
  }
  std::uint64_t Messages() {
    std::uint64_t messages = 0;
    for (const Machine& node : users_.cluster.machines()) {
      for (const std::uint16_t port : {kControlPort, kDataPort})
        messages += users_.world.network().Messages(user_.host(), node.address, port);
    }
    return messages;
  }

  Users users_;
  User user_ = users_.Connect("model");
  User::WriterPtr writer_ = user_.OpenWriter("s");
  User::ReaderPtr reader_ = User::OpenReader("s");
  std::shared_ptr<const client::Schema> schema_;
};

TEST_F(Batches, HundredsOfPutsAndTheirRepeatsTakeAFewMessages) {
  for (int round = 0; round < 2; ++round) {
    const std::uint64_t before = Messages();
    for (const auto& put : StartAll(0)) test::Must(user_.Wait(put->call));
    EXPECT_LT(Messages() - before, kArrays / 5);
  }
  ReadAndRelease(0);
}

TEST_F(Batches, AnyPutMayBeCancelledAtAnyMomentAndNoSealLeavesAHole) {
  std::size_t refused_seals = 0;
  Step step = 0;
  for (const std::size_t victim : {0, 1, 150}) {
    bool ended_first = false;
    for (int events = 0; !ended_first; events += 3, ++step) {
      auto puts = StartAll(step);
      int left = events;
      std::ignore = users_.world.RunUntil([&] { return left-- == 0; }, 1s);
      ended_first = puts[victim]->call.done();
      puts[victim].reset();
      for (std::size_t array = 0; array + 1 < kArrays; ++array) {
        if (array != victim) test::Must(user_.Wait(puts[array]->call));
      }
      if (const Status sealed = user_.Wait(puts.back()->call); !sealed) {
        ASSERT_TRUE(test::FailsWith(sealed, Code::kCancelled));
        ++refused_seals;
        for (const std::size_t array : {victim, kArrays - 1})
          test::Must(user_.Wait(Start(step, array)->call));
      }
      ReadAndRelease(step);
    }
  }
  EXPECT_GT(refused_seals, 0);
  EXPECT_LT(refused_seals, step);
}

TEST_F(Batches, TheyOutlastTheirGateway) {
  Machine& gateway = user_.Gateway();
  const auto puts = StartAll(0);
  int left = 40;
  std::ignore = users_.world.RunUntil([&] { return left-- == 0; }, 1s);
  ASSERT_FALSE(puts.back()->call.done());
  users_.cluster.Kill(gateway);
  for (const auto& put : puts) test::Must(user_.Wait(put->call));
  ReadAndRelease(0);
}

TEST_F(Batches, TheySucceedThoughTheirStepIsForgottenBeforeTheAnswerComes) {
  constexpr Step kLaterSteps = 4;  // More than a stream remembers.
  Network& network = users_.world.network();
  User consumer = users_.Connect("analysis");
  bool was_forgotten = false;
  Step step = 0;
  for (int events = 0; !was_forgotten; events += 3, step += 1 + kLaterSteps) {
    for (Step later = 1; later <= kLaterSteps; ++later) user_.Put(writer_, step + later);
    const auto puts = StartAll(step);
    int left = events;
    // Other events come in between, so a count alone could pass over the moment that is sought.
    std::ignore = users_.world.RunUntil([&] { return left-- == 0 || IsCommitted(step); }, 1s);
    ASSERT_FALSE(puts.front()->call.done());
    for (const Machine& node : users_.cluster.machines()) network.Cut(node.address, user_.host());
    const auto free_all = [&] {
      for (Step later = 0; later <= kLaterSteps; ++later)
        test::Must(consumer.Release(reader_, step + later));
    };
    was_forgotten = consumer.Wait(consumer.StartOpen(reader_, step, 50ms)).has_value();
    if (was_forgotten) {
      free_all();
      network.Reset(user_.host());
    }
    network.Heal();
    for (const auto& put : puts) test::Must(user_.Wait(put->call));
    if (was_forgotten) {
      EXPECT_TRUE(test::FailsWith(user_.Wait(Start(step, 0)->call), Code::kAlreadyFreed));
    } else {
      free_all();
    }
  }
}

TEST_F(Batches, ADroppedDraftsBufferedAddHoldsNeitherItsWriterNorMemory) {
  auto draft = std::make_shared<client::DraftState>(0, 0, schema_);
  const std::vector<std::uint8_t> values(kCells);
  std::weak_ptr<client::PutBuffer> buffer;
  users_.world.network().Isolate(user_.host());
  {
    client::PutCall add = client::DraftState::CallOf(
        draft, {{"v0", {{0}, {kCells}}, DType::kUint8, values.data()}}, false);
    add.notice = std::make_shared<client::UnsavedPuts::Notice>();
    buffer = add.buffer = std::make_shared<client::PutBuffer>(kMiB);
    ASSERT_FALSE(user_.Wait(user_.Start(100ms, &client::Session::PutToDraft, writer_, add)));
  }
  users_.world.network().Heal();
  ASSERT_TRUE(draft->HoldsUnawares());
  draft->Drop();
  client::Session::Retire(*writer_, *draft);
  user_.Close(writer_);
  draft.reset();
  EXPECT_TRUE(buffer.expired());
}

TEST_F(Batches, AnAddThatASealHasOvertakenFailsBeforeItIsCopied) {
  const auto draft = std::make_shared<client::DraftState>(0, 0, schema_);
  const std::vector<std::uint8_t> values(kCells);
  client::PutCall add = client::DraftState::CallOf(
      draft, {{"v0", {{0}, {kCells}}, DType::kUint8, values.data()}}, false);
  add.buffer = std::make_shared<client::PutBuffer>(kMiB);
  const auto start = [&](const client::PutCall& call) {
    return user_.Start(User::kPatience, &client::Session::PutToDraft, writer_, call);
  };
  const Call<void> seal = start(client::DraftState::CallOf(draft, {}, true));
  EXPECT_FALSE(user_.Wait(start(add)));
  EXPECT_FALSE(add.buffer->copied());
  test::Must(user_.Wait(seal));
}

}  // namespace
}  // namespace sluice::sim
