// node, wait, init, drain and remove: a cluster over several machines.

#include <algorithm>

#include "base/text.h"
#include "connection.h"
#include "launch/discard_on_exit.h"
#include "launch/host_list.h"
#include "launch/interrupt.h"
#include "launch/meeting.h"
#include "launch/node_folder.h"
#include "launch/node_process.h"
#include "launch/take_down.h"
#include "launch/task_number.h"
#include "node/holdings.h"
#include "node_flags.h"
#include "wire/settings_file.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;

CLI::Option* AddRunName(CLI::App& app, std::string& run) {
  run = launch::DefaultRunName();
  return app.add_option("--run", run, "Another name is another cluster [default: the Slurm job]");
}

void AddNodeId(CLI::App& app, NodeId& id, const std::string& help) {
  app.add_option("--id", id, help)
      ->envname(launch::TaskNumberVariable())
      ->required()
      ->transform(Number(0, kMaxNodes - 1));
}

class Node {
 public:
  void Define(CLI::App& app) {
    AddNodeId(app, options_.id, "Its number, from 0. A number past the founders' joins them");
    DefineDiscovery(app);
    app.add_option("--interface", options_.interface,
                   "Interfaces, subnets or addresses to serve on, such as ib0,ib1 [default: all, "
                   "with data on the fastest]")
        ->delimiter(',')
        ->multi_option_policy(CLI::MultiOptionPolicy::Join);
    app.add_option("--advertise", options_.advertise,
                   "The name or address at which others reach it, if it is behind NAT");
    app.add_option("--host", options_.host, "Its failure domain [default: the host's name]");
    rack_ = app.add_option(
        "--rack", options_.rack,
        "Its rack, chassis or switch [default: from the hosts file, or Slurm's topology]");
    AddPort(app, "--control-port", options_.control_port,
            "Where the cluster file gives none [default: a free one, kept over restarts]");
    AddPort(app, "--data-port", options_.data_port, "[default: a free one]");
    AddPort(app, "--metrics-port", options_.metrics_port, "Serve Prometheus metrics");
    app.add_flag("--log-to-file", options_.log_to_file, "Log to node.log in its folder");
    app.add_option("--owner", options_.owner, "Remove its data and exit if this parent dies")
        ->transform(Number(1, INT32_MAX));
    AddDiscard(app, options_.unreleased,
               "Replace another run, or start without missing data, even if steps are lost");
    app.add_flag("--discard-on-exit", options_.discard_on_exit,
                 "Delete its data when it is stopped by SIGTERM");
    AddAcceptLossAfter(app, options_.accept_loss_after);
    AddResourceFlags(app, options_);
    // With a cluster file, that says how to stripe.
    for (CLI::Option* flag : AddStripeFlags(app, options_.policy)) flag->needs("--dir");
  }

  Status Run() {
    if (rack_->count() > 0) RequireUsage(wire::CheckRackName(options_.rack));
    if (!options_.advertise.empty() &&
        !wire::ParseAddress(FormatAddress({options_.advertise, 1}))) {
      throw CLI::ValidationError("--advertise", "give one name or address");
    }
    if (std::ranges::count(options_.advertise, ':') == 1) {
      throw CLI::ValidationError(
          "--advertise",
          "give no port: forward --control-port and --data-port under their own numbers");
    }
    if (!options_.shared_dir.empty()) {
      RequireUsage(wire::CheckFounding(options_.founders, options_.policy));
    } else if (!options_.state_dir.empty()) {
      options_.cluster_file = FindClusterFile(options_.cluster_file);
    } else {
      throw CLI::RequiredError("--dir or --state-dir");
    }
    return launch::RunNode(options_);
  }

 private:
  void DefineDiscovery(CLI::App& app) {
    const std::string shared = "To meet its peers in a shared folder";
    auto* const dir = app.add_option("--dir", options_.shared_dir, "The folder")->group(shared);
    auto* const nodes = AddNodeCount(app, options_.founders, "How many found the cluster");
    dir->needs(nodes->group(shared)->needs(dir));
    AddRunName(app, options_.run)->group(shared)->needs(dir);
    AddDuration(app, "--wait", options_.meeting_timeout, "How long to wait for them")
        ->group(shared);

    const std::string listed = "To find them in a cluster file";
    app.add_option("--cluster", options_.cluster_file, "The file [default: $SLUICE_CLUSTER]")
        ->group(listed)
        ->excludes(dir);
    app.add_option("--state-dir", options_.state_dir, "A folder of its own")
        ->group(listed)
        ->excludes(dir);
  }

