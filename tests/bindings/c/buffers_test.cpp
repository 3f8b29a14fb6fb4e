#include <vector>

#include "c_api_test.h"

namespace sluice::test {
namespace {

TEST_F(CApiTest, APutWithABufferFreesItsArrayWhileItWaitsForRoom) {
  Begin();
  const std::uint64_t count = 300'000;
  DeclareBytes("t", count);
  Must(sluice_declaration_set_queue_limit(layout_, 1));
  Must(sluice_put(writer_, 0, layout_, nullptr, 0, SLUICE_SEAL, kWait));
  std::vector<std::uint8_t> values(count, 7);
  const sluice_source source{"t", SLUICE_UINT8, 1, nullptr, &count, values.data()};
  OwnedCall call;
  Must(sluice_start_put_buffered(writer_, 1, layout_, &source, nullptr, 1, SLUICE_SEAL, kWait,
                                 count / 2, call.Out()));
  Must(sluice_call_wait_copied(call));
  values.assign(count, 0);
  EXPECT_FALSE(sluice_call_done(call));

  Must(sluice_reader_release(reader_, 0, kWait));
  Must(sluice_call_retry(call, kWait));
  Must(sluice_call_wait(call, nullptr));
  OpenNext();
  const sluice_target target{"t", SLUICE_UINT8, 1, nullptr, &count, values.data()};
  Must(sluice_get(step_, &target, 1, kWait));
  EXPECT_TRUE(values == std::vector<std::uint8_t>(count, 7));
}

TEST_F(CApiTest, AWriterDoesNotEndOverTheUnseenFailureOfAPutWithABuffer) {
  Begin();
  const std::uint64_t count = 1000;  // So few are copied before the timeout is first looked at.
  DeclareBytes("t", count);
  Must(sluice_declaration_set_queue_limit(layout_, 1));
  Must(sluice_put(writer_, 0, layout_, nullptr, 0, SLUICE_SEAL, kWait));
  std::vector<std::uint8_t> values(count, 7);
  const sluice_source source{"t", SLUICE_UINT8, 1, nullptr, &count, values.data()};
  OwnedCall call;
  Must(sluice_start_put_buffered(writer_, 1, layout_, &source, nullptr, 1, SLUICE_SEAL, 100, count,
                                 call.Out()));
  Must(sluice_call_wait_copied(call));
  values.assign(count, 0);
  ASSERT_TRUE(Returns(sluice_writer_close(writer_, kWait), SLUICE_CANCELLED, "put of step 1"));
  ASSERT_TRUE(Returns(sluice_writer_detach(writer_, kWait), SLUICE_CANCELLED, "put of step 1"));

  Must(sluice_reader_release(reader_, 0, kWait));
  Must(sluice_call_retry(call, kWait));
  OpenNext();
  Must(GetBytes("t", values));
  EXPECT_TRUE(values == std::vector<std::uint8_t>(count, 7));

  // A caller that has seen a failure may do without that step.
  Must(sluice_start_put_buffered(writer_, 2, layout_, &source, nullptr, 1, SLUICE_SEAL, 100, count,
                                 call.Out()));
  EXPECT_NE(sluice_call_wait(call, nullptr), SLUICE_OK);
  Must(sluice_writer_close(writer_, kWait));
}

}  // namespace
}  // namespace sluice::test
