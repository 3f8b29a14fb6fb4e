// The client's logic, driven by a loop: the public API runs it over TCP, and the simulator over a
// fake network. Calls have the meanings given in sluice/client.h. Used only on its loop.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/administration/administration.h"
#include "client/carriers/combining_carrier.h"
#include "client/gateway/liaison.h"
#include "client/reading/reading.h"
#include "client/tables/step_lists.h"
#include "client/writing/writing.h"

namespace sluice::client {

// What a session's three parts share. It is a base, so that it is made before them.
struct SessionBasis {
  SessionBasis(io::Loop& loop, ClusterSource source, Liaison::MakePath make_path,
               std::optional<core::Attempt> attempt, Liaison::Hooks hooks)
      : liaison(loop, std::move(source), std::move(make_path), attempt, std::move(hooks)) {}

  Liaison liaison;
  CombiningCarrier carrier{liaison};
  StepLists lists{liaison, carrier};
};

// Its calls are those of its parts, none of which knows of another.
class Session : private SessionBasis, public Writing, public Reading, public Administration {
 public:
  template <class T>
  using Steps = client::Steps<T>;
  using WriterPtr = client::WriterPtr;
  using ReaderPtr = client::ReaderPtr;
  using StepPtr = client::StepPtr;

  // `host` is how this process's machine is named to operators. `attempt` is as in ClientOptions.
  Session(io::Loop& loop, ClusterSource source, std::string host,
          Liaison::MakePath make_path = transfer::DataPath::Create,
          std::optional<core::Attempt> attempt = std::nullopt);

  // As ClientOptions::on_obstacle.
  void TellOfObstacles(std::function<void(const Error&)> tell) {
    liaison.TellOfObstacles(std::move(tell));
  }

  // Runs one of its calls, for example
  //   session.Run<void>(10s, [&](Tries& a) { return session.Put(a, writer, call); }, done);
  // `make` is called at once. `done` is called once, perhaps before Run returns, and may destroy
  // the operation. The session outlives its operations.
  template <class T, class Make>
  [[nodiscard]] std::unique_ptr<Operation> Run(Timeout timeout, Make make,
                                               std::function<void(Result<T>)> done) {
    return liaison.Run<T>(timeout, std::move(make), std::move(done));
  }

  // Must succeed before any other call.
  Steps<void> Connect(Tries& tries) { return liaison.Connect(tries); }
  [[nodiscard]] const std::string& cluster_id() const {
    return liaison.gateway().credentials().cluster_id;
  }
  // For a loop in real time.
  void UseThreadForLongWork() { liaison.background().UseThread(); }
  // These two are as StepLists'.
  void AlwaysAskDirectory() { lists.AlwaysAskDirectory(); }
  [[nodiscard]] std::uint64_t tables_read() const { return lists.tables_read(); }
  [[nodiscard]] const CombiningCarrier::Counts& combined_puts() const { return carrier.counts(); }

  using Reading::Abandon;
  using Reading::UndoOpen;
  using Writing::Abandon;
  using Writing::AbandonIfUnused;
  using Writing::NoteClientClosed;
  using Writing::UndoOpen;

  // Whether the loop must keep running for the gateway's health to be judged fairly.
  [[nodiscard]] bool AwaitingPong() const { return liaison.gateway().awaiting_pong(); }
  // For client/gateway/spare_renewals.h. Any thread may ask for the id.
  [[nodiscard]] SessionId id() const { return liaison.id(); }
  [[nodiscard]] const std::shared_ptr<const WayToVoters>& way_to_voters() const {
    return liaison.gateway().way_to_voters();
  }
  [[nodiscard]] HostVoice::ForKeeper voice_for_keeper() const {
    return liaison.gateway().voice_for_keeper();
  }

 private:
  [[nodiscard]] wire::Ping TakePing();
};

}  // namespace sluice::client
