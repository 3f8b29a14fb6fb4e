// Producers and consumers. Each checks the answers that it gets against the history.
#pragma once

#include "sim/caller.h"

namespace sluice::sim {

// A rank whose process can be killed and started again, as a job's can.
class RankProcess {
 public:
  RankProcess(const Stage& stage, const StreamPlan& stream, Rank rank, std::string address)
      : stage_(stage), stream_(stream), rank_(rank), address_(std::move(address)) {}
  virtual ~RankProcess() { Kill(); }

  // These two do nothing if it is so already.
  void Start();
  void Kill();

  [[nodiscard]] bool connected() const { return caller_ && caller_->connected(); }
  [[nodiscard]] bool finished() const { return finished_; }
  [[nodiscard]] const std::string& address() const { return address_; }
  [[nodiscard]] std::string host() const { return stage_.plan.crowded ? "crowd" : address_; }
  [[nodiscard]] const StreamPlan& stream() const { return stream_; }
  // It has done with all earlier steps, and a new process starts here.
  [[nodiscard]] Step resume_at() const { return resume_at_; }
  // The same, given rewinds that it has not heard of.
  [[nodiscard]] Step Progress() const {
    return std::min(resume_at_, stage_.history.RewoundTo(stream_.name, epoch_));
  }
  [[nodiscard]] Process& process() { return *process_; }
  [[nodiscard]] std::string Doing() const { return caller_ ? caller_->Doing() : address_; }

 protected:
  virtual Script Run() = 0;

  [[nodiscard]] const Stage& stage() const { return stage_; }
  [[nodiscard]] Rank rank() const { return rank_; }
  Caller& caller() { return *caller_; }
  client::Session& session() { return caller_->session(); }
  Rng& rng() { return stage_.world.rng(); }
  StepHistory& HistoryOf(Step step) { return stage_.history.Of(stream_, step, epoch_); }
  [[nodiscard]] StepName NameOf(Step step) const {
    return stage_.history.NameOf(stream_.name, step, epoch_);
  }
  // Goes back to where the stream was rewound to, if that is behind. Returns whether it was
  // rewound.
  bool Enter(core::Epoch epoch);
  [[nodiscard]] core::Epoch epoch() const { return epoch_; }
  void ResumeAt(Step step) { resume_at_ = step; }
  [[nodiscard]] bool Outdated() const { return epoch_ < stage_.history.EpochOf(stream_.name); }
  // Fails the run on an error, unless it is due news of a rewind or a salvage.
  bool Expect(const Status& status);

 private:
  const Stage& stage_;
  const StreamPlan& stream_;
  Rank rank_;
  std::string address_;
  core::Epoch epoch_ = 0;
  Step resume_at_ = 0;
  bool finished_ = false;
  Process* process_ = nullptr;
  std::optional<Caller> caller_;
  std::optional<Script> script_;
};

class Producer final : public RankProcess {
 public:
  Producer(const Stage& stage, const StreamPlan& stream, Rank rank)
      : RankProcess(stage, stream, rank, fmt::format("{}-p{}", stream.name, rank)) {}

 private:
  using WriterPtr = client::Session::WriterPtr;

  Script Run() override;
  core::RunName DrawRunName();
  io::Coroutine<Result<WriterPtr>> Attach(client::WriterTerms terms);
  io::Coroutine<bool> AbortWhatItCouldNotRepeat();
  Script TryFenced(WriterPtr fenced, Step step);
  // One try at each of the step's puts, with no wait for one before the next.
  Script TryAllPuts(WriterPtr writer, Step step);
  io::Coroutine<Status> Put(WriterPtr writer, Step step, std::uint32_t put);
  // `call` counts the calls of a piecewise put. Any other put has just call 0.
  io::Coroutine<Status> MakeCall(WriterPtr writer, Step step, std::uint32_t put, std::size_t call);
  io::Coroutine<Status> TryCall(WriterPtr writer, Step step, std::uint32_t put, std::size_t number,
                                bool blocking);
  // These two are one try at all of a put's calls, and say whether that saved them.
  io::Coroutine<bool> TryStarted(WriterPtr writer, Step step, std::uint32_t put);
  io::Coroutine<bool> TryDraft(WriterPtr writer, Step step, std::uint32_t put);
  [[nodiscard]] std::size_t CallsIn(std::uint32_t put) const;
  std::shared_ptr<const client::Schema> DrawSchema();
  void NoteAttempted(Step step, std::uint32_t put);
  void NoteAcknowledged(Step step, std::uint32_t put);

  int launches_ = 0;
};

class Consumer final : public RankProcess {
 public:
  Consumer(const Stage& stage, const StreamPlan& stream, std::size_t group, Rank rank);
  [[nodiscard]] static std::string AddressOf(const StreamPlan& stream, std::size_t group,
                                             Rank rank);

 private:
  using ReaderPtr = client::Session::ReaderPtr;
  using StepPtr = client::Session::StepPtr;

  Script Run() override;
  // Its group's part in each step that an open may now wait for.
  std::vector<StepHistory::Group*> Awaited();
  Script OnOpened(ReaderPtr reader, StepPtr open, Instant asked_at);
  Script OnRefused(ReaderPtr reader, Error error);
  Script Read(StepPtr open);
  // With no `open`, the step is released unread.
  Script Release(ReaderPtr reader, Step step, StepPtr open);
  // To those that a salvage after that epoch has kept in doubt.
  void GoBackToStepsInDoubt(core::Epoch since);
  [[nodiscard]] bool PredatesDoubt(Step step);
  void OnLost(const Error& error);
  // Whether this consumer, or an earlier process of it, may have done with the step, or was told
  // that it is lost.
  bool MayHaveReleased(Step step);
  [[nodiscard]] bool MayBeRetired() const;

  std::size_t group_;
  bool uses_next_;
  Step told_lost_from_ = kMaxStep;
  core::Epoch told_in_ = 0;      // The stream's, when it was last told of a loss.
  core::Epoch released_in_ = 0;  // When it last released a step that it had opened.
  bool ended_ = false;           // It has been told that the stream has, or that it is retired.
};

}  // namespace sluice::sim
