// The client's logic, driven by a loop: the public API runs it over TCP, and the simulator over a
// fake network. Calls have the meanings given in sluice/client.h. Used only on its loop.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/carriers/direct_carrier.h"
#include "client/gateway/liaison.h"
#include "client/lists/covering.h"
#include "client/lists/cut_turn.h"
#include "client/lists/known_cuts.h"
#include "client/lists/memory_turn.h"
#include "client/reading/own_pins.h"
#include "client/states/states.h"
#include "client/waiting/tries.h"
#include "client/writing/attendance.h"
#include "client/writing/turned_away.h"
#include "io/coroutine.h"
#include "sluice/statistics.h"
#include "transfer/jobs/transfer.h"

namespace sluice::directory {
class Enquiry;
}

namespace sluice::client {

class ListedGet;

class Session {
 public:
  template <class T>
  using Steps = client::Steps<T>;
  using WriterPtr = std::shared_ptr<WriterState>;
  using ReaderPtr = std::shared_ptr<ReaderState>;
  using StepPtr = std::shared_ptr<StepState>;

  // `host` is how this process's machine is named to operators. `attempt` is as in ClientOptions.
  Session(io::Loop& loop, ClusterSource source, std::string host,
          Liaison::MakePath make_path = transfer::DataPath::Create,
          std::optional<core::Attempt> attempt = std::nullopt);

  // As ClientOptions::on_obstacle.
  void TellOfObstacles(std::function<void(const Error&)> tell) {
    liaison_.TellOfObstacles(std::move(tell));
  }

  // Runs one of the calls below, for example
  //   session.Run<void>(10s, [&](Tries& a) { return session.Put(a, writer, call); }, done);
  // `make` is called at once. `done` is called once, perhaps before Run returns, and may destroy
  // the operation. The session outlives its operations.
  template <class T, class Make>
  [[nodiscard]] std::unique_ptr<Operation> Run(Timeout timeout, Make make,
                                               std::function<void(Result<T>)> done) {
    return liaison_.Run<T>(timeout, std::move(make), std::move(done));
  }

  // Must succeed before any other call.
  Steps<void> Connect(Tries& tries) { return liaison_.Connect(tries); }
  [[nodiscard]] const std::string& cluster_id() const { return gateway_.credentials().cluster_id; }
  // Any thread may say that the program waits for some call, or polls it.
  void NoteProgramWaits() { attendance_.NoteProgramWaits(); }
  // For a loop in real time.
  void UseThreadForLongWork() { background_.UseThread(); }
  // For tests, whose steps are too small to be worth it.
  void AlwaysAskDirectory() { always_asks_directory_ = true; }
  // How many tables of index lists it has had to read itself.
  [[nodiscard]] std::uint64_t tables_read() const { return tables_read_; }
  void SetPacking(transfer::Packing packing) { packing_ = packing; }

  // writing.cpp
  Steps<void> Put(Tries& tries, WriterPtr writer, PutCall call);
  Steps<Declaration> AwaitRoom(Tries& tries, WriterPtr writer, Step step);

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
  // For a writer that the caller never saw. Its open is withdrawn.
  void UndoOpen(WriterState& unseen);

  // reading.cpp. With no step, Open is Reader::Next.
  Steps<StepPtr> Open(Tries& tries, ReaderPtr reader, std::optional<Step> step);
  // For a caller that does not wait yet. When it begins to, it sets `awaited` and calls
  // NoteAwaited.
  using Flag = std::shared_ptr<const std::atomic<bool>>;
  Steps<StepPtr> OpenAhead(Tries& tries, ReaderPtr reader, std::optional<Step> step, Flag awaited);
  static void NoteAwaited(const ReaderState& reader);
  Steps<void> Release(Tries& tries, ReaderPtr reader, Step step);
  Steps<void> Release(Tries& tries, StepPtr step);
  Steps<void> Unpin(Tries& tries, StepPtr step);
  Steps<std::vector<StepRange>> ListSkipped(Tries& tries, ReaderPtr reader);
  // Ends the pin without waiting.
  void Abandon(StepState& step);
  // For an open's error, once the caller has it. Until then, the step numbers that the caller gives
  // are those of the old attempt. The caller may be dying of the news, so only its next call
  // confirms that, on this reader or on a new one.
  void NoteTaken(ReaderState& reader, const Error& error);
  // Tells the ledger of the news that the caller has taken. Opens and releases begin with it.
  Steps<void> Confirm(Tries& tries, ReaderState& reader);
  Steps<bool> Postpone(Tries& tries, const ReaderState& reader);
  Steps<void> ConfirmPostponed(Tries& tries, const ReaderState& reader);
  // For an outcome that the caller never saw. What a reader tells only once, it will tell again.
  void UndoOpen(ReaderState& reader, const Result<StepPtr>& unseen);

