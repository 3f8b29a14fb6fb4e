// How a command reaches a running cluster, and the arguments that name things in one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "command.h"

namespace sluice::cli {

// The options --cluster and --wait.
class Connection {
 public:
  explicit Connection(Timeout wait = kDefaultTimeout) : wait_(wait) {}

  void Define(CLI::App& app);
  // With --attempt, for a command that writes to a stream.
  void DefineForProducer(CLI::App& app);
  // Adds what to do, if that attempt is over.
  [[nodiscard]] Status ExplainAttempt(Status status) const;
  [[nodiscard]] std::string cluster_file() const;

  // Starts the clock, and lets interrupts cancel calls, so that commands can tidy up.
  [[nodiscard]] ClientOptions Start();
  [[nodiscard]] Result<Client> Connect() { return Client::Connect(Start()); }
  // Without the patience that a job's ranks need when they all connect at once, unless that fails.
  [[nodiscard]] Result<Client> ConnectPastSilentNodes();
  // Leaves out a wait that was not for the cluster.
  void Excuse(Duration waited) { start_ += waited; }
  // What is left of --wait, plus time to move `bytes`. Always enough for a few round trips.
  [[nodiscard]] Timeout Remaining(std::uint64_t bytes = 0) const;
  // What is left, but enough for a call that is worth finishing.
  [[nodiscard]] Timeout Rest() const;
  // All of --wait, for each of many calls that make progress.
  [[nodiscard]] Timeout Patience() const;

 private:
  std::string cluster_file_;
  Timeout wait_;
  bool produces_ = false;
  std::optional<std::uint32_t> attempt_;
  Instant start_;
};

// `given`, else $SLUICE_CLUSTER.
[[nodiscard]] std::string FindClusterFile(const std::string& given);

// For the last words of a command. Otherwise CLI11 takes one in square brackets for a list.
CLI::Option* TakeWordsAsTheyAre(CLI::Option* option);
void AddStream(CLI::App& app, std::string& stream);
void AddStep(CLI::App& app, Step& step, const std::string& help = "The step's number");

// The names that plain bytes and their readers go by in the libraries.
inline constexpr const char* kPlainArray = "bytes";
inline constexpr const char* kPlainGroup = "consumers";

// STREAM, --consumer and --group.
struct Consumer {
  void Define(CLI::App& app);
  [[nodiscard]] Result<Reader> Open(Connection& connection) const;

  std::string stream;
  std::string group = kPlainGroup;
  Rank rank = 0;
  std::uint32_t ranks = 0;  // Of its job, if given.
};

// Names the steps that a group has skipped, on standard error.
void SaySkipped(const std::vector<StepRange>& skipped);
// Ends the command if `status` tells the reader of a rewind or a loss. Otherwise returns it.
[[nodiscard]] Status ExitIfNews(const Reader& reader, Timeout timeout, Status status);

}  // namespace sluice::cli
