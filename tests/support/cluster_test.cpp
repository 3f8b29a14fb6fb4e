#include "support/cluster_test.h"

#include <algorithm>
#include <iostream>

#include "wire/status_json.h"

namespace sluice::test {

bool Eventually(const std::function<bool()>& holds) {
  const auto attempt = [&] { return holds() ? Status() : Fail(Code::kNotYet, "not yet"); };
  return launch::Retry(kPatience, attempt).has_value();
}

void DeleteUnderRunningNodes(const std::filesystem::path& folder) {
  ASSERT_TRUE(Eventually([&] {
    std::error_code refilled;
    std::filesystem::remove_all(folder, refilled);
    return !refilled;
  }));
}

void ClusterTest::Start(launch::LocalOptions options) {
  options.temporary = true;
  cluster_ = Must(launch::LocalCluster::Create(SluiceProgram(), scratch_ / "cluster", options));
}

void ClusterTest::Resume(const std::filesystem::path& folder) {
  cluster_ = Must(launch::LocalCluster::Open(SluiceProgram(), folder));
  Must(cluster_->Up(kPatience));
}

void ClusterTest::TearDown() {
  observer_.reset();
  if (!cluster_) return;
  const std::uint32_t nodes = cluster_->options().nodes;
  // A clean exit is when LeakSanitizer looks.
  EXPECT_TRUE(Ok(cluster_->StopAll()));
  for (std::uint32_t node = 0; node < nodes; ++node) {
    EXPECT_EQ(cluster_->CrashOutput(node), "") << "from node " << node;
  }
  for (std::uint32_t node = 0; HasFailure() && node < nodes; ++node) {
    std::cerr << cluster_->Log(node);
  }
  EXPECT_TRUE(Ok(cluster_->Down()));
}

Client ClusterTest::Connect() {
  return Must(
      Client::Connect({.cluster_file = cluster().cluster_file(), .connect_timeout = kPatience}));
}

ClusterStatus ClusterTest::GetStatus() {
  if (!observer_) observer_ = Connect();
  return Must(observer_->GetStatus(kPatience));
}

ClusterStatus ClusterTest::AwaitStatus(std::string_view what,
                                       const std::function<bool(const ClusterStatus&)>& holds) {
  ClusterStatus status;
  if (Eventually([&] { return holds(status = GetStatus()); })) return status;
  throw std::runtime_error(
      fmt::format("waited in vain for {}; the status is {}", what, wire::StatusJson(status)));
}

void ClusterTest::AwaitProtected() { AwaitStatus("protection", &ClusterStatus::is_protected); }

NodeId ClusterTest::Leader() {
  const auto leads = [](const NodeStatus& node) { return node.up && node.leader; };
  const ClusterStatus status = AwaitStatus("a leader", [&](const ClusterStatus& now) {
    return now.has_quorum && std::ranges::any_of(now.nodes, leads);
  });
  return std::ranges::find_if(status.nodes, leads)->id;
}

Outcome ClusterTest::Sluice(std::vector<std::string> arguments, std::string_view input) {
  arguments.insert(arguments.begin() + 1, {"--cluster", cluster().cluster_file()});
  return RunSluice(std::move(arguments), input);
}

}  // namespace sluice::test
