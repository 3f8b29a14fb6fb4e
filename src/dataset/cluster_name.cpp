#include "dataset/cluster_name.h"

#include <thread>

#include "base/era.h"

namespace sluice::dataset {

std::string ClusterName(const Client& client, const ClusterStatus& status) {
  return ClusterName(client, status.founding);
}

std::string ClusterName(const Client& client, FoundingId founding) {
  // Earlier releases named it by its file alone.
  return founding == kUnnamedFounding ? std::string(client.cluster_id())
                                      : fmt::format("{}-{:016x}", client.cluster_id(), founding);
}

Result<std::string> AskClusterName(const Client& client, Timeout patience) {
  constexpr Timeout kPause = std::chrono::milliseconds(50);
  const auto began = std::chrono::steady_clock::now();
  for (;; std::this_thread::sleep_for(kPause)) {
    const Result<ClusterStatus> status = client.GetStatus(patience);
    if (!status) return Fail(status.error());
    if (status->has_quorum) return ClusterName(client, *status);
    if (std::chrono::floor<Timeout>(std::chrono::steady_clock::now() - began) >= patience)
      return Fail(Code::kUnavailable, "{}", status->awaiting);
  }
}

}  // namespace sluice::dataset
