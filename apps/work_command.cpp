// work: a worker that runs a command for each of its steps.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/text.h"
#include "client/archive_calls.h"
#include "connection.h"
#include "launch/interrupt.h"
#include "netcdf_tools.h"

namespace sluice::cli {
namespace {

constexpr int kCannotRun = 127;  // As in a shell.

std::vector<char*> PointersTo(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1, nullptr);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

std::vector<std::string> EnvironmentWith(const std::map<std::string, std::string>& added) {
  std::vector<std::string> all;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string variable = *each;
    if (!added.contains(variable.substr(0, variable.find('=')))) all.push_back(variable);
  }
  for (const auto& [name, value] : added) all.push_back(fmt::format("{}={}", name, value));
  return all;
}

std::set<pid_t> ChildrenOfWorker() {
  std::set<pid_t> children;
  std::error_code error;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", error)) {
    std::ifstream list(thread.path() / "children");
    for (pid_t child = 0; list >> child;) children.insert(child);
  }
  return children;
}

// Makes this process the parent of whatever a command leaves behind, even in another process group.
// Gives what earlier commands have left running.
std::set<pid_t> AdoptOrphans() {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  while (::waitpid(-1, nullptr, WNOHANG) > 0) {
  }
  return ChildrenOfWorker();
}

// Each one's death hands over its own children.
void KillOrphans(std::set<pid_t> spared) {
  for (bool has_killed = true; std::exchange(has_killed, false);) {
    for (const pid_t orphan : ChildrenOfWorker()) {
      if (!spared.insert(orphan).second || ::kill(orphan, SIGKILL) != 0) continue;
      ::waitpid(orphan, nullptr, 0);
      has_killed = true;
    }
  }
}

// Gives its wait status, or none if it was killed at the limit, with its process group.
Result<std::optional<int>> Await(pid_t child, std::optional<Timeout> limit) {
  const auto began = std::chrono::steady_clock::now();
  bool told = false;
  bool killed = false;
  for (int ending = 0;;) {
    const bool polls = limit && !killed;
    const pid_t ended = ::waitpid(child, &ending, polls ? WNOHANG : 0);
    if (ended == child) return killed ? std::nullopt : std::optional(ending);
    if (ended < 0 && errno != EINTR) return Fail(Code::kSystem, "cannot wait for the command");
    // With a limit it leads a group, but perhaps not yet.
    if (launch::Interrupted() && !std::exchange(told, true) &&
        (!limit || ::kill(-child, SIGTERM) != 0)) {
      ::kill(child, SIGTERM);
    }
    if (!polls) continue;
    const auto spent = std::chrono::floor<Timeout>(std::chrono::steady_clock::now() - began);
    killed = spent >= *limit;
    if (killed) {
      ::kill(child, SIGKILL);
      ::kill(-child, SIGKILL);
    }
    std::this_thread::sleep_for(std::clamp<Timeout>(spent / 16, 1ms, 50ms));
  }
}

// The command ends with this process, whose step then goes to another worker. kNotYet says that it
// passed the limit.
Status RunToItsEnd(std::vector<std::string> command, std::vector<std::string> environment,
                   std::optional<Timeout> limit) {
  const std::vector<char*> arguments = PointersTo(command);
  const std::vector<char*> variables = PointersTo(environment);
  const std::set<pid_t> earlier = limit ? AdoptOrphans() : std::set<pid_t>();
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return Fail(Code::kSystem, "cannot start a process for {}", Quoted(command[0]));
  if (child == 0) {
    if (limit) ::setsid();  // A mere process group would be stopped if it used the terminal.
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::signal(SIGXFSZ, SIG_DFL);
    if (::getppid() == parent) ::execvpe(arguments[0], arguments.data(), variables.data());
    ::_exit(kCannotRun);
  }
  const Result<std::optional<int>> awaited = Await(child, limit);
  if (!awaited) return Fail(awaited.error());
  if (!*awaited) KillOrphans(earlier);
  // It may have exited with 0 because it was told to stop.
  if (launch::Interrupted()) return Fail(Code::kCancelled, "{} was stopped", Quoted(command[0]));
  if (!*awaited) return Fail(Code::kNotYet, "{} passed the time limit", Quoted(command[0]));
  const int ending = **awaited;
  if (WIFSIGNALED(ending)) {
    return Fail(Code::kSystem, "{} died of signal {}", Quoted(command[0]), WTERMSIG(ending));
  }
  const int code = WEXITSTATUS(ending);
  if (code == 0) return {};
  return Fail(Code::kSystem, "{} {}exited with {}", Quoted(command[0]),
              code == kCannotRun ? "could not be run, or " : "", code);
}

