// Sending a node away. The cluster file is rewritten before, since that node may be the last one
// that it lists, and after, since a founding anew would wait for a listed node that has left.
#include <algorithm>
#include <future>
#include <ranges>

#include "client/driver.h"
#include "io/threads.h"
#include "sluice/client.h"
#include "wire/cluster_file.h"

namespace sluice {
namespace {

using client::Driver;
using client::Session;
using client::Tries;
using Clock = std::chrono::steady_clock;

constexpr Timeout kLeastDismissalPatience = 1s;
constexpr Timeout kDismissalPoll = 100ms;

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

Result<ClusterStatus> SurveyThoseThatStay(Driver& driver, Timeout timeout) {
  return driver.Run<ClusterStatus>(timeout, StatusWithQuorum).map([](ClusterStatus status) {
    std::erase_if(status.nodes,
                  [](const NodeStatus& each) { return each.state == NodeState::kDraining; });
    return status;
  });
}

// A file that has gone, or has become another cluster's, leads nobody here.
Status ListNodes(const std::string& path, const std::string& cluster_id,
                 const ClusterStatus& status) {
  const Result<wire::ClusterFile> file = wire::ReadClusterFile(path);
  if (!file) return file.error().code == Code::kUnavailable ? Status() : Fail(file.error());
  return file->credentials.cluster_id == cluster_id ? wire::ListNodesOf(path, status) : Status();
}

// On a thread of its own, since the file system may hang.
Status ListNodes(const Driver& driver, const ClusterStatus& status, Timeout timeout) {
  const auto listing = std::make_shared<std::packaged_task<Status()>>(
      [path = driver.cluster_file(), id = driver.cluster_id(), status] {
        return ListNodes(path, id, status);
      });
  std::future<Status> listed = listing->get_future();
  if (Status started = io::Thread::StartDetached([listing] { (*listing)(); }); !started) {
    return started;
  }
  for (Timeout left = std::max(timeout, kLeastDismissalPatience); left > Timeout();
       left -= kDismissalPoll) {
    if (listed.wait_for(kDismissalPoll) == std::future_status::ready) return listed.get();
    if (driver.Interrupted()) return Driver::Cancelled();
  }
  return Fail(Code::kUnavailable, "the file system of the cluster file does not answer");
}

template <class Request>
Status Dismiss(Driver& driver, std::uint32_t node, Timeout timeout, const Request& request) {
  const auto left = [timeout, began = Clock::now()] {
    const auto spent = std::chrono::floor<Timeout>(Clock::now() - began);
    return timeout == kForever ? kForever : timeout - std::min(spent, timeout);
  };
  Result<ClusterStatus> status = SurveyThoseThatStay(driver, timeout);
  if (!status) return Fail(status.error());
  Status done = ListNodes(driver, *status, left()).and_then([&] {
    return driver.Run<void>(left(), request);
  });
  if (!done) return done;
  // Others may be sending nodes away too. Whoever writes last has looked again after that. A look
  // that fails does not undo the dismissal.
  for (std::vector<NodeId> listed; status;
       status = SurveyThoseThatStay(driver, std::max(left(), kLeastDismissalPatience))) {
    std::erase_if(status->nodes, [&](const NodeStatus& each) { return each.id == node; });
    const auto ids = std::views::transform(status->nodes, &NodeStatus::id);
    if (std::ranges::is_permutation(ids, listed)) break;
    listed.assign(ids.begin(), ids.end());
    if (Status written = ListNodes(driver, *status, left()); !written) return written;
  }
  return {};
}

}  // namespace

Status Client::DrainNode(std::uint32_t node, Timeout timeout) const {
  return Dismiss(*driver_, node, timeout, [&](Session& session, Tries& tries) {
    return session.Dismiss(tries, node, /*drain=*/true);
  });
}

Status Client::RemoveNode(std::uint32_t node, Timeout timeout) const {
  return Dismiss(*driver_, node, timeout, [&](Session& session, Tries& tries) {
    return session.RemoveUnlessNeeded(tries, node);
  });
}

Status Client::DiscardNode(std::uint32_t node, Timeout timeout) const {
  return Dismiss(*driver_, node, timeout, [&](Session& session, Tries& tries) {
    return session.Dismiss(tries, node, /*drain=*/false);
  });
}

}  // namespace sluice
