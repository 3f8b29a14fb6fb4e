// The client's logic, driven by a loop: the public API runs it over TCP, and the simulator over a
// fake network. Calls have the meanings given in sluice/client.h. Used only on its loop.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/gateway_link.h"
#include "client/lists/known_cuts.h"
#include "client/past_plans.h"
#include "client/past_put.h"
#include "client/pieces.h"
#include "io/coroutine.h"
#include "transfer/transfer.h"

namespace sluice::client {

class ListedGet;

// A call in progress. Destroying it cancels it, and ends all use of the caller's memory.
class Operation {
 public:
  virtual ~Operation() = default;
};

// Counts the time for which the process was suspended, from the gaps between its ticks.
class Suspensions {
 public:
  explicit Suspensions(Instant now) : ticked_at_(now) {}

  // It includes a gap that has not yet ended, since answers may be seen before the next tick.
  [[nodiscard]] Duration Total(Instant now) const {
    constexpr Duration kShortest = 2s;
    return total_ + (now - ticked_at_ >= kShortest ? now - ticked_at_ : Duration());
  }
  void Tick(Instant now) {
    total_ = Total(now);
    ticked_at_ = now;
  }

 private:
  Instant ticked_at_;
  Duration total_{};
};

// One call's deadline, which suspensions put off, and its way of retrying.
class Attempts {
 public:
  Attempts(io::Loop& loop, const Suspensions& suspensions, Timeout timeout);

  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] Duration Suspended() const;
  [[nodiscard]] Timeout Left() const;
  // Whether to try again after `error`. If so, it has paused for a while first.
  io::Coroutine<bool> Retry(const Error& error);
  // What to tell the caller if the call is cut short.
  [[nodiscard]] const std::optional<Error>& last_error() const { return last_error_; }

  // Explain makes sure that an error names what the call concerned.
  void Concern(const std::string& stream, std::optional<Step> step = std::nullopt);
  [[nodiscard]] Error Explain(Error error) const;

 private:
  io::Loop& loop_;
  const Suspensions& suspensions_;
  Duration suspended_before_;
  Instant first_deadline_;
  std::optional<Instant> failing_since_;
  std::optional<Error> last_error_;
  std::string stream_;
  std::optional<Step> step_;
};

struct WriterState {
  std::string stream;
  Rank participant = 0;
  core::Epoch epoch = 0;
  Token token{};
  LogIndex opened_at = 0;
  bool ended = false;
  std::list<std::function<void(bool)>> queue;  // Calls waiting their turn, after the running one.
  // Layouts of non-blocking puts that have not succeeded. Their step must not be sealed blindly.
  std::map<Step, std::set<Digest>> unconfirmed;
  std::shared_ptr<const Schema> schema;  // The last that the cluster accepted, as are the layouts.
  std::vector<Digest> known_layouts;
  PastPut past_put{};
};

// An Open or a Next in progress.
struct Opening {
  bool next = false;
  std::function<void()> restart{};
  std::optional<Error> news{};  // It ends with this instead.
};

// How much of a stream's news somebody has. The ledger tells whatever comes after it.
struct Heard {
  core::Epoch epoch = 0;
  std::optional<Step> lost_from{};  // That steps from there on were lost as the epoch's era began.
  bool operator==(const Heard&) const = default;
};

struct ReaderState {
  std::string stream;
  core::Consumer consumer;
  // News passes from the ledger to a call, from that to its caller, and is then confirmed.
  std::optional<Heard> heard{};
  Heard taken{};
  Heard confirmed{};
  std::size_t news_in_calls = 0;         // Results that the caller has yet to take or drop.
  bool blind = true;                     // No open has been called.
  bool resumed = false;                  // Next has given it a step.
  std::map<Step, core::Epoch> opened{};  // And not released.
  std::set<Step> incomplete{};           // Reported as such, and not opened or released since.
  std::list<Opening> opening{};          // Oldest first.
  std::shared_ptr<const Schema> schema{};
  PastPlans past_plans{};
  std::optional<std::pair<core::Epoch, Step>> newest_observed{};
};

// Whether an open's error is one that a consumer is told only once.
[[nodiscard]] inline bool IsNews(const Error& error) {
  return error.code == Code::kRewound || error.code == Code::kDataLost;
}

// A plan that came with the opening of a step, so that the usual get need not ask for it.
struct Foreseen {
  core::Layout wanted;
  core::Plan plan;
  Instant at;
};

