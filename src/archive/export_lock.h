// Lets one process at a time write an export's index and publish its steps.
//
// Locks need not span hosts. So whoever gets the lock also writes a random mark into its file, and
// stops once another's has replaced that.
#pragma once

#include "archive/folder_lock.h"

namespace sluice::archive {

class ExportLock {
 public:
  [[nodiscard]] static Result<ExportLock> Take(const std::filesystem::path& folder,
                                               Timeout timeout);

  // kUnavailable if another process has taken it since.
  [[nodiscard]] Status Check() const;

 private:
  ExportLock(std::filesystem::path file, FolderLock lock, Bytes mark)
      : file_(std::move(file)), lock_(std::move(lock)), mark_(std::move(mark)) {}

  std::filesystem::path file_;
  FolderLock lock_;
  Bytes mark_;
};

}  // namespace sluice::archive
