#include "data_files.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <random>
#include <thread>

#include "command.h"
#include "io/descriptor.h"
#include "launch/interrupt.h"
#include "wire/settings_file.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;
using File = std::unique_ptr<std::FILE, decltype(&std::fclose)>;
using wire::FileError;

Status Map(int file, InputFile& input) {
  if (input.bytes == 0) return {};
  void* const data = ::mmap(nullptr, input.bytes, PROT_READ, MAP_SHARED, file, 0);
  if (data == MAP_FAILED) return Fail(FileError("map", input.path, errno));
  input.data = {data, [bytes = input.bytes](void* start) { ::munmap(start, bytes); }};
  return {};
}

// A file's times move in ticks, so a write in the tick of its last change would not show.
void AwaitNextTick(const timespec& changed) {
  const Instant longest = std::chrono::steady_clock::now() + 1s;  // A server's clock may be ahead.
  const bool whole_seconds = changed.tv_nsec == 0;
  for (timespec now{}; std::chrono::steady_clock::now() < longest;) {
    ::clock_gettime(CLOCK_REALTIME_COARSE, &now);
    if (whole_seconds) now.tv_nsec = 0;
    if (std::tie(now.tv_sec, now.tv_nsec) > std::tie(changed.tv_sec, changed.tv_nsec)) return;
    std::this_thread::sleep_for(1ms);
  }
}

void OnMissingPage(int /*signal*/) {
  constexpr std::string_view kMessage =
      "sluice: a file shrank, or could not be read, during the put\n";
  std::ignore = ::write(STDERR_FILENO, kMessage.data(), kMessage.size());
  ::_exit(kFailed);
}

// Opening such a name anew would lose the descriptor's position, and so overwrite a log.
std::optional<int> DescriptorNamed(const fs::path& path) {
  if (path == "-" || path == "/dev/stdout") return STDOUT_FILENO;
  if (path == "/dev/stdin") return STDIN_FILENO;
  if (path == "/dev/stderr") return STDERR_FILENO;
  if (path.parent_path() != "/dev/fd" && path.parent_path() != "/proc/self/fd") return std::nullopt;
  const std::string name = path.filename();
  int descriptor = -1;
  const auto parsed = std::from_chars(name.data(), name.data() + name.size(), descriptor);
  return *parsed.ptr == '\0' ? descriptor : -1;
}

// One that the caller left closed may be this process's own by now. Those close on exec.
Status CheckInherited(int descriptor, const fs::path& path) {
  if (::fcntl(descriptor, F_GETFD) == 0) return {};
  return Fail(Code::kInvalidArgument, "{} names a descriptor that this command was not given",
              Quoted(path.native()));
}

int Examine(const fs::path& path, struct stat& info) {
  return path == "-" ? ::fstat(STDIN_FILENO, &info) : ::stat(path.c_str(), &info);
}

}  // namespace

Result<InputFile> InputFile::Open(const fs::path& path) {
  InputFile input{path};
  struct stat info {};
  if (const auto descriptor = path == "-" ? STDIN_FILENO : DescriptorNamed(path)) {
    if (Status given = CheckInherited(*descriptor, path); !given) return Fail(given.error());
  }
  if (Examine(path, info) != 0) return Fail(FileError("open", path, errno));
  if (!S_ISREG(info.st_mode)) return input;
  // Standard input has a position, and the files of /proc have bytes but no size.
  input.in_place = path != "-" && info.st_size > 0;
  const io::Descriptor file(input.in_place ? ::open(path.c_str(), O_RDONLY | O_CLOEXEC) : -1);
  if (input.in_place && (!file || ::fstat(file.get(), &info) != 0)) {
    return Fail(FileError("open", path, errno));
  }
  AwaitNextTick(info.st_ctim);
  input.opened_as = info;
  if (!input.in_place) return input;
  std::signal(SIGBUS, OnMissingPage);
  input.bytes = info.st_size;
  return Map(file.get(), input).map([&] { return input; });
}

Status InputFile::Drain(const std::function<Status(std::uint64_t, Duration)>& may_go_on) {
  if (in_place) return {};
  Instant since = std::chrono::steady_clock::now();
  const File named(path == "-" ? nullptr : std::fopen(path.c_str(), "re"), &std::fclose);
  std::FILE* const source = path == "-" ? stdin : named.get();
  if (source == nullptr) return Fail(FileError("open", path, errno));
  const File copy(::fdopen(::memfd_create("put", MFD_CLOEXEC), "w+"), &std::fclose);
  if (!copy) return Fail(FileError("buffer", path, errno));
  for (Bytes chunk(kMiB); std::feof(source) == 0;) {
    const std::size_t count = std::fread(chunk.data(), 1, chunk.size(), source);
    // The signal may also have ended the pipe's writer, which then looks like the end of the input.
    if (launch::Interrupted()) return Fail(Code::kCancelled, "interrupted");
    if (std::ferror(source) != 0) return Fail(FileError("read", path, errno));
    if (std::fwrite(chunk.data(), 1, count, copy.get()) != count || std::fflush(copy.get()) != 0) {
      return Fail(FileError("buffer", path, errno));
    }
    bytes += count;
    Status allowed = may_go_on(bytes, std::chrono::steady_clock::now() - since);
    if (!allowed) return allowed;
    since = std::chrono::steady_clock::now();
  }
  return Map(::fileno(copy.get()), *this);
}