struct StepState {
  std::shared_ptr<ReaderState> reader;
  core::Epoch epoch = 0;
  core::Pin pin;
  LogIndex index = 0;
  std::shared_ptr<const Schema> schema;
  bool pinned = true;
  bool first_open = false;  // Its reader had not opened the step before.
  bool read = false;
  std::optional<Foreseen> foreseen{};
  core::Attempt attempt = 0;
  std::uint64_t fingerprint = 0;
  std::vector<std::vector<Rank>> released{};
  core::SharedValues shared{};
  std::optional<Digest> listed_cut{};  // If it has index lists.
};

struct PutCall {
  Step step = 0;
  std::shared_ptr<const Schema> schema;  // Null if somebody else declares the step.
  std::vector<Source> pieces;
  bool seal = true;
  bool watched = true;                    // The caller sees the result before making its next call.
  std::optional<core::Commit> offered{};  // What a try may have committed, without its placement.
  Status valid{};                         // What was found wrong before the call reached the loop.
  std::optional<Digest> checked_cut{};    // A try found that its index lists do not overlap,
  bool lists_lost = false;                // of those that it could read.
  core::SharedValues shared{};            // Taken out of `pieces` once the schema is known.
  PastPut::Contents contents{};           // Of the other pieces, once they have been checked.
};

class Session {
 public:
  template <class T>
  using Steps = io::Coroutine<Result<T>>;
  using WriterPtr = std::shared_ptr<WriterState>;
  using ReaderPtr = std::shared_ptr<ReaderState>;
  using StepPtr = std::shared_ptr<StepState>;
  using MakePath = std::function<std::unique_ptr<transfer::DataPath>(io::Loop&, wire::Credentials)>;

  // `host` is how this process's machine is named to operators.
  Session(io::Loop& loop, ClusterSource source, std::string host,
          MakePath make_path = transfer::DataPath::Create);

  // Runs one of the calls below, for example
  //   session.Run<void>(10s, [&](Attempts& a) { return session.Put(a, writer, call); }, done);
  // `make` is called at once. `done` is called once, perhaps before Run returns, and may destroy
  // the operation. The session outlives its operations.
  template <class T, class Make>
  [[nodiscard]] std::unique_ptr<Operation> Run(Timeout timeout, Make make,
                                               std::function<void(Result<T>)> done);

  // Must succeed before any other call.
  Steps<void> Connect(Attempts& attempts);

  // writing.cpp
  Steps<WriterPtr> OpenWriter(Attempts& attempts, std::string stream, Rank participant);
  Steps<void> Put(Attempts& attempts, WriterPtr writer, PutCall call);
  Steps<Declaration> AwaitRoom(Attempts& attempts, WriterPtr writer, Step step);
  // `state` is kClosed or kDetached.
  Steps<void> EndWriter(Attempts& attempts, WriterPtr writer, core::WriterState state);
  // Sees to it, without waiting, that the cluster hears of a writer that went without being ended.
  void Abandon(WriterState& writer);
  // For a writer that the caller never saw. Its rank goes back to how the open found it.
  void UndoOpen(WriterState& unseen);

  // reading.cpp. With no step, Open is Reader::Next.
  Steps<StepPtr> Open(Attempts& attempts, ReaderPtr reader, std::optional<Step> step);
  Steps<void> Release(Attempts& attempts, ReaderPtr reader, Step step);
  Steps<void> Release(Attempts& attempts, StepPtr step);
  Steps<void> Unpin(Attempts& attempts, StepPtr step);
  // Ends the pin without waiting.
  void Abandon(StepState& step);
  // For an open's error, once the caller has it. Until then, the step numbers that the caller gives
  // are those of the old attempt.
  static void NoteTaken(ReaderState& reader, const Error& error);
  // Tells the ledger of the news that the caller has taken. Opens and releases begin with it.
  Steps<void> Confirm(Attempts& attempts, ReaderState& reader);
  // The caller may be dying of the reader's news, so that is not confirmed. But the consumer's next
  // reader in this session confirms it, or a program that makes one after each error would never
  // get past it.
  void Abandon(const ReaderState& reader);
  // For an outcome that the caller never saw. What a reader tells only once, it will tell again.
  void UndoOpen(ReaderState& reader, const Result<StepPtr>& unseen);

  // With no step, the newest. With `unseen`, one that is newer than any that it has opened.
  Steps<StepPtr> Observe(Attempts& attempts, ReaderPtr observer, std::optional<Step> step,
                         bool unseen);
  Steps<std::vector<Step>> ListSteps(Attempts& attempts, ReaderPtr observer);

  // getting.cpp
  Steps<void> Get(Attempts& attempts, StepPtr step, std::vector<Target> pieces);
  Steps<std::vector<Box>> Holes(Attempts& attempts, StepPtr step, std::string array);

