// Picks an ADIOS2 reader's next step, and decides which news of its stream the program must hear.
#pragma once

#include <string>

#include "base/basics.h"
#include "patience.h"
#include "settings.h"
#include "sluice/client.h"

namespace sluice::adios {

// Each later run of a writer begins with a rewind, and may begin after its reader. So a rewind is
// an error only if it discarded a step that the group had reached, and is not the start of the run
// that this program reads.
class StepFinder {
 public:
  // `is_part_of_job`: other ranks of its MPI job may be the writers.
  StepFinder(std::string stream, Settings settings, bool is_part_of_job);

  // Each does nothing unless the settings ask for it.
  void Subscribe();
  void Unsubscribe() const;  // For rank 0.
  // For rank 0, at the end of the stream.
  [[nodiscard]] Result<std::vector<StepRange>> SkippedAtEnd() const;
  // Likewise, and only once: the encoded Catalog of a run that had attributes and no step.
  [[nodiscard]] Result<std::optional<Bytes>> TakeLeftAttributes();

  // For rank 0. The group's next run is not given a kRewound or kDataLost again.
  [[nodiscard]] Result<OpenStep> Next(Timeout timeout);
  // For the other ranks, while rank 0 has the step open. They only observe, so that they can never
  // take news from rank 0.
  [[nodiscard]] Result<OpenStep> Open(Step step, std::uint64_t fingerprint) const;
  [[nodiscard]] const Patience& patience() const { return patience_; }
  [[nodiscard]] Patience PatienceToRead(Step step) const {
    return {patience_.client, patience_.for_cluster, {{stream_, step}}};
  }

 private:
  [[nodiscard]] Patience Connect() const;
  [[nodiscard]] Reader OpenReader() const;
  // Whether an error may only say how an earlier run of the writer ended.
  [[nodiscard]] bool IsOfEndedRun(Code code) const;
  // For a reader that has had no step, and has waited in vain for a writer to reopen the stream.
  [[nodiscard]] Error JudgeEnd(const Error& end);
  [[nodiscard]] Result<OpenStep> NextPastRewinds(Timeout timeout);
  [[nodiscard]] Result<OpenStep> Ask(Timeout timeout) const;

  std::string stream_;
  Settings settings_;
  bool is_part_of_job_;
  Patience patience_;
  Reader reader_;
  Observer observer_;
  // Until then, a stream that has ended may be one of an earlier run.
  std::optional<Instant> writer_due_;
  bool has_read_ = false;
  bool has_taken_attributes_ = false;
  bool has_waited_ = false;  // For a step of an open stream, whose end is then no earlier run's.
  bool answered_ = false;    // The cluster has answered `reader_`.
  std::optional<Step> reached_;  // If known: the group has seen only steps before this one.
};

}  // namespace sluice::adios
