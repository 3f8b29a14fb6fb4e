// Keeps a process that has been replaced from changing its folder, however long it was paused.
//
// Locks need not span hosts, and a pause may begin just after any check. So a process opens a file,
// then asks whether it is still in charge, and only then writes. Its successor never writes to a
// file that it found, but to a copy that takes that one's place. A late write thus reaches only a
// file that no longer counts.
//
// Deleting goes by name. So a process first moves the file to a folder of its own, its bin. Its
// successor begins by taking that folder away, after which no such move can succeed.
#pragma once

#include <filesystem>
#include <functional>

#include "base/basics.h"

namespace sluice::archive {

// While it lives, it guards all of the process's files. There is one at most.
class Fence {
 public:
  // The parts of an export may save one file at once, with the same contents.
  enum class Files : std::uint8_t { kOwn, kShared };

  // Any thread may call `is_in_charge`.
  explicit Fence(std::function<Status()> is_in_charge, std::filesystem::path bin = {},
                 Files files = Files::kOwn)
      : is_in_charge_(std::move(is_in_charge)), bin_(std::move(bin)), files_(files) {
    Present() = this;
  }
  Fence(const Fence&) = delete;
  Fence& operator=(const Fence&) = delete;
  ~Fence() { Present() = nullptr; }

  [[nodiscard]] static bool IsUp() { return Present() != nullptr; }
  [[nodiscard]] static Status Check() { return IsUp() ? Present()->is_in_charge_() : Status(); }
  [[nodiscard]] static bool OwnsFiles() { return IsUp() && Present()->files_ == Files::kOwn; }
  // Empty if the process has none.
  [[nodiscard]] static std::filesystem::path Bin() { return IsUp() ? Present()->bin_ : ""; }

 private:
  static const Fence*& Present() {
    static const Fence* present = nullptr;
    return present;
  }

  const std::function<Status()> is_in_charge_;
  const std::filesystem::path bin_;
  const Files files_;
};

}  // namespace sluice::archive