  launch::NodeOptions options_;
  const CLI::Option* rack_ = nullptr;
};

class DiscardOnExit {
 public:
  void Define(CLI::App& app) {
    app.add_option("--dir", folder_, "The folder in which the nodes meet")
        ->required()
        ->check(NotEmpty());
    AddRunName(app, run_);
    AddNodeId(app, id_, "The node on this host");
  }

  Status Run() { return launch::DiscardOnExit(folder_, run_, id_); }

 private:
  std::string folder_;
  std::string run_;
  NodeId id_ = 0;
};

class Wait {
 public:
  void Define(CLI::App& app) {
    auto* const dir = app.add_option("--dir", folder_, "The folder in which the nodes meet");
    AddRunName(app, run_)->needs(dir);
    app.add_option("--cluster", cluster_file_, "Or the cluster's file [default: $SLUICE_CLUSTER]")
        ->excludes(dir);
    AddDuration(app, "--wait", wait_, "How long the nodes may take to start");
  }

  Status Run() {
    Instant due = std::chrono::steady_clock::now() + kReportPeriod;
    std::string said;
    const launch::OnUnready report = [&](const Error& why) {
      const Instant now = std::chrono::steady_clock::now();
      if (now < due || std::exchange(said, why.message) == why.message) return;
      due = now + kReportPeriod;
      Say("sluice: not ready yet: " + Escaped(said));
    };
    if (!folder_.empty() && !launch::IsLocalCluster(folder_)) {
      return launch::Meeting(folder_, run_).AwaitReady(wait_, report);
    }
    const std::string path = folder_.empty() ? FindClusterFile(cluster_file_) : folder_;
    const auto listed = [&] {
      return (folder_.empty() ? wire::ReadClusterFile(path) : wire::ReadOwnClusterFile(path))
          .map([](const wire::ClusterFile& file) {
            launch::Awaited awaited;
            for (const auto& [node, address] : file.Contacts()) awaited.try_emplace(node);
            return awaited;
          });
    };
    return launch::AwaitCluster(path, listed, wait_, report);
  }

 private:
  static constexpr Duration kReportPeriod = 10s;

  std::string folder_;
  std::string run_;
  std::string cluster_file_;
  Timeout wait_ = 5min;
};

class Init {
 public:
  void Define(CLI::App& app) {
    auto* const addresses = app.add_option("ADDRESS", addresses_, "HOST:PORT of node 0, 1, ...");
    app.add_option("--hosts-file", hosts_file_, "Or a file of them, each perhaps with rack=NAME")
        ->excludes(addresses);
    AddPort(app, "--port", port_, "The port of hosts that are listed without one");
    app.add_option("--dir", folder_, "Where to write cluster.json and cluster.key")
        ->capture_default_str()
        ->check(NotEmpty());
    app.add_flag("--force", force_,
                 "Replace those of another cluster, if it has no unreleased step");
    AddDiscard(app, unreleased_, "Replace them even if it has, or does not answer");
    AddAcceptLossAfter(app, accept_loss_after_);
    AddStripeFlags(app, policy_);
  }

