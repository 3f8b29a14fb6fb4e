// For bugs/k07_reboot_drops_surviving_steps.md. Build it as a staged test, with `complete()` in
// place of `lasting()` in Keeps, in core/membership/salvage.cpp.
#include <list>

#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

// Of nine nodes, the leader and two other voters reboot.
class Survivors : public Backlog {
 protected:
  void Prepare(std::uint64_t values) {
    Start(9);
    values_ = values;
    for (Step step = 0; step < 10; ++step) Must(Put(step));
    world().RunFor(3s);
    three_ = Voters();
    std::ranges::stable_partition(three_, [&](NodeId id) { return machine(id).node->Leading(); });
    three_.resize(3);
  }
  bool Reboots(NodeId node) const { return std::ranges::count(three_, node) > 0; }
  void ReleaseAll(bool through_the_three, bool cut_off) {
    std::list<User> users;
    do {
      users.emplace_back(world(), cluster(), fmt::format("reader{}", users.size()));
    } while (Reboots(users.back().Gateway().id) != through_the_three);
    for (const NodeId one : cut_off ? three_ : Nodes()) {
      for (const NodeId other : All()) {
        if (!Reboots(other)) world().network().Cut(machine(one).address, machine(other).address);
      }
    }
    const User::ReaderPtr reader = User::OpenReader("s");
    for (Step step = 0; step < 10; ++step) Must(users.back().Release(reader, step));
    // What the partition has held up dies with its senders.
    for (const NodeId one : cut_off ? three_ : Nodes()) {
      world().network().Reset(machine(one).address);
    }
  }
  void RebootAndCount(const char* what) {
    CutPower(three_);
    world().network().Heal();
    PowerUp(three_);
    world().RunFor(10s);
    int listed = 0;
    int read = 0;
    for (const BufferStatus& step : user().GetStatus().buffers) {
      ++listed;
      read += Read(step.step).has_value();
    }
    fmt::print("{}: kept {} read {}\n", what, listed, read);
  }

  Nodes three_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Survivors, testing::Range<std::uint64_t>(1, 21));

TEST_P(Survivors, Small) {
  Prepare(1'000);
  RebootAndCount("small");
}
TEST_P(Survivors, Wide) {
  Prepare(16'000);
  RebootAndCount("wide");
}
TEST_P(Survivors, ReleasedThroughASurvivor) {
  Prepare(1'000);
  ReleaseAll(false, false);
  RebootAndCount("released-through-survivor");
}
TEST_P(Survivors, ReleasedThroughTheThree) {
  Prepare(1'000);
  ReleaseAll(true, false);
  RebootAndCount("released-through-three");
}
TEST_P(Survivors, ReleasedWhileCutOff) {
  Prepare(1'000);
  ReleaseAll(true, true);
  RebootAndCount("released-cut-off");
}

}  // namespace
}  // namespace sluice::sim
