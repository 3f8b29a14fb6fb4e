// Sending a node away. The cluster file is rewritten first, since that node may be the last one
// that it lists.
#include "client/driver.h"
#include "sluice/client.h"
#include "wire/cluster_file.h"

namespace sluice {
namespace {

using client::Driver;
using client::Session;
using client::Tries;

Session::Steps<ClusterStatus> StatusWithQuorum(Session& session, Tries& tries) {
  for (;;) {
    auto surveyed = session.GetStatus(tries);
    Result<ClusterStatus> status = co_await surveyed;
    if (!status || status->has_quorum) co_return status;
    const Error why{Code::kUnavailable, status->awaiting};
    const bool again = co_await tries.Retry(why);
    if (!again) co_return Fail(why);
  }
}

// A file that has gone, or has become another cluster's, leads nobody here.
Status ListNodes(const Driver& driver, const ClusterStatus& status) {
  const Result<wire::ClusterFile> file = wire::ReadClusterFile(driver.cluster_file());
  if (!file) return file.error().code == Code::kUnavailable ? Status() : Fail(file.error());
  if (file->credentials.cluster_id != driver.cluster_id()) return {};
  return wire::ListNodesOf(driver.cluster_file(), status);
}

template <class Request>
Status Dismiss(Driver& driver, Timeout timeout, const Request& request) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point began = Clock::now();
  return driver.Run<ClusterStatus>(timeout, StatusWithQuorum)
      .and_then([&](const ClusterStatus& status) { return ListNodes(driver, status); })
      .and_then([&] {
        const auto spent = std::chrono::floor<Timeout>(Clock::now() - began);
        return driver.Run<void>(timeout == kForever ? kForever : timeout - std::min(spent, timeout),
                                request);
      });
}

}  // namespace

Status Client::DrainNode(std::uint32_t node, Timeout timeout) const {
  return Dismiss(*driver_, timeout, [&](Session& session, Tries& tries) {
    return session.Dismiss(tries, node, /*drain=*/true);
  });
}

Status Client::RemoveNode(std::uint32_t node, Timeout timeout) const {
  return Dismiss(*driver_, timeout, [&](Session& session, Tries& tries) {
    return session.RemoveUnlessNeeded(tries, node);
  });
}

Status Client::DiscardNode(std::uint32_t node, Timeout timeout) const {
  return Dismiss(*driver_, timeout, [&](Session& session, Tries& tries) {
    return session.Dismiss(tries, node, /*drain=*/false);
  });
}

}  // namespace sluice
