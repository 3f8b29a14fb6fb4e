// A transfer that is cancelled lets go of the caller's memory, and disturbs no other.
#include <algorithm>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

constexpr Duration kStep = 37us;
constexpr Duration kLongerThanATransfer = 2ms;

TEST(Cancel, APutSendsNothingMoreFromItsMemory) {
  for (Duration when{}; when < kLongerThanATransfer; when += kStep) {
    Rig rig({.arena_bytes = kMiB});
    Bytes memory = rig.RandomBytes(kMiB);
    const Bytes other = rig.RandomBytes(300'000);
    bool cancelled = false;
    auto put = rig.path().Put(PutOf(memory), [&](const auto&) { EXPECT_FALSE(cancelled); });
    const Bytes reused(64, std::byte{0xAB});
    rig.world().After(when, [&] {
      put.reset();
      cancelled = true;
      std::ranges::fill(memory, reused[0]);
    });
    const Placement placement = rig.MustPut(other);
    rig.world().RunFor(1s);
    EXPECT_EQ(placement.striping.data, 4);
    ASSERT_TRUE(Holds(rig.GetAll(placement), other));
    for (std::size_t node = 0; node < rig.map().nodes.size(); ++node) {
      ASSERT_EQ(rig.FindInArena(node, reused), nullptr);
    }
  }
}

TEST(Cancel, AGetWritesNothingMoreToItsMemory) {
  Rig rig;
  const Bytes contents = rig.RandomBytes(kMiB);
  const Placement placement = rig.MustPut(contents);
  rig.Wipe(1);  // So that rebuilds are cancelled too.
  for (Duration when{}; when < kLongerThanATransfer; when += kStep) {
    Bytes memory(contents.size());
    bool cancelled = false;
    auto get =
        rig.path().Get(GetOf(placement, memory), [&](const auto&) { EXPECT_FALSE(cancelled); });
    rig.world().After(when, [&] {
      get.reset();
      cancelled = true;
      std::ranges::fill(memory, std::byte{0});
    });
    ASSERT_TRUE(Holds(rig.GetAll(placement), contents));
    rig.world().RunFor(1s);
    ASSERT_TRUE(Holds(memory, Bytes(memory.size())));
  }
}

TEST(Cancel, ANodeThatWakesLateCannotWriteToAFinishedGet) {
  Rig rig;
  const Bytes contents = rig.RandomBytes(kMiB);
  const Placement placement = rig.MustPut(contents);
  Bytes memory(contents.size());
  rig.node(1).process->Pause();
  ASSERT_TRUE(rig.Get(GetOf(placement, memory)));
  std::ranges::fill(memory, std::byte{0});
  rig.node(1).process->Resume();
  rig.world().RunFor(1s);
  EXPECT_TRUE(Holds(memory, Bytes(memory.size())));
}

TEST(Cancel, TheWindowBoundsBytesInFlightAndGetsThemBack) {
  Rig rig({.policy = {}, .arena_bytes = 16 * kMiB, .link = {.window_bytes = kGiB}});
  rig.MustPut(rig.RandomBytes(48 * kMiB));  // Enough to open the window fully.
  for (std::size_t node = 0; node < rig.map().nodes.size(); ++node) rig.node(node).process->Pause();
  const std::uint64_t sent_before = rig.world().network().SentBytes(Rig::kClientHost);
  const Bytes large(64 * kMiB);
  auto put = rig.path().Put(PutOf(large), [](const auto&) { ADD_FAILURE(); });
  rig.world().RunFor(100ms);
  const std::uint64_t sent = rig.world().network().SentBytes(Rig::kClientHost) - sent_before;
  EXPECT_GT(sent, 7 * kMiB);
  EXPECT_LT(sent, 9 * kMiB);
  put.reset();
  for (std::size_t node = 0; node < rig.map().nodes.size(); ++node) {
    rig.node(node).process->Resume();
  }
  EXPECT_TRUE(rig.Put(rig.RandomBytes(kMiB)));
}

}  // namespace
}  // namespace sluice::transfer
