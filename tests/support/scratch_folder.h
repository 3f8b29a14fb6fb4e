// A new temporary folder, removed with all that is in it.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace sluice::test {

class ScratchFolder {
 public:
  ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::string operator/(const std::filesystem::path& name) const {
    return path_ / name;
  }

  // Creates the file and its folders, and returns its path.
  std::string Write(const std::filesystem::path& name, std::string_view contents) const;
  [[nodiscard]] std::string Read(const std::filesystem::path& name) const;

 private:
  std::filesystem::path path_;
};

}  // namespace sluice::test
