// recover: going on without the nodes or folders that a cluster waits for.

#include "connection.h"
#include "launch/readiness.h"

namespace sluice::cli {
namespace {

class Recover {
 public:
  void Define(CLI::App& app) {
    app.add_flag("--accept-loss", accepts_loss_,
                 "Go on without them for good, and give up the steps that need them");
    connection_.Define(app);
  }

  Status Run() {
    const auto client = connection_.Connect();
    if (!client) return Fail(client.error());
    // Voters whose ledgers differ give no status, however long it waits.
    const Timeout all = connection_.Remaining();
    const auto before = client->GetStatus(accepts_loss_ ? std::min<Timeout>(all / 2, 5s) : all);
    if (!before && before.error().code == Code::kUnavailable && accepts_loss_) {
      return client->AcceptLoss(connection_.Remaining()).map([] {
        fmt::print("The cluster goes on, without any node or folder that it waited for\n");
      });
    }
    if (!before) return Fail(before.error());
    if (before->has_quorum && before->missing_nodes.empty()) {
      fmt::print("The cluster waits for nothing, so nothing was given up\n");
      return {};
    }
    if (!accepts_loss_) return Fail(Code::kUnavailable, "{}", before->awaiting);
    return client->AcceptLoss(connection_.Remaining())
        .and_then([&] { return client->GetStatus(connection_.Rest()); })
        .map([&](const ClusterStatus& after) { Announce(*before, after); });
  }

 private:
  static void Announce(const ClusterStatus& before, const ClusterStatus& after) {
    const std::vector<NodeId> missing(before.missing_nodes.begin(), before.missing_nodes.end());
    fmt::print("The cluster goes on without what {} had. Steps that it now holds: {}\n",
               missing.empty() ? "the missing nodes" : launch::NameNodes(missing),
               after.buffers.size());
    if (after.may_lack_streams) {
      fmt::print("Streams that no surviving copy of the ledger knew are forgotten\n");
    }
    fmt::print("Rewind each stream that reports data_lost, and start its writers again\n");
  }

  Connection connection_{1min};
  bool accepts_loss_ = false;
};

}  // namespace

void AddRecoverCommand(const CommandGroup& group) {
  group.Add<Recover>("recover", "Say which nodes or folders are missing, or go on without them");
}

}  // namespace sluice::cli