  // any_reader.cpp. Gives the place of a reader whose Next would probably not have to wait.
  Steps<std::size_t> AwaitAny(Tries& tries, std::vector<ReaderPtr> readers);

  // With no step, the newest. With `unseen`, one that is newer than any that it has opened.
  Steps<StepPtr> Observe(Tries& tries, ReaderPtr observer, std::optional<Step> step, bool unseen);
  Steps<std::vector<Step>> ListSteps(Tries& tries, ReaderPtr observer);

  // getting.cpp
  Steps<void> Get(Tries& tries, StepPtr step, std::vector<Target> pieces);
  // With `within`, it may have only the boxes and cells that meet that.
  // Of at least one array from `first` on, and of up to `most` if one request can ask for so many.
  Steps<std::vector<Covering>> CoveringsFrom(Tries& tries, StepPtr step, std::uint32_t first,
                                             std::size_t most,
                                             std::optional<Box> within = std::nullopt);
  Steps<std::vector<Statistics>> GetStatistics(Tries& tries, StepPtr step,
                                               std::vector<Region> regions);
  Steps<std::vector<Box>> Holes(Tries& tries, StepPtr step, std::string array) {
    return HolesWithin(tries, std::move(step), std::move(array), std::nullopt);
  }
  Steps<std::vector<Box>> HolesWithin(Tries& tries, StepPtr step, std::string array,
                                      std::optional<Box> within);

  // session.cpp. `action` is a Declare, CloseStream, Abort, Retire or Rewind; its token or
  // `as_of` is filled in here.
  Steps<void> Administer(Tries& tries, const std::string& stream,
                         wire::StreamCommand::Action action);
  Steps<core::Attempt> Rewind(Tries& tries, std::string stream, Step first,
                              bool spares_steps = false);
  Steps<Step> Join(Tries& tries, std::string stream, wire::JoinStream join);
  Steps<Step> Subscribe(Tries& tries, std::string stream, std::string group, Subscription terms);
  Steps<Step> JoinWorkers(Tries& tries, std::string stream, std::string group);
  Steps<void> Unsubscribe(Tries& tries, const std::string& stream, std::string group);
  Steps<void> ForgetStreams(Tries& tries);
  Steps<void> SetQuota(Tries& tries, wire::SetQuota set);
  Steps<void> Dismiss(Tries& tries, std::uint32_t node, bool drain);
  Steps<void> RemoveUnlessNeeded(Tries& tries, std::uint32_t node);
  Steps<ClusterStatus> GetStatus(Tries& tries) { return liaison_.GetStatus(tries); }

  // accepting_loss.cpp
  Steps<void> AcceptLoss(Tries& tries);

  // archive_calls.cpp
  Steps<wire::StreamImage> ReadStream(Tries& tries, wire::ReadStream request);
  Steps<wire::StreamHistory> ReadHistory(Tries& tries, wire::ReadHistory request);
  Steps<wire::StreamListing> ListStreams(Tries& tries, wire::ListStreams request);
  Steps<wire::Outcome> Import(Tries& tries, wire::StreamCommand command);
  Steps<wire::Outcome> Import(Tries& tries, wire::ImportDormant dormant);

  // Whether the loop must keep running for the gateway's health to be judged fairly.
  [[nodiscard]] bool AwaitingPong() const { return gateway_.awaiting_pong(); }
  // For client/gateway/spare_renewals.h. Any thread may ask for the id.
  [[nodiscard]] SessionId id() const { return liaison_.id(); }
  [[nodiscard]] const std::shared_ptr<const WayToVoters>& way_to_voters() const {
    return gateway_.way_to_voters();
  }

