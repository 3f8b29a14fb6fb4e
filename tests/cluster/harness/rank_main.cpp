// One rank of a Flow in a process of its own, so that it can die.
#include <csignal>
#include <iostream>
#include <iterator>

#include "base/codec.h"
#include "cluster/harness/script.h"

namespace sluice::test {
namespace {

class Player {
 public:
  explicit Player(const Script& script)
      : flow_(Must(Client::Connect({script.cluster_file, kPatience})), script.spec),
        rank_(script.rank) {}

  Status Do(const Action& action) {
    switch (action.verb) {
      case Verb::kAttach:
        flow_.writer(rank_);
        return {};
      case Verb::kPut:
        return flow_.Put(action.step, rank_);
      case Verb::kPutHalf:
        return PutHalf(action.step);
      case Verb::kClose:
        return flow_.writer(rank_).Close(kPatience);
      case Verb::kGetNext:
        return GetNext(action.step);
      case Verb::kRelease:
        return flow_.reader(rank_).Release(action.step, kPatience);
      case Verb::kFreeze:
      case Verb::kDie:
        std::raise(action.verb == Verb::kDie ? SIGKILL : SIGSTOP);
    }
    return {};
  }

 private:
  Status PutHalf(Step step) {
    const Slice slice = Slice::Produced(flow_.spec(), step, rank_);
    std::vector<Source> half = slice.Sources();
    half[0].box.count[0] /= 2;
    return flow_.writer(rank_).Put(step, flow_.spec().declaration(), half,
                                   {.seal = false, .timeout = kPatience});
  }

  Status GetNext(Step expected) {
    return flow_.reader(rank_).Next(kPatience).and_then([&](const OpenStep& open) -> Status {
      if (open.step() == expected) return flow_.Get(open_.emplace_back(open), rank_);
      return Fail(Code::kSystem, "the next step is {}, not {}", open.step(), expected);
    });
  }

  Flow flow_;
  Rank rank_;
  std::vector<OpenStep> open_;
};

int Play(const Script& script) {
  Player player(script);
  for (const Action& action : script.actions) {
    if (const Status done = player.Do(action); !done) {
      std::cerr << Describe(done.error()) << '\n';
      return static_cast<int>(done.error().code);
    }
  }
  return 0;
}

}  // namespace
}  // namespace sluice::test

int main() {
  using namespace sluice;
  const std::string input(std::istreambuf_iterator<char>(std::cin), {});
  return test::Play(test::Must(Decode<test::Script>(std::as_bytes(std::span(input)))));
}
