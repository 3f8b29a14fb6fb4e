// The C++ client.
//
// Every class here is thread-safe. Every call retries by itself until its timeout, and may be
// repeated after any error, also from a restarted process. The client installs no signal handler
// and blocks all signals in the threads that it starts. Handles keep the connection alive, so they
// may be destroyed in any order. None may be used across fork().
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "sluice/cluster_status.h"
#include "sluice/error.h"
#include "sluice/model.h"
#include "sluice/statistics.h"
#include "sluice/subscription.h"

namespace sluice {

namespace client {
class Driver;
class PackedPieces;
class ArchiveCalls;
template <class T>
class Call;
struct DraftHandle;
struct WriterHandle;
struct ReaderHandle;
struct StepHandle;
}  // namespace client

// A call that runs in the background. Its pieces' memory belongs to the client until Wait returns
// or this object is destroyed, which cancels the call. T is void, OpenStep or Writer.
template <class T>
class SLUICE_API Pending {
 public:
  explicit Pending(std::unique_ptr<client::Call<T>> call);
  Pending(Pending&& other) noexcept;
  Pending& operator=(Pending&& other) noexcept;
  ~Pending();

  [[nodiscard]] bool Done() const;
  // Blocks until the call ends, at its own timeout at the latest. May be called again.
  [[nodiscard]] Result<T> Wait();

  // Blocks until the pieces' memory is the caller's again: once a put has copied them all to its
  // PutOptions::buffer, or else when the call ends, as Wait. Only Wait says that a put is saved.
  [[nodiscard]] Status WaitCopied() requires std::is_void_v<T>;
  // As Wait, but if the put has failed it is made again from its buffer, and waited for. That is
  // kInvalidArgument unless the buffer has all the pieces. Once it succeeds, so does Wait.
  [[nodiscard]] Status Retry(Timeout timeout = kDefaultTimeout) requires std::is_void_v<T>;

 private:
  friend class client::Call<T>;

  std::unique_ptr<client::Call<T>> call_;
};

struct PutOptions {
  bool seal = true;  // This is the participant's last put of the step.
  Timeout timeout = kDefaultTimeout;
  // StartPut may take so many bytes for a packed copy of the pieces: see Pending::WaitCopied. They
  // are freed when the put succeeds, or its Pending is destroyed. Put has no use for them.
  std::uint64_t buffer = 0;
  // Unless it is 0, the caller's word that all declarations which it gives this writer with this
  // number are equal. That saves comparing them, in a step of many puts.
  std::uint64_t edition = 0;
};

struct AddOptions {
  Timeout timeout = kDefaultTimeout;
  // A large add may take so many bytes for a packed copy, until it is saved. If the copy fits, Add
  // returns as soon as that is made.
  std::uint64_t buffer = 0;
};

// One participant's part of one step, written piece by piece. Each add is a put, and is repeated as
// one, by a draft or by Writer::Put. A draft that is destroyed never seals. Any other seal of its
// step gets kCancelled while it has adds that are not saved, or once it has been dropped with some,
// until their pieces have been put.
class SLUICE_API Draft {
 public:
  explicit Draft(std::shared_ptr<client::DraftHandle> handle) : handle_(std::move(handle)) {}

  // On any return the pieces' memory is the caller's again. Up to 512 KiB of pieces are copied to
  // the draft's buffer of 4 MiB, if that has room. Otherwise it waits until they are saved.
  // After a retryable error or kCancelled, repeat it: Seal gets kCancelled until then. Any other
  // error, which may be an earlier add's, ends the draft, and all its later calls give that error.
  [[nodiscard]] Status Add(std::span<const Source> pieces, AddOptions options = {}) const;
  // Success means that all adds survive a node's loss. Errors are as for Add.
  [[nodiscard]] Status Seal(Timeout timeout = kDefaultTimeout) const;
  // Ends the draft as its destruction does, and its later calls give kInvalidArgument.
  void Drop() const;

