// A client's thread stands still in the middle of a turn of its loop, as on a crowded core.
#include <future>

#include "client/driver.h"
#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

using HeldThread = FlowTest;

TEST_F(HeldThread, CostsAProducerNoLease) {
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
  const auto held = driver->Start<void>(
      client::Mode::kBackground, kPatience,
      [freed = let_go.get_future().share()](client::Session& session, client::Tries& tries) {
        freed.wait();
        return session.Connect(tries);
      });
  const Result<OpenStep> next = analysis.reader().Open(1, 2 * model.spec().fill_timeout);
  let_go.set_value();
  driver->Wait(held);
  EXPECT_TRUE(FailsWith(next, Code::kNotYet));
}

}  // namespace
}  // namespace sluice::test
