#include "archive/export_lock.h"

#include <unistd.h>

#include "archive/files.h"
#include "base/text.h"
#include "launch/data_folder.h"

namespace sluice::archive {

Result<ExportLock> ExportLock::Take(const std::filesystem::path& folder, Timeout timeout) {
  std::filesystem::path file = folder / ".lock";
  Result<FolderLock> lock = LockFolder(folder, file, timeout);
  if (!lock) return Fail(lock.error());
  const std::string text = fmt::format("{:016x}\n", launch::RandomId());
  const ByteView mark = as_bytes(std::span(text));
  const bool is_marked = WriteAt(lock->file.get(), mark, 0) &&
                         ::ftruncate(lock->file.get(), std::ssize(mark)) == 0 &&
                         ::fdatasync(lock->file.get()) == 0;
  // The disk may be full, and a prune is to free it. Any later mark will still show.
  Result<Bytes> own = is_marked ? Bytes(mark.begin(), mark.end()) : LoadAll(file);
  if (!own) return Fail(own.error());
  return ExportLock(std::move(file), std::move(*lock), std::move(*own));
}

Status ExportLock::Check() const {
  const Result<Bytes> mark = LoadAll(file_);
  if (!mark) return Fail(Code::kSystem, "{}", mark.error().message);
  if (*mark == mark_) return {};
  return Fail(Code::kUnavailable,
              "a sluice command on another host has taken over {}, whose file system does not lock "
              "across hosts. Run this again once that has ended. Hosts that share an export need "
              "--part",
              Quoted(file_.parent_path().native()));
}

}  // namespace sluice::archive
