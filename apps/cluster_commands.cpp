// up, add, down and clean: whole clusters on this machine.

#include <boost/algorithm/string/trim.hpp>

#include "base/text.h"
#include "launch/leftovers.h"
#include "launch/local_cluster.h"
#include "launch/machine.h"
#include "launch/process.h"
#include "launch/turn.h"
#include "node_flags.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;
using launch::LocalCluster;
using launch::LocalOptions;
using launch::ThisProgram;
using launch::Unreleased;

void AddFolder(CLI::App& app, std::string& folder) {
  const auto no_file = [](const std::string& path) -> std::string {
    std::error_code absent;
    if (!fs::is_regular_file(path, absent)) return {};
    return fmt::format("{} is a file: name the cluster's folder", Quoted(path));
  };
  app.add_option("--dir", folder, "The cluster's folder")
      ->required()
      ->check(NotEmpty())
      ->check(no_file);
}

void AddStartTimeout(CLI::App& app, Timeout& wait) {
  AddDuration(app, "--wait", wait, "How long the nodes may take to start");
}

// Takes the time that it waits off `wait`.
Result<io::Descriptor> TakeTurnWithin(const std::string& folder, Timeout& wait) {
  const Instant start = std::chrono::steady_clock::now();
  Result<io::Descriptor> turn = launch::TakeTurn(folder, wait);
  wait -= std::min(wait, duration_cast<Timeout>(std::chrono::steady_clock::now() - start));
  return turn;
}

class Up {
 public:
  void Define(CLI::App& app) {
    app_ = &app;
    AddFolder(app, folder_);
    AddNodeCount(app, options_.nodes, "How many nodes")->capture_default_str();
    app.add_option("--hosts", options_.hosts, "Pretend host names, dealt to the nodes in turn")
        ->delimiter(',')
        ->transform([](const std::string& name) { return boost::algorithm::trim_copy(name); });
    app.add_option("--racks", options_.racks, "Pretend racks, dealt to the hosts in turn")
        ->delimiter(',')
        ->transform([](const std::string& name) { return boost::algorithm::trim_copy(name); });
    AddPort(app, "--metrics-port", options_.metrics_port, "Node i serves metrics on this port + i");
    AddStartTimeout(app, wait_);
    AddDiscard(app, leftovers_,
               "Replace a dead cluster, or start without missing data, even if steps are lost");
    AddAcceptLossAfter(app, options_.accept_loss_after);
    AddResourceFlags(app, options_);
    AddStripeFlags(app, options_.policy);
  }

  Status Run() {
    if (!launch::IsLocalCluster(folder_)) {
      if (Status prepared = PrepareToFound(); !prepared) return prepared;
    }
    const auto turn = TakeTurnWithin(folder_, wait_);
    if (!turn) return Fail(turn.error());
    auto cluster = LocalCluster::Open(ThisProgram(), folder_);
    if (!cluster && cluster.error().code != Code::kUnavailable) return Fail(cluster.error());
    const bool has_nodes = !launch::NodeFolder::FindAll(folder_).empty();
    if (cluster && (has_nodes || fs::exists(cluster->cluster_file()))) {
      return Resume(*cluster).map([&] { Announce(*cluster); });
    }
    // Unlike a dead run's leftovers, these may be the key to nodes that run elsewhere.
    if (!has_nodes && leftovers_ == Unreleased::kRefuse && wire::ReadOwnClusterFile(folder_)) {
      return Fail(Code::kConflict,
                  "{} holds another cluster's file and key: choose another "
                  "folder, or remove them with `sluice down`",
                  Quoted(folder_));
    }
    return LocalCluster::Create(ThisProgram(), folder_, options_, wait_, leftovers_).map(Announce);
  }

 private:
  [[nodiscard]] bool Given(const char* flag) const { return app_->count(flag) > 0; }

  // A turn needs the folder, and a cluster that cannot be should not leave one behind.
  Status PrepareToFound() {
    RequireUsage(wire::CheckFounding(options_.nodes, options_.policy));
    if (options_.policy.survive_rack && options_.racks.empty())
      throw CLI::RequiresError("--survive rack", "--racks");
    if (options_.metrics_port + options_.nodes - 1 > UINT16_MAX) {
      throw CLI::ValidationError("--metrics-port", "the last node's port would be past 65535");
    }
    return launch::CheckPossible(options_).and_then([&] { return launch::CreateFolders(folder_); });
  }

