// Answers clients' requests from this node's replica, going through the log when an answer must
// be current or must change something. Each request is a coroutine; destroying it cancels it.
#pragma once

#include <map>
#include <tuple>

#include "io/coroutine.h"
#include "node/gateway/catalog_requests.h"
#include "node/gateway/courier.h"
#include "node/gateway/forerunner.h"
#include "node/gateway/held_puts.h"
#include "node/gateway/intake.h"
#include "node/gateway/lookups.h"
#include "node/gateway/reply_room.h"
#include "node/gateway/sleepers.h"
#include "node/replication/proposer.h"
#include "store/store.h"

namespace sluice::node {

class Gateway {
 public:
  using Answer = io::Coroutine<wire::Reply::What>;

  // `unsent_bytes` gives those of the replies that clients have yet to take.
  Gateway(const Self& self, const core::State& state, Proposer& proposer, const Feed& feed,
          store::Store& store, ReplyRoom& replies, std::function<std::size_t()> unsent_bytes);

  Answer Serve(core::Command command, Instant deadline);
  Answer Serve(core::StreamCommand command, Instant deadline);
  // It keeps `room` only while it needs the request's declaration. `on_held` is told why
  // the put waits, unless that is brief and far from its deadline.
  using OnHeld = std::function<void(Error)>;
  Answer Serve(wire::Begin begin, Instant deadline, Intake::Room room, OnHeld on_held);
  // `heard_at` says when the client last was, and outlives the call.
  Answer Serve(wire::Open open, Instant deadline, const Instant& heard_at);
  Answer Serve(wire::Observe observe, Instant deadline);
  Answer Serve(wire::ListSteps list, Instant deadline);
  Answer Serve(wire::ReadStream read, Instant deadline);
  Answer Serve(wire::CheckLoss check, Instant deadline);
  Answer Serve(wire::Locate locate, Instant deadline);
  Answer Serve(wire::Inspect inspect, Instant deadline);
  Answer Serve(wire::Disown disown, Instant deadline);
  Answer Serve(core::Attest attest, Instant deadline);

  void Wake(const std::string& stream) { sleepers_.Wake(stream); }
  void WakeAll() { sleepers_.WakeAll(); }
  // More of the ledger is on disk.
  void OnDiskProgress();
  // Wakes the requests whose deadlines have passed.
  void Tick();
  // As in wire::Heartbeat.
  [[nodiscard]] std::vector<std::pair<Generation, Timeout>> TakePatience();

 private:
  struct Deferred {
    core::Command command;
    Proposer::Done done;
  };
  struct Submitted : io::Signal<core::Outcome> {
    std::shared_ptr<Deferred> deferred;  // If it came during an outage.
  };
  class TentativePin;
  class OpenClock;
  using DeclareKey =
      std::tuple<std::string, std::optional<core::Life>, core::Epoch, Step, Digest, bool>;

  // For a command that takes steps from their readers, whose later gets must all fail.
  Answer OnceReadersKnow(Answer answer);
  Answer SubmitToLast(core::Command command, std::string stream, core::Awaits awaits,
                      Instant deadline);
  Answer TellReader(const std::string& stream, wire::Reply::What answer, Instant deadline,
                    bool resumes = false);
  // Gives the answer, which was true `as_of` that entry, once `entry` is on disk.
  Answer OnceOnDisk(LogIndex entry, wire::Reply::What answer, LogIndex as_of, Instant deadline);
  Answer Open(wire::Open open, Instant deadline, const Instant& heard_at);
  Answer Peek(wire::Open open, Instant deadline);
  // Whether a Next has come back to a step that nobody can finish, and so gives it up.
  [[nodiscard]] bool PassesOver(const wire::Open& open, const core::StagedStep& staged) const;
  Submitted GiveUp(const wire::Open& open, Step step);
  // Lets the leader know that a reader waits, and ends when the caller should look again.
  io::Signal<bool> AwaitStep(const wire::Open& open, Instant deadline);
  // The answer to an open that waits no longer, or none if it is to look again.
  io::Coroutine<std::optional<wire::Reply::What>> Conclude(
      const wire::Open& open, const Result<const core::StagedStep*>& found, TentativePin& pin,
      Instant deadline);
  [[nodiscard]] std::optional<Destination> GuessDestination(const wire::Begin& begin);
  [[nodiscard]] wire::Grant Committed(wire::Grant grant, Rank participant) const;
  // Ends once nothing speaks against the put's writer, or fails with what does.
  io::Coroutine<Status> AwaitOwnRun(const wire::Begin& begin, Instant deadline, OnHeld& on_held);
  Answer AwaitRoom(wire::Begin& begin, Instant deadline, Intake::Room& room, OnHeld& on_held);
  // Asks for a catalog that is not in the ledger, and ends when the caller should look again. It
  // fails if the call is to give up. `staged` need last only until this first waits.
  io::Coroutine<Status> AwaitCatalog(const core::StagedStep& staged, Instant began,
                                     Instant deadline);
  // Adds its declaration to an Opened, unless that is `known`, and says whether it did. A step's
  // readers are all woken at once, so each copy is made only when it can be sent.
  io::Coroutine<bool> Describe(wire::Reply::What& answer, const Digest& known);
  [[nodiscard]] bool MayDescribe(const core::StagedStep& staged) const;
  io::Signal<bool> NextTick();
  [[nodiscard]] bool TakesCommands() const;
  // Clients then keep leaving this node and coming back. The proposer would keep every copy of
  // their commands, so those wait in their calls, and end with them.
  [[nodiscard]] bool InOutage() const;
  void ReviewOutage();
  Submitted Submit(core::Command command);
  [[nodiscard]] core::Pin PinFor(const wire::Open& open) const;
  Submitted SubmitPin(const wire::Open& open, TentativePin& pin);
  // For a step that nobody has declared, if that may save time.
  std::optional<Submitted> PinEarly(const wire::Open& open, TentativePin& pin);
  // Ends once the replica has all that was committed before.
  Submitted CatchUp();
  // Many ranks declare the same step at once; the log gets one command for them all.
  io::Signal<core::Outcome> Declare(const wire::Begin& begin);
  void NoteLastChance(Generation generation, Instant last_chance);
  // Has the ledger keep room for a stream that a reader waits for.
  void NoteAwaited(const std::string& stream);
  io::Signal<bool> Changed(const std::string& stream, Instant deadline) {
    return sleepers_.Sleep(stream, deadline);
  }

  const Self& self_;
  const core::Overview& state_;
  Lookups lookups_;
  Proposer& proposer_;
  const Feed& feed_;
  store::Store& store_;
  ReplyRoom& replies_;
  Courier courier_;
  Forerunner forerunner_;
  CatalogRequests catalogs_;
  HeldPuts held_puts_;
  std::function<std::size_t()> unsent_bytes_;
  Sleepers sleepers_{self_.loop};
  std::vector<std::weak_ptr<Deferred>> deferred_;
  std::map<DeclareKey, std::vector<Proposer::Done>> declaring_;
  std::map<Generation, Instant> last_chances_;
  std::map<std::string, Instant> awaited_;  // When the ledger is to be told again.
};

}  // namespace sluice::node