class Work {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    app.add_option("GROUP", group_, "The workers' group")->required()->transform(NotEmpty());
    TakeWordsAsTheyAre(
        app.add_option(
            "COMMAND", command_,
            "After --, what to run for each step. It finds the step in $SLUICE_STEP, and "
            "exits with 0 to have it released"))
        ->required();
    AddDuration(app, "--time-limit", options_.time_limit,
                "Kill a command that runs for so long. Its step is set aside, unless "
                "--max-deliveries allows another");
    app.add_option("--max-deliveries", options_.max_deliveries,
                   "Go on after a command fails, and set a step aside after so many tries")
        ->transform(Number(1, UINT32_MAX));
    app.add_flag("--netcdf", gives_files_,
                 "The command reads its step through netCDF. In its words, {file} stands for that "
                 "file and {step} for the step's number");
    connection_.Define(app);
  }

  Status Run() {
    const Result<Client> client = connection_.Connect();
    if (!client) return Fail(client.error());
    if (gives_files_) {
      auto session = LayerSession::ToRead(connection_.cluster_file(), connection_.Patience());
      if (!session) return Fail(session.error());
      layer_ = std::move(*session);
    }
    const Result<Reader> worker = client->OpenWorker(stream_, group_, options_, connection_.Rest());
    if (!worker) return Fail(worker.error());
    client::ArchiveCalls::WorkForScript(*worker);
    for (;;) {
      const Result<OpenStep> step = worker->Next(connection_.Patience());
      const Status done =
          step.and_then([&](const OpenStep& open) { return WorkOn(*client, open); });
      if (done || done.error().code == Code::kNotYet) continue;
      if (done.error().code == Code::kEndOfStream) {
        return worker->Skipped(connection_.Patience()).map(SaySkipped);
      }
      return ExitIfNews(*worker, connection_.Patience(), done);
    }
  }

 private:
  Status WorkOn(const Client& client, const OpenStep& step) {
    SaySkipped(step.skipped());
    std::vector<std::string> command = command_;
    std::map<std::string, std::string> variables{
        {"SLUICE_CLUSTER", connection_.cluster_file()},
        {"SLUICE_STREAM", stream_},
        {"SLUICE_STEP", std::to_string(step.step())},
        {"SLUICE_STEP_ATTEMPT", std::to_string(step.attempt())},
        {"SLUICE_DELIVERY", std::to_string(step.delivery())}};
    const Status ran =
        (layer_ ? layer_->HandOver(client, stream_, step.step(), command, variables) : Status())
            .and_then([&] {
              return RunToItsEnd(command, EnvironmentWith(variables), options_.time_limit);
            })
            .and_then([&] { return layer_ ? layer_->CheckWereRead(command[0]) : Status(); });
    if (!ran) {
      std::ignore = step.Unpin(connection_.Rest());
      if (!launch::Interrupted() &&
          client::ArchiveCalls(client).RewoundSince(step, connection_.Patience()).value_or(false)) {
        // That may be why it failed, and the next call tells of it.
        Say("sluice: " + ran.error().message);
        return {};
      }
      const std::optional<std::uint32_t> most = options_.max_deliveries;
      if (!launch::Interrupted() && (most || ran.error().code == Code::kNotYet)) {
        Say(fmt::format("sluice: {}, so step {} of {} is {}", ran.error().message, step.step(),
                        Quoted(stream_),
                        step.delivery() < most.value_or(1) ? "to be tried again" : "set aside"));
        return {};
      }
      return Fail(ran.error().code, "{}, so step {} of {} is left for another worker",
                  ran.error().message, step.step(), Quoted(stream_));
    }
    Status released = step.Release(connection_.Patience());
    if (released || IsRetryable(released.error().code)) return released;
    // The next step, or word of the rewind, is still to come.
    Say("sluice: " + released.error().message);
    return {};
  }

  Connection connection_;
  std::string stream_;
  std::string group_;
  std::vector<std::string> command_;
  bool gives_files_ = false;
  std::unique_ptr<LayerSession> layer_;
  WorkerOptions options_;
};

}  // namespace

void AddWorkCommand(const CommandGroup& group) {
  group.Add<Work>("work", "Be one of a group's workers, and run a command for each step it takes");
}

}  // namespace sluice::cli