 private:
  std::shared_ptr<client::DraftHandle> handle_;
};

struct WriterOptions {
  // Names this copy of the model, alike on all its ranks and on one that is restarted. Empty:
  // $SLUICE_RUN, which `sluice run` sets. With neither, this client must fill its steps alone.
  std::string run{};
  // The number of the stream's very first step, also in a model that restarts from a later one.
  // After a loss past the parity, it tells a new stream from one whose beginning is gone.
  std::optional<Step> first_step{};
};

// One participant of one stream. Once its rank is opened again, its puts and its Close fail with
// kFenced. It holds a lease: if it goes without Close or Detach, readers are
// told that a producer was lost. Its calls take effect in the order in which they were made,
// except that a put which waits for room lets puts of earlier steps pass.
class SLUICE_API Writer {
 public:
  explicit Writer(std::shared_ptr<client::WriterHandle> handle) : handle_(std::move(handle)) {}

  // Declares the step and puts `pieces`. Success means that the bytes survive a node's loss. On
  // any return the pieces' memory is the caller's again. After a retryable error or kCancelled the
  // put may still take effect, whole; repeating it is safe.
  [[nodiscard]] Status Put(Step step, const Declaration& declaration,
                           std::span<const Source> pieces, PutOptions options = {}) const;
  // The same for a step that somebody else declares; waits for that.
  [[nodiscard]] Status Put(Step step, std::span<const Source> pieces,
                           PutOptions options = {}) const;

  // Waits as a put does, until somebody has declared the step and it has room.
  [[nodiscard]] Result<Declaration> AwaitRoom(Step step, Timeout timeout = kDefaultTimeout) const;

  // As Put, but returns at once. The arguments are copied; the memory they point to is not. If one
  // fails, any other seal of its step gets kCancelled until its pieces have been put, or until Wait
  // has shown that they were refused for good. Small ones of one step that wait for their turn
  // leave together, and each still has its own outcome.
  [[nodiscard]] Pending<void> StartPut(Step step, const Declaration& declaration,
                                       std::span<const Source> pieces,
                                       PutOptions options = {}) const;
  [[nodiscard]] Pending<void> StartPut(Step step, std::span<const Source> pieces,
                                       PutOptions options = {}) const;

  // Sends nothing: the first add declares the step, or waits for somebody else to. That add also
  // drops this writer's earlier draft of the step, if there is one.
  [[nodiscard]] Draft Begin(Step step, const Declaration& declaration) const;
  [[nodiscard]] Draft Begin(Step step) const;

  // This participant has no more steps. The stream ends once all have closed. Does not wait for
  // readers. After a retryable error or kCancelled it may still take effect.
  [[nodiscard]] Status Close(Timeout timeout = kDefaultTimeout) const;
  [[nodiscard]] Pending<void> StartClose(Timeout timeout = kDefaultTimeout) const;
  // Gives up the lease without ending the stream: another process will carry on. A closed stream
  // closes again once all who reopened it have detached, unless a new step was declared.
  [[nodiscard]] Status Detach(Timeout timeout = kDefaultTimeout) const;

 private:
  friend class client::ArchiveCalls;
  friend class client::PackedPieces;

  std::shared_ptr<client::WriterHandle> handle_;
};

// A complete step, pinned in memory until it is released or the last copy of this handle goes.
// An observer's is not pinned, and its Release and Unpin do nothing.
class SLUICE_API OpenStep {
 public:
  explicit OpenStep(std::shared_ptr<client::StepHandle> handle) : handle_(std::move(handle)) {}

