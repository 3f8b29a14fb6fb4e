#include "transfer/memory/growing_scratch.h"

#include <gtest/gtest.h>

#include "sim/fakes/world.h"

namespace sluice::transfer {
namespace {

TEST(GrowingScratch, LendsWhatHasComeBackAndNothingTwice) {
  sim::World world(1);
  GrowingScratch pool(world.Spawn("a").loop());
  Scratch first = pool.Take(5000);
  Scratch second = pool.Take(5000);
  EXPECT_NE(first.bytes.data(), second.bytes.data());
  second.owner.reset();
  first.owner.reset();
  EXPECT_EQ(pool.Take(6000).bytes.data(), first.bytes.data());
}

TEST(GrowingScratch, KeepsLittleAndSoonNothing) {
  sim::World world(1);
  GrowingScratch pool(world.Spawn("a").loop());
  std::vector<Scratch> loans(20);
  for (Scratch& loan : loans) loan = pool.Take(kMiB);
  loans.clear();
  world.RunFor(3s);
  EXPECT_EQ(pool.idle_bytes(), 8 * kMiB);
  world.RunFor(5s);
  EXPECT_EQ(pool.idle_bytes(), 0);
}

TEST(GrowingScratch, KeepsSomeBetweenStepsOnceTheyRecur) {
  sim::World world(1);
  GrowingScratch pool(world.Spawn("a").loop());
  const auto step = [&](std::size_t mebibytes) {
    std::vector<Scratch> loans(mebibytes);
    for (Scratch& loan : loans) loan = pool.Take(kMiB);
    loans.clear();
    world.RunFor(1min);
    return pool.idle_bytes();
  };
  EXPECT_EQ(step(1), 0);
  EXPECT_EQ(step(1), kMiB);
  EXPECT_EQ(step(20), 4 * kMiB);
  for (int minute = 0; minute < 30; ++minute) EXPECT_EQ(step(1), 4 * kMiB);
  world.RunFor(20min);
  EXPECT_EQ(pool.idle_bytes(), 0);
}

}  // namespace
}  // namespace sluice::transfer