  Status Resume(LocalCluster& cluster) const {
    LocalOptions kept = cluster.options();
    const auto follow = [&](const fs::path& given, fs::path& place) {
      const bool moved = !given.empty() && fs::absolute(given) != place && cluster.HasDataIn(given);
      if (moved) place = fs::absolute(given);
      return moved;
    };
    const bool memory_moved = follow(options_.memory_dir, kept.memory_dir);
    const bool moved = follow(options_.flash_dir, kept.flash_dir) || memory_moved;
    if (const char* flag = ChangedFlag(kept)) {
      return Fail(Code::kConflict,
                  "{} holds a cluster with another {}: leave that option out to restart it, or "
                  "remove it with `sluice down`",
                  Quoted(folder_), flag);
    }
    cluster.set_unreleased(leftovers_);
    Status ready = leftovers_ == Unreleased::kRefuse ? cluster.CheckIsHere() : Status();
    if (ready && moved) ready = cluster.Follow(kept.memory_dir, kept.flash_dir);
    if (ready && options_.accept_loss_after) {
      ready = wire::AcceptLossAfter(cluster.cluster_file(), *options_.accept_loss_after);
    }
    while (ready && Given("--nodes") && cluster.options().nodes < options_.nodes) {
      ready = cluster.Add().map([](NodeId) {});
    }
    if (ready) ready = cluster.Up(wait_);
    if (!ready) cluster.ForgetUnborn(kept.nodes);
    return ready;
  }

  [[nodiscard]] const char* ChangedFlag(const LocalOptions& old) const {
    const LocalOptions& now = options_;
    const auto same_folder = [](const fs::path& given, const fs::path& kept) {
      return !given.empty() && fs::absolute(given) == kept;
    };
    const std::initializer_list<std::pair<const char*, bool>> unchanged{
        {"--nodes", now.nodes >= old.nodes},
        {"--hosts", now.hosts == old.hosts},
        {"--racks", now.racks == old.racks},
        {"--survive", now.policy.survive_rack == old.policy.survive_rack},
        {"--metrics-port", now.metrics_port == old.metrics_port},
        {"--memory", now.memory == old.memory},
        {"--flash", now.flash == old.flash},
        {"--flash-rate", now.flash_bytes_per_s == old.flash_bytes_per_s},
        {"--threads", now.threads == old.threads},
        {"--memory-dir", same_folder(now.memory_dir, old.memory_dir)},
        {"--flash-dir", same_folder(now.flash_dir, old.flash_dir)},
        {"--parity", now.policy.parity == old.policy.parity},
        {"--data-fragments", now.policy.data == old.policy.data},
        {"--min-fragment", now.policy.min_fragment_bytes == old.policy.min_fragment_bytes},
        {"--max-fragment", now.policy.max_fragment_bytes == old.policy.max_fragment_bytes}};
    for (const auto& [flag, same] : unchanged) {
      if (Given(flag) && !same) return flag;
    }
    return nullptr;
  }

  static void Announce(const LocalCluster& cluster) {
    const LocalOptions& options = cluster.options();
    std::size_t running = 0;
    for (std::uint32_t node = 0; node < options.nodes; ++node) running += cluster.Pid(node) ? 1 : 0;
    const std::string leftovers = launch::NameLeftovers(options.MemoryPlace(), "");
    if (!leftovers.empty()) Say("sluice: " + leftovers);
    fmt::print("{} nodes are up, each with {} of memory and {} flash. Set SLUICE_CLUSTER to {}\n",
               running, FormatSize(options.memory),
               options.flash == 0 ? "no" : FormatSize(options.flash) + " of",
               Escaped(cluster.cluster_file().native()));
  }

  const CLI::App* app_ = nullptr;
  std::string folder_;
  LocalOptions options_{.memory = 0};
  Unreleased leftovers_ = Unreleased::kRefuse;
  Timeout wait_ = LocalCluster::kStartTimeout;
};

class Add {
 public:
  void Define(CLI::App& app) {
    AddFolder(app, folder_);
    AddStartTimeout(app, wait_);
  }