  // session.cpp. `action` is a Declare, CloseStream, Abort, Retire or Rewind; its token or
  // `as_of` is filled in here.
  Steps<void> Administer(Attempts& attempts, const std::string& stream,
                         core::StreamCommand::Action action);
  Steps<void> ForgetStreams(Attempts& attempts);
  Steps<void> Dismiss(Attempts& attempts, std::uint32_t node, bool drain);
  Steps<void> RemoveUnlessNeeded(Attempts& attempts, std::uint32_t node);
  Steps<ClusterStatus> GetStatus(Attempts& attempts);

  // Whether the loop must keep running for the gateway's health to be judged fairly.
  [[nodiscard]] bool AwaitingPong() const { return gateway_.awaiting_pong(); }

 private:
  template <class T>
  class Running;
  class Timed;
  class Turn;
  class Withdrawal;

  template <class T>
  T Draw() {
    return T{loop_.Random()};
  }

  // One try.
  template <class Answer>
  Steps<Answer> Ask(Timeout patience, wire::Request::What what);
  // Tries until the deadline.
  template <class Answer>
  Steps<Answer> Insist(Attempts& attempts, wire::Request::What what);
  // Tries until the ledger has applied it. An outcome with an error is returned as that error.
  Steps<core::Outcome> Submit(Attempts& attempts, wire::Request::What what);
  // Submits with nobody waiting, for as long as the session lasts. While it does, it renews the
  // lease that the command would end.
  void SayGoodbye(core::StreamCommand command);
  static core::StreamCommand SyncOf(const std::string& stream) { return {stream, 0, core::Sync{}}; }
  // Waits for the gateway to catch up with the ledger.
  Steps<core::Outcome> Sync(Attempts& attempts, const std::string& stream);

  // Submits `look`, and then the command made from its outcome. Starts again if that is outdated,
  // or the ledger has no room for it.
  using Decision = std::function<wire::Request::What(const core::Outcome& now)>;
  Steps<void> Decide(Attempts& attempts, wire::Request::What look, Decision decision);

  Steps<wire::Grant> Begin(Attempts& attempts, WriterState& writer, PutCall& call,
                           std::optional<wire::Parcel> parcel);
  Steps<void> Store(Attempts& attempts, WriterState& writer, PutCall& call);
  Steps<void> Commit(Attempts& attempts, WriterState& writer, PutCall& call, core::Commit& commit,
                     const PutContents& contents);

  // Open, for as long as no other call changes what the reader knows.
  Steps<StepPtr> Seek(Attempts& attempts, ReaderPtr reader, std::optional<Step> step);
  // Fills in what a gateway has said of the step. The schema is the one that the request named.
  Status Describe(StepState& step, wire::Opened& opened);
  // Finds where the consumer left off, for a new reader or one that has met a salvage.
  Steps<core::Outcome> Resume(Attempts& attempts, ReaderState& reader);
  Steps<core::Plan> Locate(Attempts& attempts, StepState& step, const core::Layout& wanted,
                           std::vector<Digest> past_layouts = {});
  Steps<void> ReleaseIn(Attempts& attempts, ReaderState& reader, core::Epoch epoch, Step step,
                        LogIndex as_of);

  // getting.cpp
  using Targets = std::span<const Numbered<Target>>;
  // For more boxes than a node has room to look up at once.
  Steps<void> GetInParts(Attempts& attempts, const StepPtr& step, Targets pieces);
  Steps<void> GetBoxes(Attempts& attempts, const StepPtr& step, Targets pieces);
  Steps<transfer::GetJob> PrepareBoxes(Attempts& attempts, StepState& step,
                                       const Arranged<Target>& targets);
  Steps<void> GetListed(Attempts& attempts, const StepPtr& step, std::shared_ptr<KnownCut> known,
                        Targets pieces);
  Steps<transfer::GetJob> PrepareListed(Attempts& attempts, StepState& step, const ListedGet& get);
  // Runs the job that `prepare` makes, and a fresh one if that fails. `prepare` asks the ledger as
  // of `index`, which this advances.
  Steps<void> Fetch(Attempts& attempts, const std::string& stream, LogIndex& index,
                    std::function<Steps<transfer::GetJob>()> prepare);

