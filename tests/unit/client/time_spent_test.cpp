#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/basics.h"
#include "client/waiting/tries.h"
#include "io/loop.h"

namespace sluice::client {
namespace {

class LoopWithOnlyAClock final : public io::Loop {
 public:
  [[nodiscard]] Instant Now() const override { return now_; }
  void Pass(Duration time) { now_ += time; }

  std::uint64_t Random() override { Unused(); }
  void Post(io::Task /*task*/) override { Unused(); }
  void After(Duration /*delay*/, io::Task /*task*/) override { Unused(); }
  std::unique_ptr<io::Channel> ConnectFrom(const std::string& /*own*/,
                                           const Address& /*address*/) override {
    Unused();
  }
  const std::vector<io::OwnCard>& Cards() override { Unused(); }
  void SendNow() override { Unused(); }
  std::unique_ptr<io::Neighbours> Meet(std::string_view /*name*/, std::size_t /*bytes*/,
                                       io::Task /*on_ring*/) override {
    Unused();
  }

 private:
  [[noreturn]] static void Unused() { Panic("this loop has only a clock"); }

  Instant now_;
};

// A commit carries this time unsigned, so the history showed a negative one as 50 days.
TEST(TimeSpent, IsNotNegativeForACallThatBeganWithinASuspension) {
  LoopWithOnlyAClock loop;
  Suspensions suspensions(loop.Now());
  loop.Pass(20ms);
  const Tries tries(loop, suspensions, kDefaultTimeout);
  loop.Pass(3s);
  EXPECT_EQ(tries.Spent().count(), 0);
  EXPECT_TRUE(suspensions.Tick(loop.Now()));
  EXPECT_EQ(tries.Spent().count(), 0);
  loop.Pass(500ms);
  EXPECT_GE(tries.Spent().count(), 480);
  EXPECT_LE(tries.Spent().count(), 500);
}

}  // namespace
}  // namespace sluice::client
