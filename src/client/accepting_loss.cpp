// Having a cluster go on without the nodes or folders that it waits for.
#include "client/driver.h"
#include "sluice/client.h"

namespace sluice {
namespace client {

// A salvage may find more to be missing than the first that it waited for, so this takes rounds.
Session::Steps<void> Session::AcceptLoss(Tries& tries) {
  std::optional<Error> why;  // It says more than a node that is down would.
  for (wire::AcceptLoss accepted;;) {
    auto asked = Insist<ClusterStatus>(tries, accepted);
    const Result<ClusterStatus> status = co_await asked;
    if (!status) co_return Fail(why.value_or(status.error()));
    if (status->has_quorum) co_return Status();
    accepted.nodes.insert(status->missing_nodes.begin(), status->missing_nodes.end());
    // It may be this one node that is cut off.
    if (status->missing_nodes.empty()) gateway_.MoveOn("has no leader");
    why = Error{Code::kUnavailable, status->awaiting};
    const bool again = co_await tries.Retry(*why);
    if (!again) co_return Fail(*why);
  }
}

}  // namespace client

Status Client::AcceptLoss(Timeout timeout) const {
  return driver_->Run<void>(timeout, [](client::Session& session, client::Tries& tries) {
    return session.AcceptLoss(tries);
  });
}

}  // namespace sluice