 private:
  // One round of AwaitAny.
  Steps<std::size_t> PeekAtAll(Tries& tries, const std::vector<ReaderPtr>& readers, bool waits);
  // Administer. It gives the epoch that the action ended or took effect in.
  Steps<core::Epoch> Order(Tries& tries, std::string stream, wire::StreamCommand::Action action);

  // leasing.cpp
  [[nodiscard]] wire::StreamCommand SetWriter(const WriterState& writer,
                                              core::Attachment state) const;
  io::Signal<bool> TellAlive(const Tries& tries, const WriterState& fenced);
  void NoteEnded(WriterState& writer);
  void LookForTakeover(const std::string& stream, std::function<void(LogIndex)> tell);
  // The leader may have heard no renewal for that long.
  void OnHeardAgain(Duration silence);
  Steps<wire::Outcome> Reclaim(Tries& tries, WriterPtr writer);

  // writing.cpp
  Steps<wire::Grant> Begin(Tries& tries, WriterState& writer, PutCall& call,
                           std::optional<wire::Parcel> parcel);
  Steps<void> Store(Tries& tries, WriterState& writer, PutCall& call);
  // Gives the put to the carrier, and adds to its commit what the ledger asks for.
  Steps<void> Carry(Tries& tries, WriterState& writer, PutCall& call, PreparedPut put);
  Steps<void> Amend(Tries& tries, const WriterState& writer, PutCall& call, wire::Commit& commit,
                    const wire::Outcome& asked);

  // Finds where a new reader resumes, and confirms what any has been told.
  Steps<void> PrepareToOpen(Tries& tries, ReaderState& reader);
  // Open, for as long as no other call changes what the reader knows.
  Steps<StepPtr> Seek(Tries& tries, ReaderPtr reader, std::optional<Step> step);
  // Tells the ledger what an open is about to return.
  io::Signal<bool> NoteDelivered(const Tries& tries, const wire::Open& open, Step step,
                                 bool incomplete);
  // Fills in what a gateway has said of the step. The schema is the one that the request named.
  Status Describe(StepState& step, wire::Opened& opened);
  // Confirms the news that the consumer has taken from its other readers.
  Steps<void> ConfirmForOthers(Tries& tries, const ReaderState& reader);
  // Finds where the consumer left off, for a new reader or one that has met a salvage.
  Steps<wire::Outcome> Resume(Tries& tries, ReaderState& reader);
  // Once it has `enough` matches, and all those of a patch, it leaves the rest.
  Steps<core::Plan> Locate(Tries& tries, StepState& step, const core::Layout& wanted,
                           std::vector<Digest> past_layouts = {}, std::size_t enough = SIZE_MAX);
  // For an answer that needs no plan: fails if the step has been discarded since it was opened.
  Steps<void> CheckNotDiscarded(Tries& tries, StepState& step);
  // Whether what came with the step's open may still be taken as current.
  [[nodiscard]] bool JustOpened(const StepState& step) const;
  // It fills in what the reader knows.
  Steps<void> ReleaseIn(Tries& tries, ReaderState& reader, core::Epoch epoch,
                        wire::Release release);

  // getting.cpp
  using Targets = std::span<const Numbered<Target>>;
  Steps<void> GetInTurn(Tries& tries, StepPtr step, std::vector<Target> pieces);
  // For more boxes than there is room to look up or plan at once.
  Steps<void> GetInParts(Tries& tries, const StepPtr& step, Targets pieces, std::size_t part_size);
  Steps<void> GetBoxes(Tries& tries, const StepPtr& step, Targets pieces);
  // If the plan would be too large, it fails, and sets `part_size` to fewer pieces.
  Steps<transfer::GetJob> PrepareBoxes(Tries& tries, StepState& step,
                                       const Arranged<Target>& targets, std::size_t& part_size);
  Steps<void> GetListed(Tries& tries, const StepPtr& step, std::shared_ptr<KnownCut> known,
                        Targets pieces);
  using MakeJob = std::function<Result<transfer::GetJob>(const core::Plan& of_layouts,
                                                         const core::Plan& of_boxes)>;
  Steps<transfer::GetJob> PrepareListed(Tries& tries, StepState& step, const ListedGet& get,
                                        const MakeJob& make_job);
  Steps<void> Summarize(Tries& tries, StepState& step, std::span<const Region> regions,
                        std::span<Statistics> found);
  // Locates the wanted boxes again and again while any of their fragments is on a dead node.
  Steps<void> FollowRepair(StepState& step, std::vector<const core::Layout*> wanted,
                           transfer::Whereabouts& whereabouts);

