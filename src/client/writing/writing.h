// A session's writers: their ranks, leases and puts.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "client/carriers/carrier.h"
#include "client/gateway/liaison.h"
#include "client/states/states.h"
#include "client/tables/step_lists.h"
#include "client/writing/attendance.h"
#include "client/writing/host_grants.h"
#include "client/writing/turn.h"
#include "client/writing/turned_away.h"

namespace sluice::client {

class Writing {
 public:
  Writing(Liaison& liaison, Carrier& carrier, StepLists& lists, std::string host)
      : liaison_(liaison), carrier_(carrier), lists_(lists), host_(std::move(host)) {}
  Writing(const Writing&) = delete;
  Writing& operator=(const Writing&) = delete;

  // Any thread may say that the program waits for some call, or polls it.
  void NoteProgramWaits() { attendance_.NoteProgramWaits(); }
  void SetPacking(transfer::Packing packing) { packing_ = packing; }

  // writing.cpp
  Steps<void> Put(Tries& tries, WriterPtr writer, PutCall call);
  Steps<Declaration> AwaitRoom(Tries& tries, WriterPtr writer, Step step);

  // batching.cpp
  // Unless it succeeds, the bundle's puts are to be made one by one.
  Steps<void> PutBundle(Tries& tries, WriterPtr writer, std::shared_ptr<QueuedBundle> queued);

  // drafting.cpp
  // `call` is from DraftState::CallOf.
  Steps<void> PutToDraft(Tries& tries, WriterPtr writer, PutCall call);
  // Declares the step, as the draft's first add would. That add will meet any error again.
  Steps<void> Announce(Tries& tries, WriterPtr writer, std::shared_ptr<DraftState> draft);
  // From then on no other seal of the step passes the draft. Those two calls do this themselves.
  static void Enrol(WriterState& writer, const std::shared_ptr<DraftState>& draft);
  // For a draft that has ended. What it has not saved counts as a put that failed.
  static void Retire(WriterState& writer, DraftState& draft);

  // leasing.cpp
  Steps<WriterPtr> OpenWriter(Tries& tries, std::string stream, Rank participant,
                              WriterTerms terms);
  // It takes no rank, and is never ended.
  Steps<WriterPtr> OpenWithoutLease(Tries& tries, std::string stream, Rank participant,
                                    WriterTerms terms);
  // `state` is kClosed or kDetached.
  Steps<void> EndWriter(Tries& tries, WriterPtr writer, core::Attachment state);
  // Sees to it, without waiting, that the cluster hears of a writer that went without being ended.
  void Abandon(WriterState& writer);
  // See client/closed_clients.h.
  void NoteClientClosed();
  void AbandonIfUnused(const std::string& stream, Rank participant);
  // For a writer that the caller never saw. Its open is withdrawn.
  void UndoOpen(WriterState& unseen);

 protected:
  // The next renewal of the lease, with what it says of each writer.
  [[nodiscard]] wire::Ping TakePing();
  // The leader may have heard no renewal for that long.
  void OnHeardAgain(Duration silence);

 private:
  // leasing.cpp
  [[nodiscard]] wire::StreamCommand SetWriter(const WriterState& writer,
                                              core::Attachment state) const;
  io::Signal<bool> TellAlive(const Tries& tries, const WriterState& fenced);
  void NoteEnded(WriterState& writer);
  void LookForTakeover(const std::string& stream, std::function<void(LogIndex)> tell);
  Steps<void> DeclareUnmade(Tries& tries, const WriterState& writer);
  Steps<wire::Outcome> Reclaim(Tries& tries, WriterPtr writer);

  // writing.cpp
  io::Coroutine<bool> AwaitTurn(Tries& tries, WriterPtr writer, Turn& turn, PutCall& call);
  // With `lists`, it asks for the rank's puts if the writer may not know them all.
  Steps<wire::Grant> Begin(Tries& tries, WriterState& writer, PutCall& call,
                           std::optional<wire::Parcel> parcel, bool lists = false);
  // Whether the request may be left to one of the host's ranks.
  [[nodiscard]] bool MayShareGrant(const Tries& tries, const WriterState& writer,
                                   const wire::Begin& begin) const;
  // Tries for as long as it may. `call` is the one that `turn` acts for.
  Steps<void> Save(Tries& tries, WriterState& writer, const Turn& turn, PutCall& call);
  Steps<void> Store(Tries& tries, WriterState& writer, const Turn& turn, PutCall& call);
  // Gives the call its contents as they are to be put, and saves the repeats that it is cut into.
  Steps<void> Ready(Tries& tries, WriterState& writer, const Turn& turn, PutCall& call);
  // For a call that the ledger has refused. False unless its list shows another way to cut it.
  io::Coroutine<bool> FindsOtherCut(Tries& tries, WriterState& writer, PutCall& call);
  [[nodiscard]] transfer::PutJob JobOf(const WriterState& writer, const PutCall& call,
                                       const wire::Grant& grant,
                                       std::vector<transfer::PutJob::Part> parts);
  // Gives the put to the carrier, and adds to its commit what the ledger asks for.
  Steps<void> Carry(Tries& tries, WriterState& writer, PutCall& call, PreparedPut put);
  Steps<void> Amend(Tries& tries, const WriterState& writer, PutCall& call, wire::Commit& commit,
                    const wire::Outcome& asked);

  // batching.cpp
  // Marks the puts that it saves, and those that are to go alone. If it sends anything, `leader` is
  // one or the other. Its error is one that may be retried.
  Steps<void> TryBatch(Tries& tries, WriterState& writer, const Turn& turn, PutCall& leader,
                       const wire::Grant& grant);

  // drafting.cpp
  Steps<void> SaveHeld(Tries& tries, WriterState& writer, Turn& turn, DraftState& draft);

  Liaison& liaison_;
  Carrier& carrier_;
  StepLists& lists_;
  io::Loop& loop_ = liaison_.loop();
  GatewayLink& gateway_ = liaison_.gateway();
  BackgroundWork& background_ = liaison_.background();
  std::string host_;
  Attendance attendance_{loop_};
  TurnedAway turned_away_{loop_, std::bind_front(&Writing::LookForTakeover, this)};
  std::optional<HostGrants> host_grants_;
  std::map<Token, std::weak_ptr<WriterState>> writers_;  // That have not ended.
  transfer::Packing packing_ = transfer::Packing::kForSpeed;
};

}  // namespace sluice::client
