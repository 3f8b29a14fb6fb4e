#include "data_files.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>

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

}  // namespace

Result<InputFile> InputFile::Open(const fs::path& path) {
  if (path == "-") return Drain(stdin, path);
  const File file(std::fopen(path.c_str(), "re"), &std::fclose);
  struct stat info {};
  if (!file || ::fstat(::fileno(file.get()), &info) != 0) {
    return Fail(FileError("open", path, errno));
  }
  const bool sized = S_ISREG(info.st_mode) && info.st_size > 0;
  return sized ? Map(file.get(), info.st_size, path) : Drain(file.get(), path);
}

OutputFile::~OutputFile() {
  if (!draft_.empty()) ::unlink(draft_.c_str());
}

Status OutputFile::Open(const fs::path& path) {
  path_ = path;
  std::error_code unreadable;  // Opening then says why.
  if (path == "-" || path == "/dev/stdout") {
    file_.reset(::fdopen(::dup(STDOUT_FILENO), "w"));
  } else if (fs::exists(path, unreadable) && !fs::is_regular_file(path, unreadable)) {
    file_.reset(std::fopen(path.c_str(), "we"));
  } else {
    if (fs::is_symlink(path, unreadable)) path_ = fs::weakly_canonical(path, unreadable);
    const fs::path draft =
        path_.parent_path() / fmt::format(".sluice-{:x}", std::random_device()());
    file_.reset(std::fopen(draft.c_str(), "wxe"));
    if (file_) draft_ = draft;
  }
  if (!file_) return Fail(FileError("create", path, errno));
  return {};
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

Status OutputFile::Finish() {
  if (std::fclose(file_.release()) != 0 ||
      (!draft_.empty() && std::rename(draft_.c_str(), path_.c_str()) != 0)) {
    return Fail(FileError("write", path_, errno));
  }
  draft_.clear();
  return {};
}

}  // namespace sluice::cli
