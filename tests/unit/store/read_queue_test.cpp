#include "store/flash/read_queue.h"

#include <gtest/gtest.h>

#include <string>

namespace sluice::store {
namespace {

using Queue = ReadQueue<char>;

FragmentId IdOf(std::uint64_t generation, std::uint32_t index) {
  return {Generation{generation}, PutId{~generation}, index};
}

TEST(ReadQueue, ServesWhoeverIsFurthestBehindAndThenWhoeverCameFirst) {
  Queue queue;
  queue.Push(IdOf(2, 0), {}, 'd');
  queue.Push(IdOf(1, 7), {}, 'b');
  queue.Push(IdOf(1, 7), {}, 'c');
  queue.Push(IdOf(1, 3), {}, 'a');
  std::string served;
  while (const std::optional<char> read = queue.Pop({})) served += *read;
  EXPECT_EQ(served, "abcd");
}

TEST(ReadQueue, ServesRepairFirst) {
  Queue queue;
  queue.Push(IdOf(1, 0), {}, 'c');
  queue.Push(IdOf(3, 0), {}, 'b', true);
  queue.Push(IdOf(2, 0), {}, 'a', true);
  std::string served;
  while (const std::optional<char> read = queue.Pop({})) served += *read;
  EXPECT_EQ(served, "abc");
}

TEST(ReadQueue, GivesAnOverdueReadATurnAmongEndlessOlderOnes) {
  Queue queue;
  const auto turns_of_newer = [&queue](Instant now) {
    int turns = 0;
    for (std::uint64_t turn = 0; turn < Queue::kTurnsPerOverdueRead; ++turn) {
      queue.Push(IdOf(1, 0), now, 'o');
      turns += queue.Pop(now) == 'n' ? 1 : 0;
    }
    return turns;
  };
  for (int read = 0; read < 3; ++read) queue.Push(IdOf(2, 0), {}, 'n');
  EXPECT_EQ(turns_of_newer({}), 0);
  EXPECT_EQ(turns_of_newer(Instant{} + Queue::kOverdueAfter), 1);
}

}  // namespace
}  // namespace sluice::store
