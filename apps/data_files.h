// The files that `put` reads and `get` writes. "-" is standard input or output.
#pragma once

#include <sys/stat.h>

#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/basics.h"

namespace sluice::cli {

// A file's bytes, mapped. Reading past the end of a file that has shrunk ends the process, with a
// message.
struct InputFile {
  // Maps a regular file. Anything else, such as a pipe, has no bytes until it is drained.
  [[nodiscard]] static Result<InputFile> Open(const std::filesystem::path& path);
  // Copies what Open did not map into memory. At each MiB and at the end, `may_go_on` is told the
  // size so far, and how long that part took to come.
  [[nodiscard]] Status Drain(const std::function<Status(std::uint64_t, Duration)>& may_go_on);
  [[nodiscard]] bool IsInheritedPipe() const;
  // Waits until such a pipe has bytes or has ended, and takes none. Gives how long that took.
  [[nodiscard]] Duration AwaitBytes() const;
  // Leaves what Drain took for the command's next try. False if that is gone.
  [[nodiscard]] bool GiveBack() const;

  // Whether it is a regular file that somebody may have written to since Open.
  [[nodiscard]] bool Changed() const;

  std::filesystem::path path;
  std::shared_ptr<const void> data{};
  std::uint64_t bytes = 0;
  bool in_place = false;                   // `data` is the file itself, and not a copy.
  std::optional<struct stat> opened_as{};  // If it is a regular file.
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
