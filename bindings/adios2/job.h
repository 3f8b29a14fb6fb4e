// Whether ranks that have never opened a stream are of the job that began its run, or of a restart.
#pragma once

#include <cstdint>
#include <vector>

#include "ranks.h"
#include "sluice/model.h"

namespace sluice::adios {

// What a run leaves in the ledger, if only some of its job's ranks began it.
struct RunMark {
  std::uint64_t key = 0;  // As in Run.
  Step first = 0;
  std::uint64_t job_name = 0;  // A hash, or 0 if the launcher gives none.
  std::uint32_t job_size = 0;
  std::uint32_t opener = 0;   // One of those ranks, by its number in the job.
  std::int64_t began_at = 0;  // In milliseconds of the wall clock.
};

enum class Kinship : std::uint8_t { kOtherJob, kSameJob, kUnknown };

// The ranks that open a stream, as a part of their job.
class Openers {
 public:
  // Collective.
  explicit Openers(const Ranks& ranks);

  [[nodiscard]] bool AreWholeJob() const { return ranks_.size() == job_size_; }
  [[nodiscard]] RunMark MarkOf(std::uint64_t key, Step first) const;
  // For ranks that would begin at `first`, and of which none remembers the stream.
  [[nodiscard]] Kinship KinshipTo(const RunMark& mark, Step first) const;

 private:
  std::uint32_t job_size_ = 1;  // 0 if it is not known.
  std::vector<std::uint32_t> ranks_;
};

}  // namespace sluice::adios
