#include "job.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <sstream>

#include "base/checksum.h"
#include "base/codec.h"
#include "catalog.h"
#include "io/launchers.h"

namespace sluice::adios {
namespace {

using std::chrono::milliseconds;

std::string_view FromLauncher(const char* variable) {
  const char* const value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : "";
}

// All of a job's ranks have the same one, but a later job may too: it can be made of a pid.
std::uint64_t JobName() {
  const std::string_view name = FromLauncher("PMIX_NAMESPACE");
  return name.empty() ? 0 : DigestOf(std::as_bytes(std::span(name))).low;
}

// For a job whose MPI is not ADIOS2's.
std::optional<std::uint32_t> LaunchedRank() {
  // Under MPICH's mpiexec, all of a host's ranks inherit the one that Slurm gave its helper.
  const bool is_inherited =
      io::CameWithSlurmTask("PMIX_RANK") && !io::CameWithSlurmTask("PMI_RANK");
  for (const char* variable :
       is_inherited ? std::array{"PMI_RANK", "PMIX_RANK"} : std::array{"PMIX_RANK", "PMI_RANK"}) {
    std::istringstream text{std::string(FromLauncher(variable))};
    if (std::uint32_t rank = 0; text >> rank) return rank;
  }
  return std::nullopt;
}

milliseconds Now() {
  return std::chrono::floor<milliseconds>(std::chrono::system_clock::now().time_since_epoch());
}

std::optional<milliseconds> ProcessStart() {
  constexpr int kFieldsBetween = 19;  // The program's name, which may hold anything, and the time.
  std::string stat;
  std::getline(std::ifstream("/proc/self/stat"), stat, '\0');
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  for (int field = 0; field < kFieldsBetween; ++field) fields >> stat;
  std::int64_t ticks = 0;
  timespec up{};
  if (!(fields >> ticks) || clock_gettime(CLOCK_BOOTTIME, &up) != 0) return std::nullopt;
  const auto since_boot = std::chrono::seconds(up.tv_sec) + std::chrono::nanoseconds(up.tv_nsec);
  return Now() - std::chrono::floor<milliseconds>(since_boot) +
         milliseconds(ticks * std::milli::den / sysconf(_SC_CLK_TCK));
}

}  // namespace

Openers::Openers(const Ranks& ranks) {
  std::uint32_t own = 0;
  if (const std::optional<Ranks> world = Ranks::World()) {
    own = world->rank();
    job_size_ = world->size();
  } else if (const std::optional<std::uint32_t> launched = LaunchedRank()) {
    own = *launched;
    job_size_ = 0;
  }
  for (const Bytes& rank : ranks.AllGather(Encode(own))) {
    ranks_.push_back(Must(Decode<std::uint32_t>(rank)));
  }
}

RunMark Openers::MarkOf(std::uint64_t key, Step first) const {
  return {key, first, JobName(), job_size_, ranks_.front(), Now().count()};
}

// In the same job, the rank that began the run would remember it. The clocks of two hosts may
// differ, so they only confirm what all the rest says.
Kinship Openers::KinshipTo(const RunMark& mark, Step first) const {
  if (mark.first != first || mark.job_size != job_size_ || mark.job_name != JobName() ||
      std::ranges::count(ranks_, mark.opener) > 0) {
    return Kinship::kOtherJob;
  }
  const std::optional<milliseconds> start = ProcessStart();
  const bool was_running = start && *start < milliseconds(mark.began_at);
  return mark.job_name != 0 && was_running ? Kinship::kSameJob : Kinship::kUnknown;
}

}  // namespace sluice::adios
