// The files that `put` reads and `get` writes. "-" is standard input or output.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>

#include "base/basics.h"

namespace sluice::cli {

// A file's bytes, mapped. A pipe is first drained into memory.
struct InputFile {
  [[nodiscard]] static Result<InputFile> Open(const std::filesystem::path& path);

  std::shared_ptr<const void> data;
  std::uint64_t bytes = 0;
};

// A regular file takes its name only on Finish. A pipe or a device is written as it goes.
class OutputFile {
 public:
  OutputFile() = default;
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  [[nodiscard]] Status Open(const std::filesystem::path& path);
  // Unbuffered, since several may share a pipe and must reach it in order. An interrupt ends it.
  [[nodiscard]] Status Write(ByteView bytes);
  [[nodiscard]] Status Finish();

 private:
  std::filesystem::path path_;
  std::filesystem::path draft_;  // Empty if there is nothing to rename or remove.
  std::unique_ptr<std::FILE, decltype(&std::fclose)> file_{nullptr, &std::fclose};
};

}  // namespace sluice::cli