  [[nodiscard]] Step step() const;
  // How many times the stream had been rewound when this step was put.
  [[nodiscard]] std::uint32_t attempt() const;
  // Tells this step from any other, also from one of its number in another attempt or cluster.
  // An export and an import keep it.
  [[nodiscard]] std::uint64_t fingerprint() const;
  [[nodiscard]] const Declaration& declaration() const;
  // For each declared group, the ranks that had released it when an observer opened it. It is empty
  // for a consumer.
  [[nodiscard]] const std::vector<std::vector<Rank>>& released() const;
  // The earlier steps that the group has skipped, by its Subscription::max_lag, and that no other
  // step has told of. It is the same for all the group's ranks, and for one that opens it again.
  [[nodiscard]] const std::vector<StepRange>& skipped() const;
  // For a worker: 1 if no worker of its group has had the step before, and one more for each that
  // may have. It is 1 for any other reader.
  [[nodiscard]] std::uint32_t delivery() const;

  // Fills `pieces` with exactly what was put. After an error their contents are unspecified.
  [[nodiscard]] Status Get(std::span<const Target> pieces, Timeout timeout = kDefaultTimeout) const;
  [[nodiscard]] Pending<void> StartGet(std::span<const Target> pieces,
                                       Timeout timeout = kDefaultTimeout) const;

  // One for each region. The nodes compute them, so the values are not moved.
  [[nodiscard]] Result<std::vector<Statistics>> GetStatistics(
      std::span<const Region> regions, Timeout timeout = kDefaultTimeout) const;

  // Disjoint boxes that cover what nobody put of `array`.
  [[nodiscard]] Result<std::vector<Box>> Holes(std::string_view array,
                                               Timeout timeout = kDefaultTimeout) const;
  // The same for one box of it, which is quicker where holes are many.
  [[nodiscard]] Result<std::vector<Box>> HolesWithin(std::string_view array, const Box& box,
                                                     Timeout timeout = kDefaultTimeout) const;

  // This consumer is done with the step, for good.
  [[nodiscard]] Status Release(Timeout timeout = kDefaultTimeout) const;
  [[nodiscard]] Pending<void> StartRelease(Timeout timeout = kDefaultTimeout) const;
  // Ends the pin without releasing, and waits for that. Destruction does so without waiting.
  [[nodiscard]] Status Unpin(Timeout timeout = kDefaultTimeout) const;
  // For a wrapper that fails before its own caller has the step: ends the pin without waiting, and
  // lets the reader's Next give the step again.
  void PutBack() const;

 private:
  friend class client::ArchiveCalls;

  std::shared_ptr<client::StepHandle> handle_;
};

// One consumer of one stream: a rank of a group that is declared or has subscribed.
//
// Open and Next report each rewind once, with kRewound. A consumer counts as told when it calls
// again, on this reader or a later one of the same client. If it ends before that, or was not
// running, its next process is told, provided that its group had reached a discarded step.
class SLUICE_API Reader {
 public:
  explicit Reader(std::shared_ptr<client::ReaderHandle> handle) : handle_(std::move(handle)) {}

  // Waits until every participant has sealed `step`.
  [[nodiscard]] Result<OpenStep> Open(Step step, Timeout timeout = kDefaultTimeout) const;
  [[nodiscard]] Pending<OpenStep> StartOpen(Step step, Timeout timeout = kDefaultTimeout) const;

  // Opens the oldest step that this consumer has not released and this Reader has not opened, so a
  // restarted consumer resumes where it left off. After kIncomplete, Error::step says which step:
  // call again to go on waiting for it, or release it to move on. Every rank of a group that gave a
  // step up gets kIncomplete for it at least once. At the end of the stream, a group or rank
  // that none of its steps named gets kInvalidArgument in place of kEndOfStream.
  [[nodiscard]] Result<OpenStep> Next(Timeout timeout = kDefaultTimeout) const;
  [[nodiscard]] Pending<OpenStep> StartNext(Timeout timeout = kDefaultTimeout) const;

  // Releases a step, opened or not. Releasing an incomplete step gives it up for the whole group,
  // whose other ranks then get kIncomplete for it. That is a kConflict if it has completed since,
  // and one of them has opened it. Releasing twice is harmless. A step that a
  // rewind discarded gets kRewound, until Open or Next has reported that rewind. A later
  // reader of that consumer must also have called one of them.
  [[nodiscard]] Status Release(Step step, Timeout timeout = kDefaultTimeout) const;

