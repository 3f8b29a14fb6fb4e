#include "client/run_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <random>

#include "io/launchers.h"
#include "sluice/client.h"

namespace sluice::client {
namespace {

std::string_view Variable(const char* name) {
  const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : "";
}

// MPI_Init sets a launcher's variables in a process that no launcher has started.
bool WasStartedWith(const std::string& name) {
  std::ifstream environment("/proc/self/environ");
  for (std::string setting; std::getline(environment, setting, '\0');) {
    if (setting.starts_with(name + "=")) return true;
  }
  return false;
}

std::optional<std::uint32_t> CountIn(const char* name) {
  const std::string_view text = Variable(name);
  std::uint32_t count = 0;
  std::from_chars(text.data(), text.data() + text.size(), count);
  return count > 0 ? std::optional(count) : std::nullopt;
}

// A launch whose size is not known may have any step's ranks.
core::RunName Launch(std::string name, std::optional<std::uint32_t> size) {
  name.resize(std::min(name.size(), kMaxNameBytes));
  return {std::move(name), size.value_or(kMaxRanks)};
}

// mpiexec starts its helpers as a step, which its ranks inherit, but not on every host. So the
// ledger lets a name without a step match every step of its job.
core::RunName SlurmLaunch(std::string_view job, std::optional<std::uint32_t> mpi_size) {
  const std::string_view step = Variable("SLURM_STEP_ID");
  const std::optional<std::uint32_t> tasks = CountIn("SLURM_STEP_NUM_TASKS");
  std::string name = fmt::format("slurm-{}", job);
  if (!step.empty()) name += fmt::format(".{}", step);
  for (const std::optional<std::uint32_t> size : {mpi_size, tasks, CountIn("SLURM_NTASKS")}) {
    if (size) return Launch(std::move(name), size);
  }
  // Each job of an array may be one rank.
  const bool of_array = !Variable("SLURM_ARRAY_JOB_ID").empty();
  return Launch(std::move(name), of_array ? std::optional(1U) : std::nullopt);
}

// All the processes of a launch must find the same name. Different launches need not.
core::RunName InnermostLaunch() {
  const std::string_view pmix = Variable("PMIX_NAMESPACE");
  const std::optional<std::uint32_t> mpi_size = CountIn("PMI_SIZE");
  if (const auto size = CountIn("OMPI_COMM_WORLD_SIZE")) {
    return pmix.empty() ? core::RunName{} : Launch(fmt::format("mpi-{}", pmix), size);
  }
  if (const std::string_view job = Variable("FLUX_JOB_ID"); !job.empty()) {
    return Launch(fmt::format("flux-{}", job), CountIn("FLUX_JOB_SIZE"));
  }
  if (const std::string_view job = Variable("SLURM_JOB_ID"); !job.empty()) {
    return SlurmLaunch(job, io::CameWithSlurmTask("PMI_SIZE") ? std::nullopt : mpi_size);
  }
  if (const std::string_view application = Variable("PALS_APID"); !application.empty()) {
    return Launch(fmt::format("pals-{}", application), mpi_size);
  }
  if (!pmix.empty() && WasStartedWith("PMIX_NAMESPACE"))
    return Launch(fmt::format("mpi-{}", pmix), mpi_size);
  const std::string_view job = Variable("PBS_JOBID");
  return job.empty() ? core::RunName{} : Launch(fmt::format("pbs-{}", job), mpi_size);
}

std::string GivenRunName(const std::string& given) {
  return given.empty() ? std::string(Variable("SLUICE_RUN")) : given;
}

}  // namespace

std::string RunNameOfScript(const std::string& given) {
  if (std::string name = GivenRunName(given); !name.empty()) return name;
  const std::string_view slurm = Variable("SLURM_JOB_ID");
  const std::string_view job = slurm.empty() ? Variable("PBS_JOBID") : slurm;
  for (const char* const index : {"SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID"}) {
    if (const std::string_view task = Variable(index); !task.empty())
      return fmt::format("{}{}", core::kScriptOfTask, task).substr(0, kMaxNameBytes);
  }
  if (job.empty() || !Variable("SLURM_ARRAY_JOB_ID").empty() || std::ranges::count(job, '[') > 0)
    return {};
  return fmt::format("{}{}", core::kScriptOfJob, job).substr(0, kMaxNameBytes);
}

core::RunName RunNameOfProcess(const std::string& given) {
  std::string name = GivenRunName(given);
  if (!name.empty()) return {std::move(name)};
  core::RunName launch = InnermostLaunch();
  launch.by_mpiexec = !launch.name.empty() && CountIn("PMI_SIZE") == launch.launched;
  if (launch.by_mpiexec && core::IsOfBatchJob(launch.name)) {
    const std::string address = io::AddressOfMpiexec();
    if (address.empty()) return launch;
    launch.name += fmt::format("{}{:08x}", core::kByMpiexec,
                               DigestOf(std::as_bytes(std::span(address))).low >> 32);
    launch.name.resize(std::min(launch.name.size(), kMaxNameBytes));
  }
  return launch;
}

}  // namespace sluice::client

std::string sluice::DrawRunName() {
  std::random_device random;
  return fmt::format("run-{:08x}{:08x}", random(), random());
}
