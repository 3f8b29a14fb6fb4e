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
  [[nodiscard]] Process& process() { return *process_; }
  [[nodiscard]] std::string Doing() const { return caller_ ? caller_->Doing() : address_; }

 protected:
  virtual Script Run() = 0;

  [[nodiscard]] const Stage& stage() const { return stage_; }
  [[nodiscard]] const StreamPlan& stream() const { return stream_; }
  [[nodiscard]] Rank rank() const { return rank_; }
  Caller& caller() { return *caller_; }
  client::Session& session() { return caller_->session(); }
  Rng& rng() { return stage_.world.rng(); }
  StepHistory& HistoryOf(Step step) { return stage_.history.Of(stream_, step); }

 private:
  const Stage& stage_;
  const StreamPlan& stream_;
  Rank rank_;
  std::string address_;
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
  Script Run() override;
  Script Put(client::Session::WriterPtr writer, Step step, std::uint32_t put);

  Step checkpoint_ = 0;  // Where it resumes, which may be before steps that it has put.
};

class Consumer final : public RankProcess {
 public:
  Consumer(const Stage& stage, const StreamPlan& stream, std::size_t group, Rank rank);

 private:
  using ReaderPtr = client::Session::ReaderPtr;
  using StepPtr = client::Session::StepPtr;

  Script Run() override;
  Script OnRefused(ReaderPtr reader, Error error);
  Script Read(StepPtr open);
  // With no `open`, the step is released unread.
  Script Release(ReaderPtr reader, Step step, StepPtr open);
  // Whether this consumer, or an earlier process of it, may have done with the step.
  bool MayHaveReleased(Step step);

  std::size_t group_;
  bool uses_next_;
  Step next_ = 0;  // The first step that it has not seen released.
};

}  // namespace sluice::sim