  // The steps that the group has skipped, and that no OpenStep::skipped has told of yet. At the end
  // of the stream, they are those after the last step that it opened.
  [[nodiscard]] Result<std::vector<StepRange>> Skipped(Timeout timeout = kDefaultTimeout) const;

  // Says that this consumer has dealt with the kRewound or kDataLost that it was given. Every other
  // call says so too, so this is only for a process that ends instead. On a reader that has made no
  // other call, it confirms what an earlier one postponed.
  [[nodiscard]] Status Confirm(Timeout timeout = kDefaultTimeout) const;
  // For a process that ends and leaves that error to another: records what this reader was told,
  // for that one's Confirm. False if there is nothing to confirm.
  [[nodiscard]] Result<bool> Postpone(Timeout timeout = kDefaultTimeout) const;

 private:
  friend class Client;
  friend class client::ArchiveCalls;

  std::shared_ptr<client::ReaderHandle> handle_;
};

struct ReaderOptions {
  // How many ranks this reader's job has. Readers of different sizes never count together. It may
  // be left out until the group has had two sizes.
  std::optional<std::uint32_t> ranks{};
};

struct WorkerOptions {
  // Its stream ends only once the other workers have released their steps, so that it can take over
  // if one of them dies.
  bool stand_by = true;
  // It drops a step that it has had for so long, even if its program hangs. Gets then fail with
  // kConflict. The step is set aside, unless `max_deliveries` allows another.
  std::optional<Timeout> time_limit{};
  // A step that has been handed out so often is set aside. Until then, this worker may also be
  // given again one that it has dropped itself.
  std::optional<std::uint32_t> max_deliveries{};
};

// What came first to any of several readers.
struct Arrival {
  Result<OpenStep> step;                // As from that reader's Next.
  std::optional<std::size_t> reader{};  // Its place. None if the error is not one reader's.
};

// Looks at a stream's steps without being one of its consumers. It holds nothing, so it can neither
// stall the producers nor take a step from a consumer. A step may be freed while it is open. Its
// gets then fail, with kAlreadyFreed, kAborted or kRewound. See Declaration::keep_newest.
class SLUICE_API Observer {
 public:
  explicit Observer(std::shared_ptr<client::ReaderHandle> handle) : handle_(std::move(handle)) {}

  // Those that are complete and not yet freed, in order.
  [[nodiscard]] Result<std::vector<Step>> Steps(Timeout timeout = kDefaultTimeout) const;
  // Waits until every participant has sealed `step`.
  [[nodiscard]] Result<OpenStep> Open(Step step, Timeout timeout = kDefaultTimeout) const;
  // The newest complete step. If there is none, it waits for one.
  [[nodiscard]] Result<OpenStep> Latest(Timeout timeout = kDefaultTimeout) const;
  // As Latest, but waits for a step that is newer than any that this observer has opened.
  [[nodiscard]] Result<OpenStep> Next(Timeout timeout = kDefaultTimeout) const;

 private:
  std::shared_ptr<client::ReaderHandle> handle_;
};

struct ClientOptions {
  std::string cluster_file{};  // Empty: $SLUICE_CLUSTER. It need not exist yet.
  Timeout connect_timeout = kDefaultTimeout;
  // Polled about every 100 ms on a thread that is blocked in a call, and as an open or a Next ends,
  // with no lock held. True ends that call with kCancelled, and the client stays usable.
  std::function<bool()> interrupted{};
  // For a process that may start after a rewind although its run began before. OpenWriter, Declare,
  // CloseStream and Abort then fail unless their stream is in this attempt.
  std::optional<std::uint32_t> attempt{};
  // Told why, once for each call that has failed to get through for some seconds and goes on
  // trying. It runs on any thread, must return quickly, and must not use the client.
  std::function<void(const Error&)> on_obstacle{};
};

// A connection to a cluster. It copies and checksums on one thread at a time, except for puts and
// gets of 32 MiB or more, so threads that each make many smaller ones should each have their own.
class SLUICE_API Client {
 public:
  [[nodiscard]] static Result<Client> Connect(ClientOptions options = {});

