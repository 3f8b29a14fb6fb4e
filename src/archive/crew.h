// Threads that each have a connection to the cluster, and a buffer for one batch.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "archive/part.h"
#include "base/basics.h"
#include "sluice/client.h"

namespace sluice::archive {

struct Options {
  ClientOptions client;
  std::size_t threads = 8;
  Timeout patience = kDefaultTimeout;            // For each call to the cluster.
  std::function<void(const std::string&)> tell;  // Gets a line for each step that is done.
  Part part{};
};

struct Connected {
  Client client;
  // Tells the cluster from any other, also from one that was founded before with the same files.
  std::string cluster;
};
[[nodiscard]] Result<Connected> Connect(const Options& options);
[[nodiscard]] Result<ClusterStatus> GetQuorateStatus(const Client& client, Timeout patience);

class Crew {
 public:
  using Task = std::function<Status(std::size_t number, const Client& client, ByteSpan buffer)>;

  explicit Crew(const Options& options) : options_(options), hands_(options.threads) {}

  // Runs tasks 0 to `count` - 1. After a failure or an interrupt it starts no more.
  [[nodiscard]] Status Run(std::size_t count, const Task& task);
  // The same for tasks that need no cluster.
  [[nodiscard]] Status RunOffline(
      std::size_t count, const std::function<Status(std::size_t number, ByteSpan buffer)>& task);

 private:
  struct Hand {
    std::optional<Client> client;
    std::unique_ptr<std::byte[]> buffer;  // NOLINT(*-avoid-c-arrays): untouched, it costs nothing.
  };

  [[nodiscard]] Status Deal(std::size_t count,
                            const std::function<Status(std::size_t, Hand&)>& task);

  const Options& options_;
  std::vector<Hand> hands_;
};

// One error for all that an export or import could not do, with the code of the first.
class Shortfall {
 public:
  void Note(const std::string& stream, Step step, const Error& error);
  // For more than a step. `what` says what is amiss.
  void Note(const std::string& what, const Error& error);
  [[nodiscard]] Status Verdict(std::string_view done) const;

 private:
  std::vector<Error> streams_;
  std::vector<Error> steps_;
};

}  // namespace sluice::archive
