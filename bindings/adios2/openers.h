// Whether ranks that have never opened a stream go on with its run, or restart it. Only their
// communicator, their parameters and their run's name can say. See journal/adios2-turns.md.
#pragma once

#include <cstdint>
#include <vector>

#include "ranks.h"
#include "settings.h"

namespace sluice::adios {

// What a run leaves in the ledger, unless all of its job's ranks began it.
struct RunMark {
  std::uint64_t key = 0;  // As in Run.
  Step first = 0;
  std::uint64_t name = 0;      // A hash, or 0 if it was given none.
  std::uint32_t job_size = 0;  // 0 without MPI.
  std::uint32_t opener = 0;    // One of those ranks, by its number in the job.
};

enum class Kinship : std::uint8_t { kOtherRun, kSameRun, kUnknown };

// The ranks that open a stream, as a part of their job.
class Openers {
 public:
  // Collective.
  Openers(const Ranks& ranks, const Settings& settings);

  // Never without MPI, since other processes may then take turns with this one.
  [[nodiscard]] bool AreWholeJob() const { return job_size_ > 0 && ranks_.size() == job_size_; }
  [[nodiscard]] RunMark MarkOf(std::uint64_t key, Step first) const;
  // For ranks that would begin at `first`, and of which none remembers the stream.
  [[nodiscard]] Kinship KinshipTo(const RunMark& mark, Step first) const;

 private:
  std::uint64_t name_ = 0;
  std::uint32_t job_size_ = 0;
  std::vector<std::uint32_t> ranks_;  // By their numbers in the job. Empty without MPI.
};

}  // namespace sluice::adios