  // As in the cluster file. A client never turns to another cluster that takes that file's place.
  [[nodiscard]] std::string_view cluster_id() const;

  // Fences the rank's earlier writers for good, and reopens a closed stream. If it fails or is
  // cancelled, the stream closes again, but those writers may have been fenced.
  [[nodiscard]] Result<Writer> OpenWriter(std::string_view stream, Rank participant,
                                          Timeout timeout = kDefaultTimeout) const;
  [[nodiscard]] Result<Writer> OpenWriter(std::string_view stream, Rank participant,
                                          const WriterOptions& options,
                                          Timeout timeout = kDefaultTimeout) const;
  // For a process that stands for many participants: opens that overlap share their round trips.
  [[nodiscard]] Pending<Writer> StartOpenWriter(std::string_view stream, Rank participant,
                                                Timeout timeout = kDefaultTimeout) const;
  [[nodiscard]] Pending<Writer> StartOpenWriter(std::string_view stream, Rank participant,
                                                const WriterOptions& options,
                                                Timeout timeout = kDefaultTimeout) const;
  // Sends nothing: the consumer is checked against each step's groups.
  [[nodiscard]] Result<Reader> OpenReader(std::string_view stream, std::string_view group,
                                          Rank rank, const ReaderOptions& options = {}) const;

  // One of a group of workers. Its Next takes a step that no other worker has. If it dies or drops
  // the step, another takes that, and this one's gets and release then fail with kConflict.
  // A get may also find the step freed, and fail with kAlreadyFreed.
  // It subscribes the group, unless that has subscribed already, with one rank.
  // A step that is set aside stays, for a worker with wider limits. Status lists it, and Next gives
  // kConflict, with its number, in place of kEndOfStream.
  [[nodiscard]] Result<Reader> OpenWorker(std::string_view stream, std::string_view group,
                                          const WorkerOptions& options = {},
                                          Timeout timeout = kDefaultTimeout) const;
  // The Next of whichever of this client's readers or workers has a step, or an error, first. They
  // take turns. One whose stream has ended is passed over, until all give kEndOfStream.
  [[nodiscard]] Arrival NextOfAny(std::span<const Reader> readers,
                                  Timeout timeout = kDefaultTimeout) const;

  // Makes `group` a consumer of the stream, which need not exist yet, and gives the first step from
  // which it misses none. Its ranks then use OpenReader. A repeat changes nothing. Other terms hold
  // at once, and with another number of ranks, all are due each step that the group still holds.
  // From then on, a reader gets kConflict unless its client had subscribed with the present number.
  [[nodiscard]] Result<Step> Subscribe(std::string_view stream, std::string_view group,
                                       const Subscription& terms = {},
                                       Timeout timeout = kDefaultTimeout) const;
  // The group holds no step any more, and its readers get kAborted.
  [[nodiscard]] Status Unsubscribe(std::string_view stream, std::string_view group,
                                   Timeout timeout = kDefaultTimeout) const;

  // Sends nothing.
  [[nodiscard]] Result<Observer> OpenObserver(std::string_view stream) const;

  // Records a step without waiting for its room.
  [[nodiscard]] Status Declare(std::string_view stream, Step step, const Declaration& declaration,
                               Timeout timeout = kDefaultTimeout) const;