  Status Run() {
    const auto founders = Founders();
    if (!founders) return Fail(Code::kSystem, "{}", founders.error().message);
    RequireUsage(wire::CheckFounding(founders->addresses.size(), policy_));
    if (!founders->racks.empty()) RequireUsage(wire::CheckRacks(founders->racks, policy_));
    const fs::path path = fs::path(folder_) / launch::kClusterFileName;
    if (Status free = CheckReplaceable(path); !free) return free;
    const wire::ClusterFile file{.credentials = wire::NewCredentials(),
                                 .policy = policy_,
                                 .founders = founders->addresses,
                                 .accept_loss_after = accept_loss_after_,
                                 .racks = founders->racks};
    return launch::CreateFolders(folder_)
        .and_then([&] { return wire::WriteClusterFile(path, file); })
        .map([&] {
          for (std::size_t node = 0; node < file.founders.size(); ++node) {
            fmt::print("node {}: {}{}\n", node, FormatAddress(file.founders[node]),
                       file.racks.empty() ? "" : " in rack " + Escaped(file.racks[node]));
          }
          fmt::print("Copy {} and {} to every node and client\n", Escaped(path.native()),
                     Escaped(wire::KeyFileFor(path).native()));
        });
  }

 private:
  [[nodiscard]] Status CheckReplaceable(const fs::path& path) const {
    const fs::path taken = fs::exists(path) ? path : wire::KeyFileFor(path);
    if (unreleased_ == launch::Unreleased::kDiscard || !fs::exists(taken)) return {};
    if (!force_) {
      return Fail(Code::kConflict, "{} exists: replace it with --force", Quoted(taken.native()));
    }
    const auto stake = launch::Stake::OfKeyIn(folder_);
    if (stake) return launch::Examine(*stake).Check(folder_, "choose another --dir");
    return Fail(Code::kConflict,
                "{}, so its cluster cannot be asked for unreleased steps. --discard gives them up",
                wire::ReadOwnClusterFile(path).error().message);
  }

  [[nodiscard]] Result<launch::HostList> Founders() const {
    if (hosts_file_.empty()) {
      auto founders = launch::ParseHostList(fmt::to_string(fmt::join(addresses_, " ")), port_);
      if (!founders) RequireUsage(Fail(founders.error()));
      return founders;
    }
    return wire::ReadText(hosts_file_).and_then([&](const std::string& text) {
      return launch::ParseHostList(text, port_);
    });
  }

  std::vector<std::string> addresses_;
  std::string hosts_file_;
  std::uint16_t port_ = 0;
  std::string folder_ = ".";
  bool force_ = false;
  launch::Unreleased unreleased_ = launch::Unreleased::kRefuse;
  StripePolicy policy_;
  std::optional<Timeout> accept_loss_after_;
};

enum class Dismissal : std::uint8_t { kDrain, kRemove };

// Asks for a node's departure, and waits until the cluster no longer lists it. The request takes
// it off the cluster file at once. This can keep it there for as long as it holds data.
template <Dismissal kHow>
class Dismiss {
 public:
  void Define(CLI::App& app) {
    app.add_option("NODE", node_, "The node's id")->required()->transform(Number(0, kMaxNodes - 1));
    if (!kDrains) AddDiscard(app, unreleased_, "Even if steps cannot be read without it");
    connection_.Define(app);
  }

  Status Run() {
    const auto client = connection_.Connect();
    if (!client) return Fail(client.error());
    return (kDrains ? Status() : AwaitRemovable(*client))
        .and_then([&] { return Request(*client); })
        .and_then([&] { return kDrains ? UpdateClusterFile(*client) : Status(); })
        .and_then([&] {
          return launch::Retry(connection_.Remaining(), [&] { return CheckGone(*client); });
        })
        .and_then([&] { return UpdateClusterFile(*client); })
        .and_then([&] { return SeeOff(); });
  }

 private:
  static constexpr bool kDrains = kHow == Dismissal::kDrain;

  // For a node that does not answer.
  [[nodiscard]] node::Holdings StepsOnNode(ClusterStatus status) const {
    std::erase_if(status.buffers, [&](const BufferStatus& step) {
      return std::ranges::count(step.absent_nodes, node_) == 0;
    });
    return node::Holdings::Of(status);
  }

  [[nodiscard]] Status AwaitRemovable(const Client& client) const {
    return launch::Retry(connection_.Remaining(), [&] {
      return client.GetStatus(connection_.Remaining()).and_then([&](const ClusterStatus& status) {
        return CheckRemovable(status);
      });
    });
  }

