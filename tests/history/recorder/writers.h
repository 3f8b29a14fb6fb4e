#pragma once

#include <string_view>
#include <vector>

#include "rank.h"

namespace sluice::history {

// Every participant of a stream, for a process that plays them all. Each call is recorded, and
// repeated until it has an answer.
class Writers {
 public:
  explicit Writers(Process& process) : process_(&process) {}

  [[nodiscard]] bool attached() const { return !writers_.empty(); }
  // Replaces the writers, unless it fails.
  Status Attach(const Client& client);
  Status Close();
  // Puts fresh noise in the rank's tiles, and seals.
  Status Put(Rank rank, Step step, const StepPlan& plan, std::string_view op = "put");
  Status PutAll(Step step, const StepPlan& plan);

 private:
  [[nodiscard]] const StreamPlan& stream() const { return process_->options().stream; }

  Process* process_;
  std::vector<Writer> writers_;
};

}  // namespace sluice::history
