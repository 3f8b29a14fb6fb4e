// What all of a session's calls share: its identity, its gateway, its data path, and the watch on
// their deadlines. It knows nothing of writers or readers. Used only on its loop.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "client/gateway/gateway_link.h"
#include "client/gateway/met_streams.h"
#include "client/waiting/alarm.h"
#include "client/waiting/background_work.h"
#include "client/waiting/steps.h"
#include "client/waiting/tries.h"
#include "transfer/jobs/transfer.h"

namespace sluice::client {

// A call in progress. Destroying it cancels it, and ends all use of the caller's memory.
class Operation {
 public:
  virtual ~Operation() = default;
};

class Liaison {
 public:
  using MakePath = std::function<std::unique_ptr<transfer::DataPath>(io::Loop&, wire::Credentials)>;
  // Neither is called while the liaison is made or destroyed.
  struct Hooks {
    std::function<wire::Ping()> ping;
    std::function<void(Duration silence)> on_heard;  // The leader may have heard no renewal in it.
  };

  Liaison(io::Loop& loop, ClusterSource source, MakePath make_path,
          std::optional<core::Attempt> attempt, Hooks hooks);
  Liaison(const Liaison&) = delete;
  Liaison& operator=(const Liaison&) = delete;

  // These three are as Session's.
  void TellOfObstacles(std::function<void(const Error&)> tell) { on_obstacle_ = std::move(tell); }
  template <class T, class Make>
  [[nodiscard]] std::unique_ptr<Operation> Run(Timeout timeout, Make make,
                                               std::function<void(Result<T>)> done);
  Steps<void> Connect(Tries& tries);

  // One try.
  template <class Answer>
  Steps<Answer> Ask(Timeout patience, wire::Request::What what, GatewayLink::OnHeld on_held = {});
  // Tries until the deadline.
  template <class Answer>
  Steps<Answer> Insist(Tries& tries, wire::Request::What what);
  // Tries until the ledger has applied it. An outcome with an error is returned as that error.
  Steps<wire::Outcome> Submit(Tries& tries, wire::Request::What what);
  // Submits with nobody waiting, for as long as the session lasts. While it does, it renews the
  // lease that the command would end.
  void SayGoodbye(wire::StreamCommand command, std::function<void(bool)> done = {});
  void RunUnattended(const std::function<Steps<wire::Outcome>(Tries&)>& make,
                     std::function<void(const Result<wire::Outcome>&)> done);
  // SayGoodbye, for a call that has its answer whatever becomes of the command, and so waits only
  // briefly. False if the command was refused in that time.
  io::Signal<bool> TellBriefly(const Tries& tries, wire::StreamCommand command);
  [[nodiscard]] wire::StreamCommand SyncOf(const std::string& stream) const {
    return {stream, met_.LastEpochOf(stream), wire::Sync{}};
  }
  // Waits for the gateway to catch up with the ledger.
  Steps<wire::Outcome> Sync(Tries& tries, const std::string& stream);

  // Submits `look`, and then the command made from its outcome. Starts again if that is outdated,
  // or the ledger has no room for it.
  using Decision = std::function<Result<wire::Request::What>(const wire::Outcome& now)>;
  Steps<wire::Outcome> Decide(Tries& tries, wire::Request::What look, Decision decision);
  Steps<ClusterStatus> GetStatus(Tries& tries, wire::Survey survey = {});
  // Tells the nodes, without waiting, that they may drop what a try of a put has stored.
  void Disown(Generation generation, PutId put);

  // The epoch for a producer's command, on a stream that is in `present`.
  [[nodiscard]] Result<core::Epoch> EpochToWriteIn(const std::string& stream,
                                                   core::Epoch present) const;
  // `noted` is the ledger's, if it has one.
  [[nodiscard]] std::uint64_t FingerprintOf(std::uint64_t noted, core::Epoch put_in,
                                            Generation generation) const;
  template <class T>
  T Draw() {
    return T{loop_.Random()};
  }

  [[nodiscard]] SessionId id() const { return id_; }
  [[nodiscard]] io::Loop& loop() const { return loop_; }
  [[nodiscard]] GatewayLink& gateway() { return gateway_; }
  [[nodiscard]] const GatewayLink& gateway() const { return gateway_; }
  // Once it is connected.
  [[nodiscard]] transfer::DataPath& data() { return *data_; }
  [[nodiscard]] BackgroundWork& background() { return background_; }
  [[nodiscard]] MetStreams& met() { return met_; }
  [[nodiscard]] Suspensions& suspensions() { return suspensions_; }
  [[nodiscard]] const io::Lifetime& lifetime() const { return lifetime_; }
  // Rung at every tick while that is so.
  [[nodiscard]] Alarm& node_is_gone() { return node_is_gone_; }
  // When Decide last had an answer.
  [[nodiscard]] Instant decided_at() const { return decided_at_; }