  // tables.cpp
  // A step whose tables are to be read, by a consumer or by a producer.
  struct Lookup {
    const std::string& stream;
    LogIndex& index;
    // With layouts, its answer has at least the puts that have those.
    std::function<Steps<core::Plan>(core::Layout wanted, std::vector<Digest> layouts)> locate;
  };
  struct Table;
  using CutPtr = std::shared_ptr<KnownCut>;
  Lookup LookupOf(Tries& tries, StepState& step);
  Steps<CutPtr> CutOf(Tries& tries, StepState& step);
  // Checks that no index list of the step, with this put in it, overlaps anything else. Lost lists
  // are left out, since nobody can read what was put against them either.
  Steps<void> CheckLists(Tries& tries, const WriterState& writer, PutCall& call,
                         const wire::Commit& commit, const PutContents& contents,
                         const wire::Outcome& asked);
  Steps<core::Plan> Inspect(Tries& tries, wire::Inspect inspect, Generation generation);
  // Leaves out those that are lost.
  Steps<std::vector<Table>> ReadTables(Tries& tries, const Lookup& lookup,
                                       std::optional<Error>& lost);
  // Makes an empty cut that of these tables, and frees them as it goes.
  Steps<void> JoinTables(std::span<Table> tables, Cut& cut);
  Steps<void> FetchTables(Tries& tries, const Lookup& lookup, std::span<Table> tables,
                          std::optional<Error>& lost);
  static Steps<transfer::GetJob> PrepareTables(const Lookup& lookup, std::span<Table> tables);
  static Steps<std::vector<core::Patch>> BoxesAmong(const Lookup& lookup, const Schema& schema,
                                                    std::vector<std::uint32_t> arrays);

  // excerpts.cpp
  // 0 if the tables are to be read instead.
  [[nodiscard]] std::uint32_t DirectoryPartsFor(const Declaration& declaration) const;
  // As much of the step's cut as these pieces need.
  Steps<CutPtr> CutFor(Tries& tries, StepState& step, Targets pieces);
  // It has the step's numberings, and says which arrays have boxes too.
  Steps<CutPtr> OutlineOfLists(Tries& tries, StepState& step, const directory::Enquiry& bands);
  // Null if the pieces touch most cells.
  Steps<CutPtr> ExcerptFor(Tries& tries, StepState& step, const directory::Enquiry& bands,
                           Targets pieces);
  // As CheckLists. False if the directory cannot tell.
  Steps<bool> CheckByDirectory(const Lookup& lookup, const PutCall& call,
                               directory::Subject subject, const wire::Commit& commit,
                               const PutContents& contents);

  [[nodiscard]] wire::Ping TakePing();

  Liaison liaison_;
  DirectCarrier carrier_{liaison_};
  io::Loop& loop_ = liaison_.loop();
  GatewayLink& gateway_ = liaison_.gateway();
  BackgroundWork& background_ = liaison_.background();
  std::string host_;
  Attendance attendance_{loop_};
  TurnedAway turned_away_{loop_, std::bind_front(&Session::LookForTakeover, this)};
  OwnPins pins_;
  std::map<Token, std::weak_ptr<WriterState>> writers_;  // That have not ended.
  transfer::Packing packing_ = transfer::Packing::kForSpeed;
  bool always_asks_directory_ = false;
  std::uint64_t tables_read_ = 0;
  KnownCuts known_cuts_;
  CutTurn::Lines awaited_cuts_;
  MemoryTurn::Line listed_gets_;
  // By their puts' places: the tables that unfinished calls found lost, and under which map.
  std::map<Digest, Error> lost_tables_;
  std::uint64_t lost_tables_in_ = 0;
  std::vector<TakenNews> unconfirmed_;
};

}  // namespace sluice::client