bool InputFile::IsInheritedPipe() const { return !opened_as && DescriptorNamed(path); }

Duration InputFile::AwaitBytes() const {
  const Instant since = std::chrono::steady_clock::now();
  pollfd input{path == "-" ? STDIN_FILENO : DescriptorNamed(path).value(), POLLIN};
  while (!launch::Interrupted() && ::poll(&input, 1, 100) == 0) {
  }
  return std::chrono::steady_clock::now() - since;
}

bool InputFile::GiveBack() const {
  if (!opened_as) return bytes == 0;
  return path != "-" ||
         (::fseeko(stdin, -static_cast<off_t>(bytes), SEEK_CUR) == 0 && std::fflush(stdin) == 0);
}

bool InputFile::Changed() const {
  // Unlike the time of the last write, that of the last change cannot be set back.
  const auto identity = [](const struct stat& info) {
    return std::tie(info.st_dev, info.st_ino, info.st_size, info.st_ctim.tv_sec,
                    info.st_ctim.tv_nsec);
  };
  struct stat now {};
  // A file that has lost its name may have been written to first.
  return opened_as && (Examine(path, now) != 0 || identity(now) != identity(*opened_as));
}

OutputFile::~OutputFile() {
  if (!draft_.empty()) ::unlink(draft_.c_str());
}

Status OutputFile::Open(const fs::path& path) {
  path_ = path;
  struct stat info {};
  if (const std::optional<int> descriptor = DescriptorNamed(path)) {
    if (Status given = CheckInherited(*descriptor, path); !given) return given;
    file_.reset(::fdopen(::fcntl(*descriptor, F_DUPFD_CLOEXEC, 0), "w"));
  } else if (::stat(path.c_str(), &info) != 0) {
    if (errno == ENOENT) OpenDraft(nullptr);
  } else if (!S_ISREG(info.st_mode)) {
    file_.reset(std::fopen(path.c_str(), "we"));
  } else if (::access(path.c_str(), W_OK) == 0) {
    OpenDraft(&info);
  }
  if (!file_) return Fail(FileError("create", path, errno));
  return {};
}

void OutputFile::OpenDraft(const struct stat* replaced) {
  std::error_code unreadable;  // Opening then says why.
  // A link is followed also if its target has yet to be made.
  for (int links = 0; links < MAXSYMLINKS && fs::is_symlink(path_, unreadable); ++links) {
    path_ = path_.parent_path() / fs::read_symlink(path_, unreadable);
  }
  const fs::path resolved = fs::weakly_canonical(fs::absolute(path_, unreadable), unreadable);
  if (!unreadable) path_ = resolved;
  const fs::path draft = path_.parent_path() / fmt::format(".sluice-{:x}", std::random_device()());
  // Whoever opened it before it had the old file's permissions could go on reading it.
  const int descriptor = ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                replaced != nullptr ? S_IRUSR | S_IWUSR : DEFFILEMODE);
  if (descriptor < 0) return;
  draft_ = draft;
  file_.reset(::fdopen(descriptor, "w"));
  if (!file_ || replaced == nullptr) return;
  // Only root can keep the owner. The rights of a group that cannot be kept pass to no other.
  const bool same_group = ::fchown(descriptor, replaced->st_uid, replaced->st_gid) == 0 ||
                          ::fchown(descriptor, static_cast<uid_t>(-1), replaced->st_gid) == 0;
  const bool same_rights = wire::CopyAccessList(path_, descriptor) && same_group;
  // It fails only where the file system has no permissions to keep.
  ::fchmod(descriptor, replaced->st_mode & (same_rights ? ACCESSPERMS : S_IRWXU | S_IRWXO));
}

std::optional<fs::path> OutputFile::Destination() const {
  return draft_.empty() ? std::nullopt : std::optional(path_);
}

Status OutputFile::Write(ByteView bytes) {
  // Not fwrite, which would go back to waiting for a full pipe after a signal.
  while (!bytes.empty()) {
    if (launch::Interrupted()) return Fail(Code::kCancelled, "interrupted");
    const ssize_t written = ::write(::fileno(file_.get()), bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) return Fail(FileError("write", path_, errno));
    bytes = bytes.subspan(std::max<ssize_t>(written, 0));
  }
  return {};
}

// The step may be released next, and this is then its only copy.
Status OutputFile::Close() {
  if (!draft_.empty() && ::fsync(::fileno(file_.get())) != 0)
    return Fail(FileError("write", path_, errno));
  if (std::fclose(file_.release()) != 0) return Fail(FileError("write", path_, errno));
  return {};
}

Status OutputFile::Publish() {
  if (draft_.empty()) return {};
  if (std::rename(draft_.c_str(), path_.c_str()) != 0) {
    return Fail(FileError("write", path_, errno));
  }
  draft_.clear();
  // A folder may be writable and not readable, and some file systems sync none.
  const io::Descriptor folder(::open(path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (folder && ::fsync(folder.get()) != 0 && errno != EINVAL)
    return Fail(FileError("write", path_, errno));
  return {};
}

}  // namespace sluice::cli
