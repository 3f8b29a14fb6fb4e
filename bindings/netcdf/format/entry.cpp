// Decides whether a call that creates or opens a file is for Sluice.
#include "entry.h"

#include <netcdf.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "format/format.h"

namespace sluice::netcdf {
namespace {

std::atomic<pid_t> diverting_process = 0;

// A forked child may have been left a lock that nobody will release.
void AtExit(int exit_code, void* /*unused*/) {
  if (diverting_process.exchange(0) != ::getpid()) return;
  const std::scoped_lock lock(Turn());
  AbandonOpenFiles();
  if (const Result<Process*> process = Process::This(); process && *process != nullptr) {
    (*process)->End(exit_code == 0);
  }
}

int Enter(const sluice_netcdf_call& call) {
  const bool creates = call.verb == kSluiceNetcdfCreate || call.verb == kSluiceNetcdfCreateTogether;
  const bool is_parallel = call.verb != kSluiceNetcdfCreate && call.verb != kSluiceNetcdfOpen;
  if (!is_parallel && (call.mode & (NC_DISKLESS | NC_INMEMORY)) != 0 &&
      (call.mode & NC_PERSIST) == 0) {
    return kSluiceNetcdfNotOurs;
  }
  const std::scoped_lock lock(Turn());
  const Result<Process*> process = Process::This();
  if (!process) return Failed(call.path, process.error());
  if (*process == nullptr) return kSluiceNetcdfNotOurs;

  const auto access = creates                       ? Place::Access::kCreate
                      : (call.mode & NC_WRITE) != 0 ? Place::Access::kChange
                                                    : Place::Access::kRead;
  Result<std::optional<Place>> place = Place::Of(**process, AbsolutePathOf(call.path), access);
  if (!place) return Failed(call.path, place.error());
  if (!*place) return kSluiceNetcdfNotOurs;
  if (is_parallel) {
    const std::string why =
        "Sluice cannot yet carry a file that several ranks share. Have the model write through one "
        "rank, or a file for each tile, or give a pattern that leaves this file out";
    (*place)->Tell("start", Remark::Weight::kFailure, "failed: " + why);
    return Failed(call.path, {Code::kInvalidArgument, why});
  }
  const int status =
      Divert(call.library, std::move(**place), call.mode & ~(NC_DISKLESS | NC_PERSIST), call.id);
  if (diverting_process.exchange(::getpid()) == 0) ::on_exit(AtExit, nullptr);
  return status;
}

}  // namespace
}  // namespace sluice::netcdf

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" SLUICE_API int sluice_netcdf_enter(const sluice_netcdf_call* call) try {
  return sluice::netcdf::Enter(*call);
} catch (const std::exception& error) {
  return sluice::netcdf::Failed(call->path, {sluice::Code::kSystem, error.what()});
}