  // tables.cpp
  // A step whose tables are to be read, by a consumer or by a producer.
  struct Lookup {
    const std::string& stream;
    LogIndex& index;
    // With layouts, its answer has at least the puts that have those.
    std::function<Steps<core::Plan>(core::Layout wanted, std::vector<Digest> layouts)> locate;
  };
  struct Table;
  Steps<std::shared_ptr<KnownCut>> CutOf(Attempts& attempts, StepState& step);
  // Checks that no index list of the step, with this put in it, overlaps anything else. Lost lists
  // are left out, since nobody can read what was put against them either.
  Steps<void> CheckLists(Attempts& attempts, const WriterState& writer, PutCall& call,
                         const core::Commit& commit, const PutContents& contents,
                         const core::Outcome& asked);
  Steps<core::Plan> Inspect(Attempts& attempts, wire::Inspect inspect, Generation generation);
  // Adds the step's tables to `known`, apart from those that are lost.
  Steps<void> ReadTables(Attempts& attempts, const Lookup& lookup, KnownCut& known);
  Steps<void> FetchTables(Attempts& attempts, const Lookup& lookup, std::span<Table> tables,
                          std::optional<Error>& lost);
  static Steps<transfer::GetJob> PrepareTables(const Lookup& lookup, std::span<Table> tables);
  static Steps<std::vector<core::Patch>> BoxesAmongLists(const Lookup& lookup, const Cut& cut);

  void OnMap(const ClusterMap& map);
  // Cuts short the calls that are well past their deadlines.
  void AskAbout(NodeId gateway);
  void OnTick(Duration late);

  io::Loop& loop_;
  Suspensions suspensions_{loop_.Now()};
  std::string host_;
  SessionId id_;
  std::list<Timed*> running_;
  std::map<Token, Step> putting_;
  MakePath make_path_;
  std::unique_ptr<transfer::DataPath> data_;
  std::unique_ptr<transfer::Transfer> second_opinion_;
  std::uint64_t max_parcel_bytes_ = 0;
  KnownCuts known_cuts_;
  Instant decided_at_;  // When Decide last had an answer.
  // The news that readers which have gone had given their callers. By stream and consumer.
  std::map<std::pair<std::string, core::Consumer>, Heard> unconfirmed_;
  GatewayLink gateway_;
  std::list<std::unique_ptr<Operation>> goodbyes_;
  io::Lifetime lifetime_;
};

// Takes back what a call may have done, however the call ends, unless `command` is empty by then.
class Session::Withdrawal {
 public:
  explicit Withdrawal(Session& session) : session_(session) {}
  Withdrawal(const Withdrawal&) = delete;
  Withdrawal& operator=(const Withdrawal&) = delete;
  ~Withdrawal() {
    if (command) session_.SayGoodbye(std::move(*command));
  }

  std::optional<core::StreamCommand> command;

 private:
  Session& session_;
};

// The part of an operation that does not depend on its result's type.
class Session::Timed : public Operation {
 public:
  Timed(Session& session, Timeout timeout)
      : attempts(session.loop_, session.suspensions_, timeout),
        began(session.loop_.Now()),
        session_(session),
        place_(session.running_.insert(session.running_.end(), this)) {}
  ~Timed() override { Delist(); }

  virtual void CutShort(Error why) = 0;

  Attempts attempts;
  Instant began;
  Duration
      stalled{};  // This process did not run, so the gateway's answer is awaited that much longer.

 protected:
  void Delist() {
    if (place_) session_.running_.erase(*std::exchange(place_, std::nullopt));
  }

 private:
  Session& session_;
  std::optional<std::list<Timed*>::iterator> place_;
};

template <class T>
class Session::Running final : public Timed {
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
    if (!result) result.error() = attempts.Explain(std::move(result.error()));
    std::exchange(done_, nullptr)(std::move(result));
  }

  std::optional<Steps<T>> steps_;
  std::function<void(Result<T>)> done_;
};

template <class T, class Make>
std::unique_ptr<Operation> Session::Run(Timeout timeout, Make make,
                                        std::function<void(Result<T>)> done) {
  auto running = std::make_unique<Running<T>>(*this, timeout);
  running->Start(make(running->attempts), std::move(done));
  return running;
}

template <class Answer>
Session::Steps<Answer> Session::Ask(Timeout patience, wire::Request::What what) {
  io::Signal<wire::Reply::What> replied;
  const GatewayLink::Ticket ticket = gateway_.Ask(patience, std::move(what), replied.Setter());
  wire::Reply::What reply = co_await replied;
  if (auto* answer = std::get_if<Answer>(&reply)) co_return std::move(*answer);
  if (auto* error = std::get_if<Error>(&reply)) co_return Fail(std::move(*error));
  co_return Fail(Code::kSystem, "a node answered with the wrong kind of message");
}

template <class Answer>
Session::Steps<Answer> Session::Insist(Attempts& attempts, wire::Request::What what) {
  for (;;) {
    auto asked = Ask<Answer>(attempts.Left(), what);
    Result<Answer> answer = co_await asked;
    if (answer) co_return answer;
    const bool again = co_await attempts.Retry(answer.error());
    if (!again) co_return answer;
  }
}

}  // namespace sluice::client
