// Keeps an archive that has been replaced from changing its folder, however long it was paused.
//
// Locks need not span hosts, and a pause may begin just after any check. So a process opens a file,
// then asks whether it is still in charge, and only then writes. Its successor never writes to a
// file that it found, but to a copy that takes that one's place. A late write thus reaches only a
// file that no longer counts.
#pragma once

#include <functional>

#include "base/basics.h"

namespace sluice::archive {

// While it lives, it guards all of the process's files. There is one at most.
class Fence {
 public:
  // Any thread may call `is_in_charge`.
  explicit Fence(std::function<Status()> is_in_charge) { Question() = std::move(is_in_charge); }
  Fence(const Fence&) = delete;
  Fence& operator=(const Fence&) = delete;
  ~Fence() { Question() = nullptr; }

  [[nodiscard]] static bool IsUp() { return Question() != nullptr; }
  [[nodiscard]] static Status Check() { return IsUp() ? Question()() : Status(); }

 private:
  static std::function<Status()>& Question() {
    static std::function<Status()> question;
    return question;
  }
};

}  // namespace sluice::archive
