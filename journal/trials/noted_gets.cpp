// For bugs/k07_reboot_drops_surviving_steps.md. Build it as a staged test, with `complete()` in
// place of `lasting()` in Keeps, in core/streams/doubt.cpp. A holder that has sent bytes in a
// step's get counts as having noted it, which is the most that real notes could know.
#include <list>

#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

// The leader and two other voters reboot. Even steps are read and then released while those are cut
// off. Odd steps are left unread.
class NotedGets : public Backlog {
 protected:
  void Try(std::uint32_t nodes, std::uint64_t values, std::uint64_t values_read) {
    Start(nodes);
    values_ = values;
    for (Step step = 0; step < 10; ++step) Must(Put(step));
    world().RunFor(3s);
    std::map<Step, Nodes> noted;
    for (Step step = 0; step < 10; step += 2) noted[step] = NodesThatServe(step, values_read);

    Nodes three = Voters();
    std::ranges::stable_partition(three, [&](NodeId id) { return machine(id).node->Leading(); });
    three.resize(3);
    const auto reboots = [&](NodeId node) { return std::ranges::count(three, node) > 0; };
    std::list<User> users;
    do {
      users.emplace_back(world(), cluster(), fmt::format("reader{}", users.size()));
    } while (!reboots(users.back().Gateway().id));
    for (const NodeId one : three) {
      for (const NodeId other : All()) {
        if (!reboots(other)) world().network().Cut(machine(one).address, machine(other).address);
      }
    }
    const User::ReaderPtr reader = User::OpenReader("s");
    for (Step step = 0; step < 10; step += 2) Must(users.back().Release(reader, step));
    for (const NodeId one : three) world().network().Reset(machine(one).address);
    CutPower(three);
    world().network().Heal();
    PowerUp(three);
    world().RunFor(10s);

    int saved = 0, back = 0, back_unnoted = 0, must_wait = 0;
    for (const BufferStatus& step : user().GetStatus().buffers) {
      if (!Read(step.step)) continue;
      ++(noted.contains(step.step) ? back : saved);
      back_unnoted += noted.contains(step.step) && std::ranges::all_of(noted[step.step], reboots);
    }
    for (const auto& [step, holders] : noted) must_wait += holders.size() <= parity_;
    fmt::print("row {}/{}/{} {} {} {} {}\n", nodes, values, values_read, saved, back, back_unnoted,
               must_wait);
  }

  Nodes NodesThatServe(Step step, std::uint64_t count) {
    std::map<NodeId, std::uint64_t> before;
    for (const NodeId node : All()) before[node] = machine(node).node->Usage().sent_bytes;
    const User::StepPtr open = Must(Open(step));
    std::vector<std::uint32_t> values(count);
    const std::vector<Target> part{{"a", {{0}, {count}}, DType::kUint32, values.data()}};
    Must(user().Wait(user().Start(User::kPatience, &client::Session::Get, open, part)));
    user().session().Abandon(*open);
    Nodes serving = All();
    std::erase_if(serving,
                  [&](NodeId id) { return machine(id).node->Usage().sent_bytes == before[id]; });
    return serving;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, NotedGets, testing::Range<std::uint64_t>(1, 11));

TEST_P(NotedGets, Mirrored) { Try(9, 1'000, 1'000); }
TEST_P(NotedGets, Striped) { Try(9, 16'000, 16'000); }
TEST_P(NotedGets, StripedOnMany) { Try(24, 16'000, 16'000); }
TEST_P(NotedGets, ThinOnMany) { Try(24, 16'000, 100); }

}  // namespace
}  // namespace sluice::sim
