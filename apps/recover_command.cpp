// recover: going on without the nodes or folders that a cluster waits for.

#include <fmt/ranges.h>

#include <cstdio>
#include <map>

#include "base/text.h"
#include "connection.h"
#include "launch/readiness.h"
#include "wire/cluster_file.h"

namespace sluice::cli {
namespace {

bool IsAtStake(const BufferStatus& step) { return step.stranded && !IsOnlyKept(step); }

// Without a quorum all that are silent, and with one those for which steps wait.
std::vector<NodeId> AwaitedSilentNodes(const ClusterStatus& status) {
  std::set<NodeId> needed;
  for (const BufferStatus& step : status.buffers) {
    if (IsAtStake(step)) needed.insert(step.absent_nodes.begin(), step.absent_nodes.end());
  }
  std::vector<NodeId> silent;
  for (const NodeStatus& node : status.nodes) {
    if (!node.up && (!status.has_quorum || needed.contains(node.id))) silent.push_back(node.id);
  }
  return silent;
}

void Shorten(std::vector<std::string>& names) {
  constexpr std::size_t kMostNamed = 8;
  if (names.size() <= kMostNamed) return;
  names.resize(kMostNamed);
  names.emplace_back("and more");
}

// As in: 3-7, 9 of "ocean"; 2 of "ice". The status lists each stream's steps in order.
std::string NameSteps(const ClusterStatus& status, const auto& wanted) {
  std::map<std::string, std::vector<std::pair<Step, Step>>> runs;
  for (const BufferStatus& step : status.buffers) {
    if (!wanted(step)) continue;
    auto& own = runs[step.stream];
    if (own.empty() || own.back().second + 1 != step.step) own.emplace_back(step.step, step.step);
    own.back().second = step.step;
  }
  std::vector<std::string> streams;
  for (const auto& [stream, own] : runs) {
    std::vector<std::string> numbers;
    for (const auto& [first, last] : own) {
      numbers.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
    }
    Shorten(numbers);
    streams.push_back(fmt::format("{} of {}", fmt::join(numbers, ", "), Quoted(stream)));
  }
  Shorten(streams);
  return streams.empty() ? "none" : fmt::to_string(fmt::join(streams, "; "));
}

// A node that has restarted without a quorum counts as absent, though it may hold all that it had.
std::vector<NodeId> UncheckedNodes(const ClusterStatus& status) {
  std::vector<NodeId> unchecked;
  for (const NodeStatus& node : status.nodes) {
    const auto needs_it = [&](const BufferStatus& step) {
      return IsAtStake(step) && std::ranges::count(step.absent_nodes, node.id) > 0;
    };
    if (node.up && std::ranges::any_of(status.buffers, needs_it)) unchecked.push_back(node.id);
  }
  return unchecked;
}

// What going on without the silent nodes costs, by the status from before.
std::string Cost(const ClusterStatus& status) {
  const auto is_dropped = [&](const BufferStatus& step) {
    return !status.has_quorum && step.missing_count > 0;
  };
  const auto is_lost = [&](const BufferStatus& step) {
    return IsAtStake(step) || is_dropped(step) || step.state == BufferState::kLost;
  };
  std::string text = fmt::format("Steps lost, wholly or in part: {}\n", NameSteps(status, is_lost));
  if (status.has_quorum) return text;
  if (const std::vector<NodeId> unchecked = UncheckedNodes(status); !unchecked.empty()) {
    text += fmt::format(
        "That is the worst case, since nothing on {} has been checked yet. Try to read those steps "
        "before you discard them\n",
        launch::NameNodes(unchecked));
  }
  return text + fmt::format(
                    "Steps kept, but in doubt, since the lost voters may have released, aborted or "
                    "rewound them: {}\nLater steps and newer streams, which only those voters "
                    "knew, are lost too\n",
                    NameSteps(status, std::not_fn(is_lost)));
}

// Most voters had their logs, so the ledger has lost nothing.
bool WasRefounded(const ClusterStatus& before, const ClusterStatus& after) {
  return !before.has_quorum && after.has_quorum && after.founding == before.founding;
}

class Recover {
 public:
  void Define(CLI::App& app) {
    CLI::Option* const consent =
        app.add_flag("--accept-loss", accepts_loss_,
                     "Go on without them for good, and give up the steps that need them");
    app.add_option("--gone", gone_,
                   "Silent nodes that will never return, as in 0,1,2. They may be most voters")
        ->delimiter(',')
        ->transform(Number(0, kMaxNodes - 1))
        ->type_name("IDS")
        ->needs(consent);
    connection_.Define(app);
  }

