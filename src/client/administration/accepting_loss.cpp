// Having a cluster go on without the nodes or folders that it waits for.
#include "client/administration/administration.h"

namespace sluice::client {

// The first answer says what the caller gives up. A salvage may then find more nodes to be missing
// than the first that it waited for, so this takes rounds, but those must cost no more.
Steps<void> Administration::AcceptLoss(Tries& tries) {
  std::optional<Error> why;  // It says more than a node that is down would.
  for (wire::AcceptLoss accepted{{}, LossAtStake::kNothing};;) {
    auto asked = liaison_.Insist<ClusterStatus>(tries, accepted);
    const Result<ClusterStatus> status = co_await asked;
    if (!status) co_return Fail(why.value_or(status.error()));
    if (status->has_quorum) co_return Status();
    if (!why) accepted.at_most = status->loss_at_stake;
    if (status->loss_at_stake > accepted.at_most) {
      co_return Fail(Code::kConflict,
                     "more is at stake than when this call began, so it accepts nothing more: {}",
                     status->awaiting);
    }
    accepted.nodes.insert(status->missing_nodes.begin(), status->missing_nodes.end());
    // It may be this one node that is cut off.
    if (status->missing_nodes.empty()) gateway_.MoveOn("has no leader");
    why = Error{Code::kUnavailable, status->awaiting};
    const bool again = co_await tries.Retry(*why);
    if (!again) co_return Fail(*why);
  }
}

}  // namespace sluice::client
