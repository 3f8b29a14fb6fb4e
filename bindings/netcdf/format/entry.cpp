// Decides whether a call that creates or opens a file is for Sluice.
#include "entry.h"

#include <netcdf.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>

#include "format/format.h"
#include "format/pnetcdf.h"
#include "layer/unwinding.h"
#include "layer/withheld.h"
#include "settings/views.h"

namespace sluice::netcdf {
namespace {

std::atomic<pid_t> diverting_process = 0;

// A forked child inherits this handler, but none of the files.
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

// A real file would have had the same answer, and libraries such as PIO then try another format.
bool IsAboutFormat(int status) {
  return std::ranges::count(std::array{NC_EINVAL, NC_ENOTNC, NC_ENOTNC3, NC_ENOTNC4, NC_ENOTBUILT,
                                       NC_ENOPAR, pnetcdf::kInvalidCreateMode},
                            status) > 0;
}

// Only this opening's clean close removes it. No archive would get a record of a launch that is
// over.
Status LeaveMark(const Opening& opening) {
  if (opening.place.access() == Place::Access::kRead) return {};
  opening.place.TellOfOpening(
      Remark::Weight::kFailure,
      "was open when its program ended, so what came after its last sync may be missing");
  Status own;
  if ((!opening.team || opening.team->rank() == 0) && opening.place.process().folder().HasEnded()) {
    own = Fail(Code::kConflict,
               "its launch has ended. Let the command of `sluice run` wait for the programs that "
               "it starts");
  }
  return opening.team ? opening.team->Agree(own) : own;
}

// PnetCDF would open the file, but give an error to only some ranks.
bool ModesDiffer(const Opening& opening) {
  const auto mode = static_cast<std::uint32_t>(opening.mode);
  std::array<std::uint64_t, 2> most{mode, ~mode};
  opening.team->Max(most);
  return most[0] + most[1] != UINT32_MAX;
}

int Divert(const sluice_netcdf_call& call, Place place) {
  Opening opening{call, call.mode, std::move(place)};
  if (call.route == kSluiceNetcdfAlone) {
    opening.mode &= ~(NC_DISKLESS | NC_PERSIST);
  } else {
    Result<std::unique_ptr<Team>> team = Team::Of(call.library, call.ranks);
    if (!team) return Failed(opening.place, team.error());
    opening.team = std::move(*team);
    if (call.route == kSluiceNetcdfPnetcdf && ModesDiffer(opening))
      return Failed(opening.place, {Code::kInvalidArgument, "its ranks must all give one mode"});
  }
  if (const int status = ObstacleTo(opening); status != NC_NOERR) return status;
  const Status ready =
      opening.place.Prepare(opening.team.get()).and_then([&] { return LeaveMark(opening); });
  if (!ready) return Failed(opening.place, ready.error());
  const Place begun = opening.place;
  const int status =
      (call.route == kSluiceNetcdfPnetcdf ? DivertPnetcdf : DivertNetcdf)(std::move(opening));
  if (status == NC_NOERR) return status;
  if (!IsAboutFormat(status)) begun.TellOfFailure("opening", "could not be opened");
  begun.TellOfOpening(Remark::Weight::kNone);
  return status;
}

// None unless it opens a stream or an archive by its name.
std::optional<int> EnterView(const sluice_netcdf_call& call, Process& process, bool is_in_failure) {
  if (const auto named = SourcesNamed(call.path); named && !named->stream.empty()) {
    if (!is_in_failure) process.GoOn();
    if (const Status whole = DeliverWithheldOf(process, named->stream); !whole)
      return Failed(call.path, whole.error());
  }
  const auto connect = [&] {
    return process.Connected().map([](const Client* client) { return *client; });
  };
  std::optional<Result<OpenedView>> view =
      OpenView(call.path, connect, process.settings().patience);
  if (!view) return std::nullopt;
  if (!*view) return Failed(call.path, view->error());
  if (call.route != kSluiceNetcdfAlone || (call.mode & NC_WRITE) != 0) {
    return Failed(call.path,
                  {Code::kInvalidArgument, "it can only be read, and by each process for itself"});
  }
  const Receipt receipt = (*view)->receipt;
  const int status =
      DivertNetcdf({call, call.mode, Place::OfView(process, call.path, std::move(**view))});
  if (status == NC_NOERR) receipt.NoteOpened();
  return status;
}

// The program may only read it, so the end of the launch looks whether it has changed.
void TellOfRealFile(const Process& process, const fs::path& path) {
  const Rule* const rule = path.empty() ? nullptr : process.settings().RuleFor(path);
  if (rule == nullptr) return;
  const std::string stamp = StampOf(path);
  if (stamp.empty()) return;
  process.Tell({stamp + path.native(), path, rule->pattern, Remark::Weight::kRealFile, stamp});
}

int RefuseCopy(const char* path) {
  if (!NoteCopyOfView(path)) return kSluiceNetcdfNotOurs;
  Say("this file has no values of its own, so its bytes cannot be copied. Copy it with nccopy");
  return NC_EIO;
}

int Enter(const sluice_netcdf_call& call) {
  if (call.route == kSluiceNetcdfCopy) return RefuseCopy(call.path);
  if (call.route == kSluiceNetcdfAlone && (call.mode & (NC_DISKLESS | NC_INMEMORY)) != 0 &&
      (call.mode & NC_PERSIST) == 0) {
    return kSluiceNetcdfNotOurs;
  }
  const bool may_be_failing = ThreadMayBeFailing();
  const std::scoped_lock lock(Turn());
  const Result<Process*> process = Process::This();
  if (!process) {
    if (call.creates || (call.mode & NC_WRITE) != 0) Process::SpoilLaunch();
    return Failed(call.path, process.error());
  }
  if (*process == nullptr) return kSluiceNetcdfNotOurs;
  const bool is_in_failure = (*process)->MayBeFailing(may_be_failing);

  const auto access = call.creates                  ? Place::Access::kCreate
                      : (call.mode & NC_WRITE) != 0 ? Place::Access::kChange
                                                    : Place::Access::kRead;
  if (const std::optional<int> status =
          call.creates ? std::nullopt : EnterView(call, **process, is_in_failure))
    return *status;
  const fs::path path = AbsolutePathOf(call.path);
  Result<std::optional<Place>> place = Place::Of(**process, path, access);
  if (!place) {
    if (access != Place::Access::kRead && !(*process)->settings().rules.empty())
      (*process)->TellOfFailure("start", path, "failed: " + place.error().message);
    return Failed(call.path, place.error());
  }
  if (!*place) {
    if (access == Place::Access::kChange) TellOfRealFile(**process, path);
    return kSluiceNetcdfNotOurs;
  }
  if (is_in_failure) (*place)->NoteOpenedInFailure();
  if (!is_in_failure) {
    (*process)->GoOn();
    // The command's end tries again, and fails if it cannot.
    std::ignore = DeliverAbandoned(**process);
  }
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
  if (call->creates || (call->mode & NC_WRITE) != 0) sluice::netcdf::Process::SpoilLaunch();
  return sluice::netcdf::Failed(call->path, {sluice::Code::kSystem, error.what()});
}

// It must do nothing unless a record is in doubt, since a signal may have interrupted any call.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" SLUICE_API void sluice_netcdf_leave() {
  using namespace sluice::netcdf;
  if (diverting_process != ::getpid()) return;
  const std::unique_lock lock(Turn(), std::try_to_lock);
  if (const auto process = lock ? Process::This() : nullptr; process && *process != nullptr)
    (*process)->GoOn();
}
