// The processes of `sluice run`.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/basics.h"

namespace sluice::cli {

// A shell adds that to a signal's number.
inline constexpr int kKilledBy = 128;

// Replaces this process. If it cannot, it says why, and gives a shell's exit code for that.
[[nodiscard]] int Become(std::vector<std::string> command);

// It gets SIGTERM if this process dies.
class Child {
 public:
  // `prepare` runs in the child.
  Child(std::vector<std::string> command, const std::function<void()>& prepare);

  // As a shell gives it. None while it runs.
  [[nodiscard]] std::optional<int> ExitCode();
  void Signal(int number) const;

 private:
  pid_t pid_;
  std::optional<int> exit_code_;
};

// From now on, the signals that end or warn a job wait for AwaitSignal. Children get them as usual.
void HoldSignals();

struct Signalled {
  int number = 0;
  bool is_from_terminal = false;  // So the command has had it too.

  // Otherwise it only warns.
  [[nodiscard]] bool Ends() const;
};
// Waits for a moment. It also returns, with none, when a child ends.
[[nodiscard]] std::optional<Signalled> AwaitSignal();
// Whether that would give one. Every long call must be cancelled by this.
[[nodiscard]] bool HasHeldSignal();

}  // namespace sluice::cli
