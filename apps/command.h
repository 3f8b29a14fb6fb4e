// What all of the program's commands share: registration, option types and exit codes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include <CLI/CLI.hpp>

#include "base/basics.h"
#include "sluice/client.h"

namespace sluice::cli {

enum ExitCode : int {
  kDone = 0,
  kFailed = 1,
  kWrongUsage = 2,
  kIncompleteBuffer = 3,
  kNoMoreSteps = 4,
  kRewound = 5,
  kDataLost = 6,
  kRetryLater = 75,
};

// To standard error. If that is full or closed, the exit code must still tell.
void Say(const std::string& line);
// Prints a failure, and returns the exit code for `status`.
[[nodiscard]] ExitCode Report(const Status& status);
// Ends the command as wrong usage if `status` is a failure.
void RequireUsage(const Status& status);

// A heading in the help, under which commands are listed.
class CommandGroup {
 public:
  CommandGroup(CLI::App& program, std::string heading, int& exit_code)
      : program_(program), heading_(std::move(heading)), exit_code_(exit_code) {}

  // A Command has `void Define(CLI::App&)`, which binds options to its members, and `Status Run()`.
  template <class Command>
  void Add(const std::string& name, const std::string& summary) const {
    const auto command = std::make_shared<Command>();
    CLI::App& app = *program_.add_subcommand(name, summary)->group(heading_);
    command->Define(app);
    app.callback([command, &exit_code = exit_code_] { exit_code = Report(command->Run()); });
  }

 private:
  CLI::App& program_;
  std::string heading_;
  int& exit_code_;
};

void AddClusterCommands(const CommandGroup& group);
void AddNodeCommands(const CommandGroup& group);
void AddRecoverCommand(const CommandGroup& group);
void AddRunCommand(const CommandGroup& group);
void AddDataCommands(const CommandGroup& group);
void AddStatsCommand(const CommandGroup& group);
void AddSubscriptionCommands(const CommandGroup& group);
void AddWorkCommand(const CommandGroup& group);
void AddStreamCommands(const CommandGroup& group);
void AddArchiveCommands(const CommandGroup& group);
void AddStatusCommands(const CommandGroup& group);
void AddBenchCommand(const CommandGroup& group);
void AddCheckCommand(const CommandGroup& group);

// Each is an option's transform: it checks what was typed and leaves a plain decimal number.
// Number reads 010 as ten, where CLI11 alone would read eight.
[[nodiscard]] CLI::Validator Number(std::uint64_t least, std::uint64_t most);
[[nodiscard]] CLI::Validator Size(std::uint64_t least = 0, std::uint64_t most = INT64_MAX);
[[nodiscard]] CLI::Validator Rate();
[[nodiscard]] CLI::Validator NotEmpty();

// The help shows `value` as the default.
CLI::Option* AddDuration(CLI::App& app, const std::string& flag, Timeout& value,
                         const std::string& help);
CLI::Option* AddDuration(CLI::App& app, const std::string& flag, std::optional<Timeout>& value,
                         const std::string& help);

}  // namespace sluice::cli
