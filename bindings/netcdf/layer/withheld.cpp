#include "layer/withheld.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <functional>

#include "client/archive_calls.h"
#include "layer/process.h"
#include "settings/rules.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

// A forked child inherits the handler, but has no such file until it makes its own.
std::atomic<pid_t> signing_process = 0;
std::atomic<int> life_sign_file = -1;
std::atomic<const char*> termination_mark = nullptr;

// It is there if a process has been terminated since anybody last looked.
fs::path TerminationMarkPath(const Process& process) {
  return process.folder().path() / "terminated";
}

// An interpreter may have loaded MPI privately.
bool HasStartedMpi() {
  const auto has_started = [](void* library) {
    const auto ask = reinterpret_cast<int (*)(int*)>(::dlsym(library, "PMPI_Initialized"));
    int started = 0;
    return ask != nullptr && ask(&started) == 0 && started != 0;
  };
  std::vector<const char*> names;
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t /*size*/, void* found) {
        if (std::string_view(library->dlpi_name).find("/libmpi") != std::string_view::npos)
          static_cast<std::vector<const char*>*>(found)->push_back(library->dlpi_name);
        return 0;
      },
      &names);
  return has_started(RTLD_DEFAULT) || std::ranges::any_of(names, [&](const char* name) {
           const std::unique_ptr<void, int (*)(void*)> library(
               ::dlopen(name, RTLD_LAZY | RTLD_NOLOAD), ::dlclose);
           return library && has_started(library.get());
         });
}

void NoteTermination(int number) {
  if (signing_process == ::getpid()) {
    std::ignore = ::write(life_sign_file, "T", 1);
    ::mkdir(termination_mark, 0700);
  }
  std::ignore = std::signal(number, SIG_DFL);
  std::ignore = std::raise(number);
}

fs::path LifeSignPath(const Process& process, const std::string& name) {
  return process.folder().path() / ("life-" + FileNameFor(name));
}

bool WasTerminated(const fs::path& sign) { return !ReadBytes(sign).value_or(Bytes()).empty(); }

// In this order, since it writes before it dies.
bool LivesOrWasTerminated(const fs::path& sign) {
  const io::Descriptor file(::open(sign.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) return true;
  return WasTerminated(sign);
}

// Its closer may have been ended half way through this. Gives false if the step was given up.
Result<bool> SealFor(Process& process, const Client& client, const Withheld& part) {
  const Settings& settings = process.settings();
  const auto look = [&] {
    return Sight::Of(client, settings.cluster, part.stream, settings.patience);
  };
  Result<Sight> sight = look();
  if (!sight) return Fail(sight.error());
  if (const wire::StepImage* const live = sight->FindLive(part.step)) {
    if (live->fingerprint != part.fingerprint) return false;
    if (live->complete) return true;
    const Status sealed = client::ArchiveCalls(client).SealWithheld(
        part.stream, part.rank, settings.run, part.step, part.fixed, settings.patience);
    if (sealed) return true;
    if (sight = look(); !sight) return Fail(sight.error());
    if (sight->FindLive(part.step) != nullptr) return Fail(sealed.error());
  }
  return sight->record.history.freed.Has(part.step) && !sight->WasDropped(part.step);
}

Status NoteSealed(const Withheld& part) {
  if (part.notes.empty()) return {};
  return Notes::Read(part.notes).and_then([&](Notes notes) {
    const Note* const note = notes.Find(part.step);
    if (note == nullptr || note->fingerprint != part.fingerprint) return Status();
    return notes.Append({Notes::Saved{part.step}}).and_then([&] { return notes.Sync(); });
  });
}

using IsWanted = std::function<bool(const Withheld&)>;

Status DeliverPart(Process& process, const fs::path& path, const IsWanted& is_wanted) {
  const Result<std::optional<WithheldFile>> file = WithheldFile::Take(path);
  if (!file || !*file) return file.map([](const auto&) {});
  const Result<std::vector<Withheld>> read = ReadItems<Withheld>(path);
  if (!read || read->empty()) return read.map([](const auto&) {});
  const Withheld& part = read->front();
  if (is_wanted && !is_wanted(part)) return {};
  if (part.closer == process.name() || !LivesOrWasTerminated(LifeSignPath(process, part.closer)))
    return {};
  const Result<bool> is_sealed = process.Connected().and_then(
      [&](const Client* client) { return SealFor(process, *client, part); });
  if (!is_sealed || !*is_sealed) return is_sealed.map([](bool) {});
  return NoteSealed(part)
      .and_then([&] { return process.folder().Tell(part.closer, part.delivered); })
      .and_then([&] { return (*file)->Remove(); });
}

Status DeliverBelow(Process& process, const fs::path& folder, const IsWanted& is_wanted = {}) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::recursive_directory_iterator each(folder, error); each != end(each);
       each.increment(error)) {
    if (each->path().extension() == ".part") paths.push_back(each->path());
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return Fail(wire::FileError("read", folder, error.value()));
  Status all;
  for (const fs::path& path : paths) {
    if (Status own = DeliverPart(process, path, is_wanted); all) all = std::move(own);
  }
  return all;
}

}  // namespace