  // By the latest map.
  [[nodiscard]] std::uint32_t nodes() const { return nodes_; }  // That are not removed.
  [[nodiscard]] bool has_remote_nodes() const { return has_remote_nodes_; }
  [[nodiscard]] std::uint64_t max_parcel_bytes() const { return max_parcel_bytes_; }

 private:
  template <class T>
  class Running;
  class Timed;

  void OnMap(const ClusterMap& map);
  void AskAbout(NodeId gateway);
  // Cuts short the calls that are well past their deadlines.
  void OnTick(Duration late);

  io::Loop& loop_;
  Suspensions suspensions_{loop_.Now()};
  std::optional<core::Attempt> attempt_;
  SessionId id_;
  std::list<Timed*> running_;
  Instant first_deadline_ = Instant::max();  // None of theirs is earlier: they are only put off.
  // How long this process did not run. The gateway's answers are awaited that much longer.
  Duration stalled_{};
  Alarm node_is_gone_;
  MakePath make_path_;
  std::function<void(const Error&)> on_obstacle_;
  std::unique_ptr<transfer::DataPath> data_;
  std::unique_ptr<transfer::Transfer> second_opinion_;
  std::uint64_t max_parcel_bytes_ = 0;
  std::uint32_t nodes_ = 0;
  bool has_remote_nodes_ = false;
  BackgroundWork background_{loop_};
  Instant decided_at_;
  MetStreams met_;
  GatewayLink gateway_;
  std::list<std::unique_ptr<Operation>> goodbyes_;
  io::Lifetime lifetime_;
};

// Takes back what a call may have done, however the call ends, unless `command` is empty by then.
class Withdrawal {
 public:
  explicit Withdrawal(Liaison& liaison) : liaison_(liaison) {}
  Withdrawal(const Withdrawal&) = delete;
  Withdrawal& operator=(const Withdrawal&) = delete;
  ~Withdrawal() {
    if (command) io::Survive([this] { liaison_.SayGoodbye(std::move(*command)); });
  }

  std::optional<wire::StreamCommand> command;

 private:
  Liaison& liaison_;
};

// The part of an operation that does not depend on its result's type.
class Liaison::Timed : public Operation {
 public:
  Timed(Liaison& liaison, Timeout timeout)
      : tries(liaison.loop_, liaison.suspensions_, timeout),
        began(liaison.loop_.Now()),
        stalled_before(liaison.stalled_),
        liaison_(liaison),
        place_(liaison.running_.insert(liaison.running_.end(), this)) {
    liaison.first_deadline_ = std::min(liaison.first_deadline_, tries.deadline());
  }
  ~Timed() override { Delist(); }

  virtual void CutShort(Error why) = 0;

  Tries tries;
  Instant began;
  Duration stalled_before;  // As much of the liaison's `stalled_` as came before it began.

 protected:
  void Delist() {
    if (place_) liaison_.running_.erase(*std::exchange(place_, std::nullopt));
  }

 private:
  Liaison& liaison_;
  std::optional<std::list<Timed*>::iterator> place_;
};

template <class T>
class Liaison::Running final : public Timed {
 public:
  using Timed::Timed;

  void Start(Steps<T> steps, std::function<void(Result<T>)> done) {
    done_ = std::move(done);
    steps_.emplace(std::move(steps)).Start([this](Result<T> result) { End(std::move(result)); });
  }
  void CutShort(Error why) override { End(Fail(std::move(why))); }

 private:
  void End(Result<T> result) {
    Delist();
    steps_.reset();
    if (!result) result.error() = tries.Explain(std::move(result.error()));
    std::exchange(done_, nullptr)(std::move(result));
  }

  std::optional<Steps<T>> steps_;
  std::function<void(Result<T>)> done_;
};

template <class T, class Make>
std::unique_ptr<Operation> Liaison::Run(Timeout timeout, Make make,
                                        std::function<void(Result<T>)> done) {
  auto running = std::make_unique<Running<T>>(*this, timeout);
  running->Start(make(running->tries), std::move(done));
  return running;
}

template <class Answer>
Steps<Answer> Liaison::Ask(Timeout patience, wire::Request::What what,
                           GatewayLink::OnHeld on_held) {
  io::Signal<wire::Reply::What> replied;
  const GatewayLink::Ticket ticket =
      gateway_.Ask(patience, std::move(what), replied.Setter(), std::move(on_held));
  wire::Reply::What reply = co_await replied;
  if (auto* answer = std::get_if<Answer>(&reply)) co_return std::move(*answer);
  if (auto* error = std::get_if<Error>(&reply)) co_return Fail(std::move(*error));
  co_return Fail(Code::kSystem, "a node answered with the wrong kind of message");
}

template <class Answer>
Steps<Answer> Liaison::Insist(Tries& tries, wire::Request::What what) {
  for (;;) {
    auto asked = Ask<Answer>(tries.Left(), what);
    Result<Answer> answer = co_await asked;
    if (answer) co_return answer;
    const bool again = co_await tries.Retry(answer.error());
    if (!again) co_return answer;
  }
}

}  // namespace sluice::client
