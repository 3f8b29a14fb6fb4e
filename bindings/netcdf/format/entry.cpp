// Decides whether a call that creates or opens a file is for Sluice.
#include "entry.h"

#include <netcdf.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "format/format.h"
#include "format/pnetcdf.h"
#include "layer/unwinding.h"
#include "settings/views.h"

namespace sluice::netcdf {
namespace {

std::atomic<pid_t> diverting_process = 0;

// A forked child may have been left a lock that nobody will release.
void AtExit(int exit_code, void* /*unused*/) {
  if (diverting_process.exchange(0) != ::getpid()) return;
  const std::scoped_lock lock(Turn());
  AbandonNetcdfFiles();
  AbandonPnetcdfFiles();
  if (const Result<Process*> process = Process::This(); process && *process != nullptr) {
    (*process)->End(exit_code == 0);
  }
}

// As netCDF's status, or 0.
int ObstacleTo(const Opening& opening) {
  if (opening.place.access() != Place::Access::kCreate) return NC_NOERR;
  const fs::path path = opening.place.stub().path;
  const auto for_any = [&](bool holds) {
    return opening.team ? opening.team->FirstThat(holds).has_value() : holds;
  };
  std::error_code error;
  if (for_any((opening.mode & NC_NOCLOBBER) != 0 && fs::exists(path, error))) return NC_EEXIST;
  return for_any(!fs::exists(path.parent_path(), error)) ? ENOENT : NC_NOERR;
}

int Divert(const sluice_netcdf_call& call, Place place) {
  Opening opening{call, call.mode, std::move(place)};
  if (call.route == kSluiceNetcdfAlone) {
    opening.mode &= ~(NC_DISKLESS | NC_PERSIST);
  } else {
    Result<std::unique_ptr<Team>> team = Team::Of(call.library, call.ranks);
    if (!team) return Failed(opening.place, team.error());
    opening.team = std::move(*team);
  }
  if (const int status = ObstacleTo(opening); status != NC_NOERR) return status;
  if (const Status ready = opening.place.Prepare(opening.team.get()); !ready) {
    return Failed(opening.place, ready.error());
  }
  return (call.route == kSluiceNetcdfPnetcdf ? DivertPnetcdf : DivertNetcdf)(std::move(opening));
}

// None unless it opens a stream or an archive by its name.
std::optional<int> EnterView(const sluice_netcdf_call& call, Process& process) {
  const auto connect = [&] {
    return process.Connected().map([](const Client* client) { return *client; });
  };
  std::optional<Result<dataset::Dataset>> dataset =
      OpenView(call.path, connect, process.settings().patience);
  if (!dataset) return std::nullopt;
  if (!*dataset) return Failed(call.path, dataset->error());
  if (call.route != kSluiceNetcdfAlone || (call.mode & NC_WRITE) != 0) {
    return Failed(call.path,
                  {Code::kInvalidArgument, "it can only be read, and by each process for itself"});
  }
  return DivertNetcdf({call, call.mode, Place::OfView(process, call.path, std::move(**dataset))});
}

int Enter(const sluice_netcdf_call& call) {
  if (call.route == kSluiceNetcdfAlone && (call.mode & (NC_DISKLESS | NC_INMEMORY)) != 0 &&
      (call.mode & NC_PERSIST) == 0) {
    return kSluiceNetcdfNotOurs;
  }
  const bool may_be_failing = ThreadMayBeFailing();
  const std::scoped_lock lock(Turn());
  const Result<Process*> process = Process::This();
  if (!process) return Failed(call.path, process.error());
  if (*process == nullptr) return kSluiceNetcdfNotOurs;
  const bool is_in_failure = (*process)->MayBeFailing(may_be_failing);
  if (!is_in_failure) (*process)->GoOn();

  const auto access = call.creates                  ? Place::Access::kCreate
                      : (call.mode & NC_WRITE) != 0 ? Place::Access::kChange
                                                    : Place::Access::kRead;
  if (const std::optional<int> status = call.creates ? std::nullopt : EnterView(call, **process))
    return *status;
  Result<std::optional<Place>> place = Place::Of(**process, AbsolutePathOf(call.path), access);
  if (!place) return Failed(call.path, place.error());
  if (!*place) return kSluiceNetcdfNotOurs;
  if (is_in_failure) (*place)->NoteOpenedInFailure();
  const int status = Divert(call, std::move(**place));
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