  Status Run() {
    const auto turn = TakeTurnWithin(folder_, wait_);
    if (!turn) return Fail(turn.error());
    auto cluster = LocalCluster::Open(ThisProgram(), folder_);
    if (!cluster) {
      return Fail(Code::kSystem, "{}: `add` is for a cluster that `sluice up` started",
                  cluster.error().message);
    }
    if (Status here = cluster->CheckIsHere(); !here) return here;
    const std::uint32_t before = cluster->options().nodes;
    Status joined = cluster->Add().and_then([&](NodeId node) {
      return cluster->WaitUntilJoined(node, wait_).map([&] { fmt::print("{}\n", node); });
    });
    if (!joined) cluster->ForgetUnborn(before);
    return joined;
  }

 private:
  std::string folder_;
  Timeout wait_ = LocalCluster::kStartTimeout;
};

class Down {
 public:
  void Define(CLI::App& app) {
    AddFolder(app, folder_);
    AddDiscard(app, unreleased_, "Delete steps that are not yet released, too");
    AddDuration(app, "--wait", wait_, "How long to wait for an `up` or `add` in that folder");
  }

  Status Run() {
    // The hosts of a shared folder each remove their own nodes, all at once.
    const auto turn =
        launch::IsLocalCluster(folder_) ? launch::TakeTurn(folder_, wait_) : io::Descriptor();
    if (!turn) return Fail(turn.error());
    if (Status right = launch::CheckNothingIsOverlooked(folder_); !right) return right;
    if (std::error_code unknown; !fs::exists(folder_, unknown) && !unknown) {
      fmt::print("{} does not exist, so only what a deleted cluster there has left is removed\n",
                 Quoted(folder_));
    }
    return launch::TakeDown(folder_, unreleased_).map([](const std::vector<std::string>& machines) {
      if (machines.empty()) return;
      fmt::print("Nodes remain on {} other machines, such as {}: `sluice down` must run on each\n",
                 machines.size(), Quoted(machines.front()));
    });
  }

 private:
  std::string folder_;
  Unreleased unreleased_ = Unreleased::kRefuse;
  Timeout wait_ = 5min;
};

class Clean {
 public:
  void Define(CLI::App& app) {
    app.add_option("PLACE", places_, "Each --memory-dir or --flash-dir [default: /dev/shm]")
        ->check(CLI::ExistingDirectory.description(""));
    app.add_flag("--discard", discard_, "Remove it, with any steps that are not yet released");
  }

  Status Run() {
    if (places_.empty()) places_.emplace_back(launch::kSharedMemory);
    std::vector<launch::Leftover> dead = launch::FindData(places_);
    std::erase_if(dead, std::mem_fn(&launch::Leftover::InUse));
    Status status;
    for (const launch::Leftover& leftover : dead) {
      Print(leftover);
      if (Status removed = discard_ ? leftover.Remove() : Status(); status) status = removed;
    }
    if (dead.empty()) fmt::print("No dead cluster has left anything on {}\n", launch::HostName());
    if (!dead.empty() && !discard_) fmt::print("`sluice clean --discard` removes all of that\n");
    return status;
  }

 private:
  void Print(const launch::Leftover& leftover) const {
    const fs::path folder = leftover.ClusterFolder();
    // Release 0.1.0 did not sign its memory, nor 0.2.0 its flash.
    const bool is_signed = std::ranges::any_of(
        leftover.data, [](const launch::DataFolder& data) { return data.Signer().has_value(); });
    const char* const unknown = is_signed
                                    ? "a cluster whose folder was deleted, moved or used again"
                                    : "a cluster whose folder is not known, and may be intact";
    fmt::print("{}{} on {}, of {}, with {}:\n", discard_ ? "Removing " : "",
               FormatSize(leftover.BytesUsed()), launch::HostName(),
               folder.empty() ? unknown : "the cluster in " + Quoted(folder.native()),
               leftover.Inspect().Describe());
    for (const launch::DataFolder& data : leftover.data) {
      fmt::print("  {}\n", Escaped(data.path.native()));
    }
  }

  std::vector<fs::path> places_;
  bool discard_ = false;
};

}  // namespace

void AddClusterCommands(const CommandGroup& group) {
  group.Add<Up>("up",
                "Start a cluster on this machine, or those of its nodes that are not running");
  group.Add<Add>("add", "Add a node to a cluster on this machine, and print its id");
  group.Add<Down>("down", "Stop a cluster's nodes on this machine, and remove their data");
  group.Add<Clean>("clean", "List, or remove, what your dead clusters left on this machine");
}

}  // namespace sluice::cli
