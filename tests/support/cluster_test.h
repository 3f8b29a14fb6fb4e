// The fixture for tests against real node processes.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <optional>

#include "launch/local_cluster.h"
#include "sluice/client.h"
#include "support/program.h"
#include "support/results.h"
#include "support/scratch_folder.h"

namespace sluice::test {

// Long enough for a starved machine under a sanitizer. Only a failing test waits this long.
inline constexpr Timeout kPatience = std::chrono::seconds(90);

// Polls until `holds` is true, or for kPatience.
[[nodiscard]] bool Eventually(const std::function<bool()>& holds);

// A running node may add or delete a file in a folder that is being emptied.
void DeleteUnderRunningNodes(const std::filesystem::path& folder);

// A test calls Start first. Afterwards it fails if any node crashed or a sanitizer spoke, and
// a failed test prints the nodes' logs. Whatever cannot go on throws, which ends the test.
class ClusterTest : public testing::Test {
 protected:
  void Start(launch::LocalOptions options = {});
  // Instead of Start, for a cluster that was stopped.
  void Resume(const std::filesystem::path& folder);
  void TearDown() override;

  [[nodiscard]] launch::LocalCluster& cluster() { return cluster_.value(); }
  [[nodiscard]] const ScratchFolder& scratch() const { return scratch_; }

  [[nodiscard]] Client Connect();  // a new client each time
  [[nodiscard]] ClusterStatus GetStatus();
  // The first status for which `holds` is true. `what` goes into the failure's message.
  ClusterStatus AwaitStatus(std::string_view what,
                            const std::function<bool(const ClusterStatus&)>& holds);
  void AwaitProtected();
  [[nodiscard]] NodeId Leader();

  // Runs the sluice program against this cluster.
  Outcome Sluice(std::vector<std::string> arguments, std::string_view input = "");

 private:
  ScratchFolder scratch_;
  std::optional<launch::LocalCluster> cluster_;
  std::optional<Client> observer_;
};

}  // namespace sluice::test