  [[nodiscard]] Status CheckRemovable(const ClusterStatus& status) const {
    if (!status.has_quorum) return Fail(Code::kUnavailable, "{}", status.awaiting);
    const auto node = std::ranges::find(status.nodes, node_, &NodeStatus::id);
    if (node == status.nodes.end()) return {};
    if (node->up) {
      return Fail(Code::kInvalidArgument, "node {} answers, so drain it instead", node_);
    }
    // One that has just stopped is not yet declared dead.
    if (node->state != NodeState::kDead) {
      return Fail(Code::kNotYet, "node {} is silent, but not yet declared dead", node_);
    }
    return {};
  }

  // Whoever is told that a drain is done may wipe the host.
  [[nodiscard]] Status SeeOff() const {
    const bool needed = left_behind_.Unreleased();
    launch::SeeOff(connection_.cluster_file(), node_, needed || !kDrains);
    if (!needed || !kDrains) return {};
    return Fail(Code::kConflict,
                "node {} was removed while it still had parts of {}: keep its files until this "
                "command succeeds, or start the node again",
                node_, left_behind_.Describe());
  }

  [[nodiscard]] Status Request(const Client& client) const {
    const Timeout left = connection_.Remaining();
    if (kDrains) {
      // Steps that stand in its way have not been released in all that time, so it never began.
      return client.DrainNode(node_, left).map_error([](Error error) {
        if (error.code == Code::kBackpressure) error.code = Code::kConflict;
        return error;
      });
    }
    return unreleased_ == launch::Unreleased::kDiscard ? client.DiscardNode(node_, left)
                                                       : client.RemoveNode(node_, left);
  }

  [[nodiscard]] Status UpdateClusterFile(const Client& client) const {
    return launch::Retry(connection_.Remaining(), [&] {
      return client.GetStatus(connection_.Remaining()).and_then([&](const ClusterStatus& status) {
        return wire::ListNodesOf(connection_.cluster_file(), status);
      });
    });
  }

  [[nodiscard]] Status CheckGone(const Client& client) {
    if (launch::Interrupted())
      return Fail(Code::kCancelled, "interrupted; node {} is still leaving", node_);
    return client.GetStatus(connection_.Remaining()).and_then([&](const auto& status) -> Status {
      // A node that has come back empty lists nobody.
      if (!status.has_quorum) return Fail(Code::kUnavailable, "{}", status.awaiting);
      const auto node = std::ranges::find(status.nodes, node_, &NodeStatus::id);
      if (node == status.nodes.end()) {
        left_behind_ = StepsOnNode(status);
        return {};
      }
      // It may have left, been started again and joined anew, all since the last look.
      if (node->state != NodeState::kDraining) {
        if (Status asked = Request(client); !asked) return asked;
      }
      const auto lost = std::ranges::find(status.buffers, BufferState::kLost, &BufferStatus::state);
      const std::string lost_step =
          lost == status.buffers.end()
              ? ""
              : fmt::format(". It may also be unable to move lost steps, such as step {} of {}",
                            lost->step, Quoted(lost->stream));
      return Fail(Code::kNotYet,
                  "node {} is still leaving, and holds {}: run this again to wait. If any steps "
                  "are striped over more hosts than stay, it keeps those until their release{}",
                  node_, FormatSize(node->usage.memory_used + node->usage.flash_used), lost_step);
    });
  }

  Connection connection_{10min};
  std::uint32_t node_ = 0;
  launch::Unreleased unreleased_ = launch::Unreleased::kRefuse;
  node::Holdings left_behind_;  // The steps that still had parts on the node once it was out.
};

}  // namespace

void AddNodeCommands(const CommandGroup& group) {
  group.Add<Node>("node", "Run one node in the foreground, for srun or systemd");
  group.Add<DiscardOnExit>("discard-on-exit",
                           "Run beside a node until the job ends, then delete its data");
  group.Add<Wait>("wait", "Wait until a starting cluster takes puts");
  group.Add<Init>("init", "Write the cluster file and key for nodes that share no folder");
  group.Add<Dismiss<Dismissal::kDrain>>("drain", "Move a node's data away, then remove the node");
  group.Add<Dismiss<Dismissal::kRemove>>("remove", "Declare that a dead node will never return");
  AddRecoverCommand(group);
}

}  // namespace sluice::cli
