// up, add and down: a whole cluster on this machine.

#include "base/text.h"
#include "launch/local_cluster.h"
#include "launch/machine.h"
#include "launch/process.h"
#include "node_flags.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;
using launch::LocalCluster;
using launch::LocalOptions;
using launch::ThisProgram;

void AddFolder(CLI::App& app, std::string& folder) {
  app.add_option("--dir", folder, "The cluster's folder")->required()->check(NotEmpty());
}

void AddStartTimeout(CLI::App& app, Timeout& wait) {
  AddDuration(app, "--wait", wait, "How long the nodes may take to start");
}

class Up {
 public:
  void Define(CLI::App& app) {
    app_ = &app;
    AddFolder(app, folder_);
    AddNodeCount(app, options_.nodes, "How many nodes")->capture_default_str();
    app.add_option("--hosts", options_.hosts, "Pretend host names, dealt to the nodes in turn")
        ->delimiter(',');
    AddPort(app, "--metrics-port", options_.metrics_port, "Node i serves metrics on this port + i");
    AddStartTimeout(app, wait_);
    AddResourceFlags(app, options_);
    AddStripeFlags(app, options_.policy);
  }

  Status Run() {
    if (!launch::IsLocalCluster(folder_)) {
      if (Status prepared = PrepareToFound(); !prepared) return prepared;
    }
    const io::Descriptor turn = launch::TakeTurn(folder_);
    auto cluster = LocalCluster::Open(ThisProgram(), folder_);
    if (cluster) return Resume(*cluster).map([&] { Announce(*cluster); });
    if (cluster.error().code != Code::kUnavailable) return Fail(cluster.error());
    // Unlike a dead run's leftovers, these may be the key to nodes that run elsewhere.
    if (wire::ReadClusterFile(folder_) && launch::NodeFolder::FindAll(folder_).empty()) {
      return Fail(Code::kConflict,
                  "{} holds another cluster's file and key: choose another "
                  "folder, or discard them with `sluice down`",
                  Quoted(folder_));
    }
    return LocalCluster::Create(ThisProgram(), folder_, options_, wait_).map(Announce);
  }

 private:
  [[nodiscard]] bool Given(const char* flag) const { return app_->count(flag) > 0; }

  // A turn needs the folder, and a cluster that cannot be should not leave one behind.
  Status PrepareToFound() {
    RequireUsage(wire::CheckFounding(options_.nodes, options_.policy));
    const launch::MemoryLimit limit = launch::FindMemoryLimit();
    if (!Given("--memory")) {
      options_.memory = std::min(kGiB, launch::DefaultMemory(limit, options_.nodes));
    }
    return launch::CheckMemory(options_.memory, options_.nodes, limit).and_then([&] {
      return launch::CreateFolders(folder_);
    });
  }

  Status Resume(LocalCluster& cluster) const {
    if (const char* flag = ChangedFlag(cluster.options())) {
      return Fail(Code::kConflict,
                  "{} holds a cluster with another {}: leave that option out to restart it, or "
                  "discard it with `sluice down`",
                  Quoted(folder_), flag);
    }
    while (Given("--nodes") && cluster.options().nodes < options_.nodes) {
      if (const auto added = cluster.Add(); !added) return Fail(added.error());
    }
    return cluster.Up(wait_);
  }

  [[nodiscard]] const char* ChangedFlag(const LocalOptions& old) const {
    const LocalOptions& now = options_;
    const auto same_folder = [](const fs::path& given, const fs::path& kept) {
      return !given.empty() && fs::absolute(given) == kept;
    };
    const std::initializer_list<std::pair<const char*, bool>> unchanged{
        {"--nodes", now.nodes >= old.nodes},
        {"--hosts", now.hosts == old.hosts},
        {"--metrics-port", now.metrics_port == old.metrics_port},
        {"--memory", now.memory == old.memory},
        {"--ledger-memory", now.ledger_memory == old.ledger_memory},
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
    std::vector<NodeId> on_disk;
    std::size_t running = 0;
    for (std::uint32_t node = 0; node < options.nodes; ++node) {
      if (!cluster.Pid(node)) continue;
      ++running;
      const auto folders = cluster.DataDirs(node);
      const bool shared = !folders.empty() && folders[0].parent_path() == launch::kSharedMemory;
      if (!shared && options.memory_dir.empty()) on_disk.push_back(node);
    }
    if (!on_disk.empty()) {
      fmt::print(stderr, "sluice: {} had no room for {}, whose memory is backed by {} instead\n",
                 launch::kSharedMemory, launch::NameNodes(on_disk),
                 Quoted(cluster.folder().native()));
    }
    fmt::print("{} nodes are up, each with {} of memory and {} flash. Set SLUICE_CLUSTER to {}\n",
               running, FormatSize(options.memory),
               options.flash == 0 ? "no" : FormatSize(options.flash) + " of",
               Escaped(cluster.cluster_file().native()));
  }

  const CLI::App* app_ = nullptr;
  std::string folder_;
  LocalOptions options_;
  Timeout wait_ = LocalCluster::kStartTimeout;
};

class Add {
 public:
  void Define(CLI::App& app) {
    AddFolder(app, folder_);
    AddStartTimeout(app, wait_);
  }

  Status Run() {
    const io::Descriptor turn = launch::TakeTurn(folder_);
    auto cluster = LocalCluster::Open(ThisProgram(), folder_);
    if (!cluster) {
      return Fail(Code::kSystem, "{}: `add` is for a cluster that `sluice up` started",
                  cluster.error().message);
    }
    return cluster->Add().and_then([&](NodeId node) {
      return cluster->WaitUntilJoined(node, wait_).map([&] { fmt::print("{}\n", node); });
    });
  }

 private:
  std::string folder_;
  Timeout wait_ = LocalCluster::kStartTimeout;
};

class Down {
 public:
  void Define(CLI::App& app) {
    AddFolder(app, folder_);
    app.add_flag("--discard")->description("Delete steps that are not yet released, too");
  }

  Status Run() {
    // The hosts of a shared folder each remove their own nodes, all at once.
    const io::Descriptor turn =
        launch::IsLocalCluster(folder_) ? launch::TakeTurn(folder_) : io::Descriptor();
    return launch::TakeDown(folder_).map([](const std::vector<std::string>& machines) {
      if (machines.empty()) return;
      fmt::print("Nodes remain on {} other machines, such as {}: `sluice down` must run on each\n",
                 machines.size(), Quoted(machines.front()));
    });
  }

 private:
  std::string folder_;
};

}  // namespace

void AddClusterCommands(const CommandGroup& group) {
  group.Add<Up>("up",
                "Start a cluster on this machine, or those of its nodes that are not running");
  group.Add<Add>("add", "Add a node to a cluster on this machine, and print its id");
  group.Add<Down>("down", "Stop a cluster's nodes on this machine, and remove their data");
}

}  // namespace sluice::cli
