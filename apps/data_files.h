// The files that `put` reads and `get` writes. "-" is standard input or output.
#pragma once

#include <sys/stat.h>

#include <cstdio>
#include <filesystem>
#include <memory>
#include <optional>

#include "base/basics.h"

namespace sluice::cli {

// A file's bytes, mapped. A pipe is first drained into memory. Reading past the end of a file that
// has shrunk ends the process, with a message.
struct InputFile {
  [[nodiscard]] static Result<InputFile> Open(const std::filesystem::path& path);

  // Whether somebody may have written to the file since Open, and so to `data`.
  [[nodiscard]] bool Changed() const;

  std::shared_ptr<const void> data;
  std::uint64_t bytes = 0;
  std::filesystem::path path{};
  std::optional<struct stat> opened_as{};  // Unless `data` is a copy.
};

// A regular file takes its name only on Publish. A pipe, a device or an inherited descriptor is
// written as it goes.
class OutputFile {
 public:
  OutputFile() = default;
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  [[nodiscard]] Status Open(const std::filesystem::path& path);
  // Unbuffered, since several may share a pipe and must reach it in order. An interrupt ends it.
  [[nodiscard]] Status Write(ByteView bytes);
  [[nodiscard]] Status Close();
  [[nodiscard]] Status Publish();

  // The file that Publish will replace, if any.
  [[nodiscard]] std::optional<std::filesystem::path> Destination() const;

 private:
  // Leaves `file_` empty and errno set if it fails.
  void OpenDraft(const struct stat* replaced);

  std::filesystem::path path_;
  std::filesystem::path draft_;  // Empty if there is nothing to rename or remove.
  std::unique_ptr<std::FILE, decltype(&std::fclose)> file_{nullptr, &std::fclose};
};

}  // namespace sluice::cli
