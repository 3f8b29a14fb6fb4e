// Runs the sluice program of this build.
#pragma once

#include <sys/types.h>

#include <optional>
#include <ostream>
#include <string>
#include <vector>

#include "support/scratch_folder.h"

namespace sluice::test {

[[nodiscard]] std::string SluiceProgram();

// The loopback address of a pretend host. Tests that run at the same time have other addresses, so
// none takes a port that this one has chosen and not yet bound.
[[nodiscard]] std::string HostOf(int index);

struct Outcome {
  int exit_code = 0;  // 128 + the signal, if one ended it.
  std::string out;
  std::string err;

  friend std::ostream& operator<<(std::ostream& stream, const Outcome& outcome) {
    return stream << "exit " << outcome.exit_code << "\n" << outcome.out << outcome.err;
  }
};

// A command in the background. Destroying it kills it.
class Process {
 public:
  // The first word is a path.
  explicit Process(std::vector<std::string> command, std::string_view input = "");
  ~Process();

  [[nodiscard]] pid_t pid() const { return pid_; }
  void Signal(int signal) const;
  // May be called again. A process that hangs is killed, and fails the test with where it waited.
  Outcome Wait();

 private:
  void EndIfHung() const;

  ScratchFolder streams_;
  pid_t pid_ = 0;
  std::optional<int> exit_code_;
};

// The sluice program, followed by `arguments`.
[[nodiscard]] std::vector<std::string> SluiceCommand(std::vector<std::string> arguments);
Outcome RunSluice(std::vector<std::string> arguments, std::string_view input = "");

}  // namespace sluice::test
