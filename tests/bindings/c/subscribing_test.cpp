#include <array>

#include "c_api_test.h"

namespace sluice::test {
namespace {

TEST_F(CApiTest, SubscribesAndIsToldWhatItSkipped) {
  Begin();
  DeclareBytes("a", 1);
  const std::array arrays{"other", "a"};
  std::uint64_t first = 2;
  const sluice_subscription terms{
      .max_lag = 1, .every = 2, .arrays = arrays.data(), .array_count = 2, .first_step = &first};
  Must(sluice_subscribe(client_, "ocean", "monitor", &terms, kWait, nullptr));
  for (Step step = 0; step < 8; ++step) Must(PutBytes(step, "a", std::array<std::uint8_t, 1>{7}));
  Must(sluice_subscribe(client_, "ocean", "plain", nullptr, kWait, &first));
  EXPECT_EQ(first, 8);

  Must(sluice_open_reader(client_, "ocean", "monitor", 0, reader_.Out()));
  for (const bool opened : {false, true}) {
    sluice_step_range* ranges = nullptr;
    std::size_t count = 0;
    if (opened) OpenNext();
    Must(opened ? sluice_step_skipped(step_, &ranges, &count)
                : sluice_reader_skipped(reader_, kWait, &ranges, &count));
    ASSERT_EQ(count, 1);
    EXPECT_EQ((StepRange{ranges->first, ranges->last, ranges->stride}), (StepRange{2, 4, 2}));
    sluice_free(ranges);
  }
  EXPECT_EQ(sluice_step_number(step_), 6);
  Must(sluice_unsubscribe(client_, "ocean", "monitor", kWait));
  EXPECT_TRUE(Returns(sluice_next(reader_, kWait, step_.Out()), SLUICE_ABORTED, "unsubscribed"));

  const sluice_subscription wrong{.array_count = 1};
  EXPECT_TRUE(Returns(sluice_subscribe(client_, "ocean", "g", &wrong, kWait, nullptr),
                      SLUICE_INVALID_ARGUMENT, "list of arrays"));
}

TEST_F(CApiTest, AReaderGivesItsGroupsSize) {
  Begin();
  EXPECT_TRUE(Returns(sluice_open_reader_of_ranks(client_, "ocean", "g", 2, 2, reader_.Out()),
                      SLUICE_INVALID_ARGUMENT, "ranks=2"));
  Must(sluice_open_reader_of_ranks(client_, "ocean", "g", 2, 3, reader_.Out()));
}

TEST_F(CApiTest, AStepIsSetAsideAfterItsLastDelivery) {
  Begin();
  DeclareBytes("a", 1);
  const auto open = [&](std::int64_t time_limit_ms) {
    return sluice_open_limited_worker(client_, "ocean", "pool", true, time_limit_ms, 1, kWait,
                                      reader_.Out());
  };
  EXPECT_TRUE(Returns(open(-1), SLUICE_INVALID_ARGUMENT, "time_limit"));
  Must(open(0));
  for (const std::uint64_t step : {0, 1}) Must(PutBytes(step, "a", std::array<std::uint8_t, 1>{7}));
  OpenNext();
  Must(sluice_unpin(step_, kWait));
  OpenNext();
  EXPECT_EQ(sluice_step_number(step_), 1);
}

TEST_F(CApiTest, AWorkerAmongOtherReadersTakesADroppedStep) {
  Begin();
  DeclareBytes("a", 1);
  Must(sluice_open_worker(client_, "ocean", "pool", true, kWait, reader_.Out()));
  Must(PutBytes(0, "a", std::array<std::uint8_t, 1>{7}));
  OpenNext();
  EXPECT_EQ(sluice_step_delivery(step_), 1);
  std::array<sluice_reader*, 2> both{};
  Must(sluice_open_reader(client_, "silent", "g", 0, both.data()));
  Must(sluice_open_worker(client_, "ocean", "pool", true, kWait, &both[1]));
  std::size_t which = 0;
  Must(sluice_next_of_any(client_, both.data(), 2, kWait, &which, step_.Out()));
  EXPECT_EQ(which, 1);
  EXPECT_EQ(sluice_step_delivery(step_), 2);
  EXPECT_TRUE(Returns(sluice_next_of_any(client_, nullptr, 2, kWait, &which, step_.Out()),
                      SLUICE_INVALID_ARGUMENT, "list of readers"));
  EXPECT_EQ(which, 2);
  for (sluice_reader* reader : both) sluice_reader_free(reader);
}

}  // namespace
}  // namespace sluice::test