// A lock of this kind does not pass to a forked child.
Result<LifeSign> LifeSign::Of(const Process& process) {
  const fs::path path = LifeSignPath(process, process.name());
  io::Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return Fail(wire::FileError("create", path, errno));
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  ::fcntl(file.get(), F_SETLK, &lock);  // Without locks, others are refused the file.
  if (HasStartedMpi()) return LifeSign(std::move(file));
  life_sign_file = file.get();
  // The handler may run until the process has gone.
  static const auto* const mark = new fs::path(TerminationMarkPath(process));
  termination_mark = mark->c_str();
  signing_process = ::getpid();
  struct sigaction action {};
  if (::sigaction(SIGTERM, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
    action.sa_handler = NoteTermination;
    ::sigaction(SIGTERM, &action, nullptr);
  }
  return LifeSign(std::move(file));
}

fs::path WithheldFile::FolderOf(const LaunchFolder& launch, const fs::path& notes) {
  return launch.WithheldFolder() / notes.filename();
}

std::string WithheldFile::NameOf(const std::string& closer, Rank rank) {
  return fmt::format("{}-{}.part", FileNameFor(closer), rank);
}

Result<std::optional<WithheldFile>> WithheldFile::Take(const fs::path& path) {
  io::Descriptor lock(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!lock && errno == ENOENT) return std::nullopt;
  if (!lock) return Fail(wire::FileError("open", path, errno));
  // Where that fails, two may seal the step, which does no harm.
  io::Uninterrupted([&] { return ::flock(lock.get(), LOCK_EX); });
  if (std::error_code error; !fs::exists(path, error) && !error) return std::nullopt;
  return WithheldFile(path, std::move(lock));
}

Status WithheldFile::Remove() const {
  std::error_code error;
  fs::remove(path_, error);
  return error ? Fail(wire::FileError("remove", path_, error.value())) : Status();
}

Status DeliverWithheld(Process& process, const fs::path& notes) {
  return DeliverBelow(process, WithheldFile::FolderOf(process.folder(), notes));
}

Status DeliverAllWithheld(Process& process) {
  return DeliverBelow(process, process.folder().WithheldFolder());
}

Status DeliverWithheldOf(Process& process, const std::string& name) {
  std::error_code error;
  const std::string of_path = StreamOfPath(fs::weakly_canonical(fs::absolute(name, error), error));
  return DeliverBelow(process, process.folder().WithheldFolder(), [&](const Withheld& part) {
    return part.stream == name || part.stream == of_path;
  });
}

Status DeliverAbandoned(Process& process) {
  if (std::error_code error; !fs::remove(TerminationMarkPath(process), error)) return {};
  return DeliverBelow(process, process.folder().WithheldFolder(), [&](const Withheld& part) {
    return WasTerminated(LifeSignPath(process, part.closer));
  });
}

}  // namespace sluice::netcdf
