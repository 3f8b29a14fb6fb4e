// A client's thread stands still in the middle of a turn of its loop, as on a crowded core.
#include <sched.h>

#include <future>

#include "client/driver.h"
#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

class HeldThread : public FlowTest {
 protected:
  // What a reader is told of a producer's next step, while that has a thread held. `hold` makes it
  // wait for the future, and gives the call to wait for afterwards, if any.
  template <class Hold>
  Status OpenWhileHeld(Timeout wait, Hold hold) {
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
    const auto held = hold(*driver, let_go.get_future().share());
    const Result<OpenStep> next = analysis.reader().Open(1, wait);
    let_go.set_value();
    if (held) driver->Wait(held);
    return next.map([](const OpenStep& /*step*/) {});
  }
};

TEST_F(HeldThread, CostsAProducerNoLease) {
  const Status opened =
      OpenWhileHeld(8s, [](client::Driver& driver, const std::shared_future<void>& freed) {
        return driver.Start<void>(client::Mode::kBackground, kPatience,
                                  [freed](client::Session& session, client::Tries& tries) {
                                    freed.wait();
                                    return session.Connect(tries);
                                  });
      });
  EXPECT_TRUE(FailsWith(opened, Code::kNotYet));
}

// To its neighbours, a keeper that spins looks just like one that waits for a core.
TEST_F(HeldThread, CostsNoLeaseIfItIsTheKeeperAndWantsACore) {
  const Status opened =
      OpenWhileHeld(8s, [](client::Driver& driver, const std::shared_future<void>& freed) {
        driver.Tell([freed](client::Session& /*session*/) {
          while (freed.wait_for(0s) != std::future_status::ready) sched_yield();
        });
        return std::shared_ptr<client::Driver::Slot>();
      });
  EXPECT_TRUE(FailsWith(opened, Code::kNotYet));
}

// And one that is blocked, like one whose process is frozen, which must be reported.
TEST_F(HeldThread, CostsTheLeaseIfItIsTheKeeperAndIsBlocked) {
  const Status opened =
      OpenWhileHeld(kPatience, [](client::Driver& driver, const std::shared_future<void>& freed) {
        driver.Tell([freed](client::Session& /*session*/) { freed.wait(); });
        return std::shared_ptr<client::Driver::Slot>();
      });
  EXPECT_TRUE(FailsWith(opened, Code::kProducerLost));
}

}  // namespace
}  // namespace sluice::test