  // Ends the stream on behalf of all its participants. Declaring a new step reopens it.
  [[nodiscard]] Status CloseStream(std::string_view stream,
                                   Timeout timeout = kDefaultTimeout) const;
  // Discards one step, read or not.
  [[nodiscard]] Status Abort(std::string_view stream, Step step,
                             Timeout timeout = kDefaultTimeout) const;
  // Counts a consumer, or with no rank its whole group, as having released every step, now and
  // until the stream is rewound.
  [[nodiscard]] Status Retire(std::string_view stream, std::string_view group,
                              std::optional<Rank> rank, Timeout timeout = kDefaultTimeout) const;
  // Discards `first` and all later steps, so that they can be put again, and refuses every Writer
  // opened so far. Call it from one process, before the restarted model opens its writers.
  [[nodiscard]] Status Rewind(std::string_view stream, Step first,
                              Timeout timeout = kDefaultTimeout) const;
  // The same, and gives the number of the attempt that it began.
  [[nodiscard]] Result<std::uint32_t> NewAttempt(std::string_view stream, Step first,
                                                 Timeout timeout = kDefaultTimeout) const;
  // The same, but it changes nothing and fails with kConflict if it would discard a step, other
  // than one that only subscribers with a `max_lag` hold and may still skip, or if it would spare a
  // consumer the news of a loss.
  [[nodiscard]] Result<std::uint32_t> NewAttemptIfRead(std::string_view stream, Step first,
                                                       Timeout timeout = kDefaultTimeout) const;
  // Makes room for new names, by forgetting the finished streams that GetStatus no longer lists. A
  // put to one of those that a new writer repeats is delivered again. Old handles get kTooLarge.
  [[nodiscard]] Status ForgetStreams(Timeout timeout = kDefaultTimeout) const;
  // Caps a stream or, with a trailing star, all that have that prefix together. It replaces their
  // last quota, and one with no cap removes that. Steps that are past it stay.
  [[nodiscard]] Status SetQuota(std::string_view streams, const Quota& quota,
                                Timeout timeout = kDefaultTimeout) const;

  // Answers even without a quorum, as long as one node does.
  [[nodiscard]] Result<ClusterStatus> GetStatus(Timeout timeout = kDefaultTimeout) const;
  // Starts moving a node's fragments and vote away. It is removed when nothing is left.
  [[nodiscard]] Status DrainNode(std::uint32_t node, Timeout timeout = kDefaultTimeout) const;
  // Declares that a dead node will never return. Fails with kConflict while an unreleased step may
  // be unreadable without it.
  [[nodiscard]] Status RemoveNode(std::uint32_t node, Timeout timeout = kDefaultTimeout) const;
  // The same without that refusal, so that what only the node held counts as lost.
  [[nodiscard]] Status DiscardNode(std::uint32_t node, Timeout timeout = kDefaultTimeout) const;
  // Has a cluster that waits for ClusterStatus::missing_nodes go on without them, at the cost of
  // its `loss_at_stake` when the call begins. Fails with kConflict if more comes to be at stake.
  // With a quorum, it only gives up the memory or folders for which some steps wait, if any.
  [[nodiscard]] Status AcceptLoss(Timeout timeout = kDefaultTimeout) const;
  // Declares that these silent nodes are gone for good, however many they are, and removes them.
  // If the ledger needed them, it goes on from the survivors' copy: complete steps stay, in doubt,
  // and every stream reports kDataLost until it is rewound. Fails with kInvalidArgument if one of
  // them answers, and with kConflict if the ledger would still wait for other silent nodes.
  [[nodiscard]] Status GoOnWithout(std::span<const std::uint32_t> nodes,
                                   Timeout timeout = kDefaultTimeout) const;

 private:
  friend class client::ArchiveCalls;

  explicit Client(std::shared_ptr<client::Driver> driver) : driver_(std::move(driver)) {}

  std::shared_ptr<client::Driver> driver_;
};

// A name for WriterOptions::run that no other run has. One process draws it, and tells the others.
// It has 20 characters, which are safe in a shell and in a file's name.
[[nodiscard]] SLUICE_API std::string DrawRunName();

// The library's version, such as "0.1.0".
SLUICE_API std::string_view Version();

}  // namespace sluice
