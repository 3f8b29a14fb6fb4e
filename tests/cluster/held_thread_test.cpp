// A client's thread stands still in the middle of a turn of its loop, as on a crowded core.
#include <future>

#include "client/driver.h"
#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

// Whether it is the keeper, which takes over the work of a thread that is starved.
class HeldThread : public FlowTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsKeeper, HeldThread, testing::Bool());

TEST_P(HeldThread, CostsAProducerNoLease) {
  Start();
  Flow model = NewFlow({.fill_timeout = 4s});
  Flow analysis = NewFlow(model.spec());
  Must(model.Produce(0));
  Must(model.writer().Detach());

  const auto driver = Must(client::Driver::Create(
      {.cluster_file = cluster().cluster_file(), .connect_timeout = kPatience}));
  const auto writer = Must(driver->Run<client::Session::WriterPtr>(
      kPatience, [&](client::Session& session, client::Tries& tries) {
        return session.OpenWriter(tries, model.spec().stream, 0, {});
      }));

  std::promise<void> let_go;
  const std::shared_future<void> freed = let_go.get_future().share();
  if (GetParam()) driver->Tell([freed](client::Session& /*session*/) { freed.wait(); });
  const auto hold = [freed](client::Session& session, client::Tries& tries) {
    freed.wait();
    return session.Connect(tries);
  };
  const auto held =
      GetParam() ? nullptr : driver->Start<void>(client::Mode::kBackground, kPatience, hold);
  const Result<OpenStep> next = analysis.reader().Open(1, 2 * model.spec().fill_timeout);
  let_go.set_value();
  if (held) driver->Wait(held);
  EXPECT_TRUE(FailsWith(next, Code::kNotYet));
}

}  // namespace
}  // namespace sluice::test