  Status Run() {
    const auto client = connection_.ConnectPastSilentNodes();
    if (!client) return Fail(client.error());
    // Voters whose ledgers differ give no status, however long it waits.
    const Timeout all = connection_.Remaining();
    const bool may_settle_tie = accepts_loss_ && gone_.empty();
    const auto before = client->GetStatus(may_settle_tie ? std::min<Timeout>(all / 2, 5s) : all);
    if (!before && before.error().code == Code::kUnavailable && may_settle_tie) {
      return client->AcceptLoss(connection_.Remaining()).map([] {
        fmt::print("The cluster goes on, without any node or folder that it waited for\n");
      });
    }
    if (!before) return Fail(before.error());
    if (!gone_.empty()) return GoOnWithoutNodes(*client, *before);
    const std::vector<NodeId> silent = AwaitedSilentNodes(*before);
    const auto advise = [&](Error error) {
      if (silent.empty()) return error;
      fmt::print(
          "Silent: {}. If that is for good, `sluice recover --accept-loss --gone {}` goes on at "
          "this cost.\n{}",
          launch::NameNodes(silent), fmt::join(silent, ","), Cost(*before));
      std::fflush(stdout);
      return error;
    };
    if (before->has_quorum && before->missing_nodes.empty()) {
      if (!silent.empty()) {
        return Fail(
            advise({Code::kUnavailable,
                    "some steps wait for silent nodes; start those, or name them with --gone"}));
      }
      fmt::print("The cluster waits for nothing, so nothing was given up\n");
      return {};
    }
    if (!accepts_loss_) return Fail(advise({Code::kUnavailable, before->awaiting}));
    return client->AcceptLoss(connection_.Remaining())
        .map_error(advise)
        .and_then([&] { return client->GetStatus(connection_.Rest()); })
        .map([&](const ClusterStatus& after) { Announce(*before, after); });
  }

 private:
  [[nodiscard]] Status GoOnWithoutNodes(const Client& client, const ClusterStatus& before) const {
    const auto is_listed = [&](std::uint32_t id) {
      return std::ranges::count(before.nodes, id, &NodeStatus::id) > 0;
    };
    if (before.has_quorum && std::ranges::none_of(gone_, is_listed)) {
      fmt::print("The cluster has no such node, so nothing was given up\n");
      return wire::ListNodesOf(connection_.cluster_file(), before);
    }
    const auto list_the_rest = [&] {
      return client.GetStatus(connection_.Rest()).and_then([&](ClusterStatus after) {
        // A lone survivor's status still has them, and new clients would wait for them.
        std::erase_if(after.nodes, [&](const NodeStatus& node) {
          return !node.up && std::ranges::count(gone_, node.id) > 0;
        });
        return wire::ListNodesOf(connection_.cluster_file(), after).map([&] {
          Announce(before, after);
          if (!before.nodes.empty())
            fmt::print("{}", Cost(WasRefounded(before, after) ? after : before));
        });
      });
    };
    return client.GoOnWithout(gone_, connection_.Remaining()).and_then([&] {
      return launch::Retry(connection_.Rest(), list_the_rest);
    });
  }

  void Announce(const ClusterStatus& before, const ClusterStatus& after) const {
    const std::vector<std::uint32_t>& ids = gone_.empty() ? before.missing_nodes : gone_;
    const std::vector<NodeId> missing(ids.begin(), ids.end());
    fmt::print("The cluster goes on without what {} had. Steps that it now holds: {}\n",
               missing.empty() ? "the missing nodes" : launch::NameNodes(missing),
               after.buffers.size());
    if (!gone_.empty() && after.nodes.size() < kMinNodes) {
      fmt::print("Fewer than {} nodes are left, so add some: until then, calls may wait\n",
                 kMinNodes);
    }
    const bool ledger_is_whole =
        before.has_quorum || (!gone_.empty() && WasRefounded(before, after));
    if (ledger_is_whole && (!gone_.empty() || before.loss_at_stake != LossAtStake::kNothing)) {
      fmt::print("Gets of what is gone report data_lost. Release those steps, or rewind to them\n");
      return;
    }
    if (after.may_lack_streams) {
      fmt::print("Streams that no surviving copy of the ledger knew are forgotten\n");
    }
    fmt::print("Rewind each stream that reports data_lost, and start its writers again\n");
  }

  Connection connection_{1min};
  bool accepts_loss_ = false;
  std::vector<std::uint32_t> gone_;
};

}  // namespace

void AddRecoverCommand(const CommandGroup& group) {
  group.Add<Recover>("recover", "Say which nodes or folders are missing, or go on without them");
}

}  // namespace sluice::cli
