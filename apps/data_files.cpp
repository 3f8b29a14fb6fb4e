#include "data_files.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <random>

#include "command.h"
#include "launch/interrupt.h"
#include "wire/settings_file.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;
using File = std::unique_ptr<std::FILE, decltype(&std::fclose)>;
using wire::FileError;

Result<InputFile> Map(std::FILE* file, std::uint64_t bytes, const fs::path& path) {
  if (bytes == 0) return InputFile{};
  void* const data = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED, ::fileno(file), 0);
  if (data == MAP_FAILED) return Fail(FileError("map", path, errno));
  return InputFile{{data, [bytes](void* start) { ::munmap(start, bytes); }}, bytes};
}

Result<InputFile> Drain(std::FILE* source, const fs::path& path) {
  const File copy(::fdopen(::memfd_create("put", MFD_CLOEXEC), "w+"), &std::fclose);
  if (!copy) return Fail(FileError("buffer", path, errno));
  Bytes chunk(kMiB);
  std::uint64_t total = 0;
  while (std::feof(source) == 0) {
    const std::size_t count = std::fread(chunk.data(), 1, chunk.size(), source);
    if (std::ferror(source) != 0) return Fail(FileError("read", path, errno));
    if (std::fwrite(chunk.data(), 1, count, copy.get()) != count || std::fflush(copy.get()) != 0) {
      return Fail(FileError("buffer", path, errno));
    }
    total += count;
  }
  return Map(copy.get(), total, path);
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
  if (path == "/dev/stderr") return STDERR_FILENO;
  if (path.parent_path() != "/dev/fd" && path.parent_path() != "/proc/self/fd") return std::nullopt;
  const std::string name = path.filename();
  int descriptor = -1;
  const auto parsed = std::from_chars(name.data(), name.data() + name.size(), descriptor);
  return *parsed.ptr == '\0' ? descriptor : -1;
}

}  // namespace

Result<InputFile> InputFile::Open(const fs::path& path) {
  if (path == "-") return Drain(stdin, path);
  const File file(std::fopen(path.c_str(), "re"), &std::fclose);
  struct stat info {};
  if (!file || ::fstat(::fileno(file.get()), &info) != 0) {
    return Fail(FileError("open", path, errno));
  }
  if (!S_ISREG(info.st_mode) || info.st_size == 0) return Drain(file.get(), path);
  std::signal(SIGBUS, OnMissingPage);
  return Map(file.get(), info.st_size, path).map([&](const InputFile& mapped) {
    return InputFile{mapped.data, mapped.bytes, path, info};
  });
}

bool InputFile::Changed() const {
  struct stat now {};
  if (!opened_as) return false;
  // A file that has lost its name may have been written to first.
  if (::stat(path.c_str(), &now) != 0 || now.st_dev != opened_as->st_dev ||
      now.st_ino != opened_as->st_ino) {
    return true;
  }
  // Unlike the time of the last write, this one cannot be set back.
  return now.st_size != opened_as->st_size || now.st_ctim.tv_sec != opened_as->st_ctim.tv_sec ||
         now.st_ctim.tv_nsec != opened_as->st_ctim.tv_nsec;
}

OutputFile::~OutputFile() {
  if (!draft_.empty()) ::unlink(draft_.c_str());
}

Status OutputFile::Open(const fs::path& path) {
  path_ = path;
  struct stat info {};
  if (const std::optional<int> descriptor = DescriptorNamed(path)) {
    file_.reset(::fdopen(::dup(*descriptor), "w"));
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
  const fs::path resolved = fs::weakly_canonical(fs::absolute(path_, unreadable), unreadable);
  if (!unreadable) path_ = resolved;
  const fs::path draft = path_.parent_path() / fmt::format(".sluice-{:x}", std::random_device()());
  file_.reset(std::fopen(draft.c_str(), "wxe"));
  if (!file_) return;
  draft_ = draft;
  // It fails only where the file system has no permissions to keep.
  if (replaced != nullptr) ::fchmod(::fileno(file_.get()), replaced->st_mode & ACCESSPERMS);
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

Status OutputFile::Close() {
  if (std::fclose(file_.release()) != 0) return Fail(FileError("write", path_, errno));
  return {};
}

Status OutputFile::Publish() {
  if (!draft_.empty() && std::rename(draft_.c_str(), path_.c_str()) != 0) {
    return Fail(FileError("write", path_, errno));
  }
  draft_.clear();
  return {};
}

}  // namespace sluice::cli
