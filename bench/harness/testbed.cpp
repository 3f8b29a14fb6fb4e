#include "harness/testbed.h"

#include <cerrno>
#include <cstdlib>

#include "launch/process.h"
#include "wire/settings_file.h"

namespace sluice::bench {

namespace fs = std::filesystem;

Result<std::unique_ptr<Testbed>> Testbed::Start(const fs::path& scratch, fs::path logs,
                                                launch::LocalOptions options) {
  const Status created = logs.empty() ? Status() : launch::CreateFolders(logs);
  if (!created) return Fail(created.error());
  std::string folder = scratch / "sluice-bench-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) {
    return Fail(wire::FileError("create a folder in", scratch, errno));
  }
  options.temporary = true;
  auto cluster = launch::LocalCluster::Create(launch::ThisProgram(), folder, options);
  if (cluster) return std::make_unique<Testbed>(*std::move(cluster), std::move(logs));
  std::error_code ignored;
  fs::remove_all(folder, ignored);
  return Fail(cluster.error());
}

Testbed::~Testbed() {
  const auto warn = [](const Error& error) { fmt::print(stderr, "warning: {}\n", error.message); };
  for (std::uint32_t node = 0; node < cluster_.options().nodes && !logs_.empty(); ++node) {
    wire::WriteText(logs_ / fmt::format("node{}.log", node),
                    cluster_.Log(node) + cluster_.CrashOutput(node))
        .or_else(warn);
  }
  cluster_.Down().or_else(warn);
  std::error_code ignored;
  fs::remove_all(cluster_.folder(), ignored);
}

Status Testbed::Kill(NodeId node, bool wipe) {
  const std::scoped_lock lock(mutex_);
  killed_.insert(node);
  peak_rss_bytes_ = std::max(peak_rss_bytes_, cluster_.PeakRssBytes(node));
  return wipe ? cluster_.Wipe(node) : cluster_.Kill(node);
}

Status Testbed::Pause(NodeId node) {
  const std::scoped_lock lock(mutex_);
  return cluster_.Pause(node);
}

Status Testbed::Revive(NodeId node) {
  const std::scoped_lock lock(mutex_);
  return killed_.erase(node) > 0 ? cluster_.Start(node) : cluster_.Resume(node);
}

Status Testbed::CheckNodes() {
  const std::scoped_lock lock(mutex_);
  for (std::uint32_t node = 0; node < cluster_.options().nodes; ++node) {
    if (killed_.contains(node) || cluster_.Pid(node)) continue;
    return Fail(Code::kSystem, "node {} has ended by itself: {}", node, cluster_.CrashOutput(node));
  }
  return {};
}

std::uint64_t Testbed::PeakRssBytes() {
  const std::scoped_lock lock(mutex_);
  for (std::uint32_t node = 0; node < cluster_.options().nodes; ++node) {
    peak_rss_bytes_ = std::max(peak_rss_bytes_, cluster_.PeakRssBytes(node));
  }
  return peak_rss_bytes_;
}

}  // namespace sluice::bench
