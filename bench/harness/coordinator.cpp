// The first host: it combines all hosts' levels, and collects their records.
#include <list>
#include <thread>

#include "base/text.h"
#include "harness/host_link.h"
#include "io/event_loop.h"
#include "launch/interrupt.h"

namespace sluice::bench {
namespace {

class Coordinator final : public Hosts {
 public:
  Coordinator(Meeting meeting, std::string stream, std::unique_ptr<io::EventLoop> loop)
      : Hosts(std::move(stream)),
        meeting_(std::move(meeting)),
        loop_(std::move(loop)),
        stages_(meeting_.hosts, Stage::kAbsent),
        levels_(meeting_.hosts),
        gathered_(meeting_.steps) {
    stages_.front() = Stage::kReported;
  }

  Status Assemble() {
    // A host's own name often resolves to its loopback address, which the others cannot reach.
    Address address = meeting_.coordinator;
    const bool numeric = address.host.find_first_not_of("0123456789.") == std::string::npos ||
                         address.host.find(':') != std::string::npos;
    if (!numeric && address.host != "localhost") address.host = "0.0.0.0";
    auto listener = io::Listener::Bind({loop_.get()}, address);
    if (!listener) return Fail(listener.error());
    (*listener)->Start([this](std::size_t /*loop*/, std::unique_ptr<io::Channel> channel) {
      Accept(std::move(channel));
    });
    listener_ = *std::move(listener);
    return AwaitAll(Stage::kJoined, "to join");
  }

  void Attach(const Board& board) override {
    Hosts::Attach(board);
    if (failure_) board.Fail(*failure_);
    relay_ = RelayLevels(board, *loop_, [this](const Levels& own) { Update(0, own); });
  }

  void Poll(Duration limit) override { loop_->RunOnce(limit); }

  Status Gather(std::vector<StepRecord>& records) override {
    return AwaitAll(Stage::kReported, "to report").map([&] {
      for (std::size_t step = 0; step < records.size(); ++step)
        records[step].Merge(gathered_[step]);
    });
  }

  Status Conclude(Status outcome) override {
    Broadcast(Verdict{outcome ? std::nullopt : std::optional(outcome.error().message)});
    const Instant deadline = loop_->Now() + 5s;
    const auto is_open = [](const Follower& follower) { return follower.link->IsOpen(); };
    while (std::ranges::any_of(followers_, is_open) && loop_->Now() < deadline) Poll(50ms);
    return outcome;
  }

 private:
  enum class Stage : std::uint8_t { kAbsent, kGreeted, kJoined, kReported };

  struct Follower {
    std::optional<HostLink> link;
    std::uint32_t index = 0;  // 0 until it is welcomed.
  };

  void Accept(std::unique_ptr<io::Channel> channel) {
    Follower& follower = followers_.emplace_back();
    follower.link.emplace(
        wire::Admit(*loop_, std::move(channel), meeting_.credentials),
        [this, &follower](const HostMessage& message) { Receive(follower, message); },
        [this, &follower](const Error& why) {
          if (follower.index != 0) NoteFailure(follower, "lost: " + why.message);
        });
  }

  void Receive(Follower& from, const HostMessage& message) {
    if (from.index == 0) {
      if (const auto* hello = std::get_if<Hello>(&message)) Greet(from, *hello);
    } else if (std::holds_alternative<Clock>(message)) {
      from.link->Send(Clock{LocalNow()});
    } else if (std::holds_alternative<Joined>(message)) {
      stages_[from.index] = Stage::kJoined;
    } else if (const auto* levels = std::get_if<Levels>(&message)) {
      Update(from.index, *levels);
    } else if (const auto* records = std::get_if<std::vector<StepRecord>>(&message)) {
      if (records->size() != gathered_.size()) return NoteFailure(from, "sent a malformed report");
      for (std::size_t step = 0; step < records->size(); ++step) {
        gathered_[step].Merge((*records)[step]);
      }
      stages_[from.index] = Stage::kReported;
    } else if (const auto* verdict = std::get_if<Verdict>(&message)) {
      NoteFailure(from, Escaped(verdict->failure.value_or("left")));
    }
  }

  void Greet(Follower& follower, const Hello& hello) {
    if (hello.workload != meeting_.workload || hello.hosts != meeting_.hosts) {
      follower.link->Send(Verdict{"the coordinator has another workload, overrides or --hosts"});
    } else if (hello.host_index >= stages_.size() || stages_[hello.host_index] != Stage::kAbsent) {
      follower.link->Send(Verdict{fmt::format("--host-index {} is taken", hello.host_index)});
    } else {
      follower.index = hello.host_index;
      stages_[follower.index] = Stage::kGreeted;
      follower.link->Send(Welcome{stream_});
    }
  }

  void Update(std::size_t host, const Levels& levels) {
    levels_[host] = levels;
    const Levels run = Combine(levels_);
    if (board_ == nullptr || run == published_) return;
    published_ = run;
    Broadcast(run);
    board_->Publish(run);
  }

  void Broadcast(const HostMessage& message) {
    for (Follower& follower : followers_) {
      if (follower.index != 0) follower.link->Send(message);
    }
  }

  void NoteFailure(const Follower& follower, std::string_view reason) {
    if (failure_) return;
    failure_ = fmt::format("host {}: {}", follower.index, reason);
    if (board_ != nullptr) board_->Fail(*failure_);
  }

  Status AwaitAll(Stage stage, std::string_view purpose) {
    const Instant deadline = loop_->Now() + meeting_.patience;
    while (!failure_) {
      const auto laggard = std::ranges::min_element(stages_);
      if (*laggard >= stage) return {};
      const std::string awaited = fmt::format("host {} {}", laggard - stages_.begin(), purpose);
      if (Status waiting = launch::KeepWaiting(deadline, awaited); !waiting) return waiting;
      Poll(50ms);
    }
    return Fail(Code::kSystem, "{}", *failure_);
  }

  const Meeting meeting_;
  std::unique_ptr<io::EventLoop> loop_;
  std::unique_ptr<io::Listener> listener_;
  std::list<Follower> followers_;
  std::vector<Stage> stages_;   // by host
  std::vector<Levels> levels_;  // by host
  Levels published_{};
  std::vector<StepRecord> gathered_;
  std::optional<std::string> failure_;
  std::jthread relay_;
};

}  // namespace

Result<std::unique_ptr<Hosts>> Coordinate(const Meeting& meeting, std::string stream) {
  auto loop = io::EventLoop::Create();
  if (!loop) return Fail(loop.error());
  auto coordinator = std::make_unique<Coordinator>(meeting, std::move(stream), *std::move(loop));
  if (Status assembled = coordinator->Assemble(); !assembled) {
    return Fail(coordinator->Conclude(assembled).error());
  }
  return coordinator;
}

}  // namespace sluice::bench
