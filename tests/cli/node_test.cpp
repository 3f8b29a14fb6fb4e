// node, wait and init: clusters whose nodes somebody else starts.

#include <sys/resource.h>

#include <csignal>
#include <list>
#include <thread>

#include "cli/command_line.h"
#include "io/event_loop.h"
#include "wire/cluster_file.h"

namespace sluice::test {
namespace {

std::uint16_t FreePort(const std::string& host) {
  const auto loop = Must(io::EventLoop::Create());
  return Must(io::Listener::Bind({loop.get()}, {host, 0}))->port();
}

struct IdleReceiver final : io::Receiver {
  io::Landing OnHead(ByteView /*head*/, std::size_t /*body_bytes*/) override { return {}; }
  void OnClosed(const Error& why) override { ADD_FAILURE() << why.message; }
};

class Nodes : public testing::Test {
 protected:
  // As srun would start it.
  Process& StartTask(int task, const std::string& job, const std::string& options = "") {
    Words command = InJob(job, "node --nodes 3 --memory 96M --interface " + HostOf(0) + options);
    command.insert(command.begin() + 1, fmt::format("SLURM_PROCID={}", task));
    return processes.emplace_back(command);
  }
  void StartJob(const std::string& job, const std::string& options = "") {
    for (const int task : {2, 1, 0}) StartTask(task, job, options);
    Output(Process(InJob(job, "wait --wait 90s")).Wait());
  }
  Words InJob(const std::string& job, const std::string& line) {
    Words command = SluiceCommand(Line(line, {"--dir", cluster.folder()}));
    command.insert(command.begin(), {"/usr/bin/env", "SLURM_JOB_ID=" + job});
    return command;
  }

  void Init() {
    std::string line = "init";
    for (const int node : {0, 1, 2})
      line += fmt::format(" {}:{}", HostOf(node), FreePort(HostOf(node)));
    Output(cluster.InFolder(line));
  }
  Words ListedNode(int node, const std::string& options = "--memory 96M") {
    return SluiceCommand(Line(
        fmt::format("node --id {0} --host h{0} --interface {1} {2}", node, HostOf(node), options),
        {"--cluster", cluster.cluster_file(), "--state-dir",
         fmt::format("{}/node-{}", cluster.folder(), node)}));
  }

  Deployment cluster;
  std::list<Process> processes;
};

TEST_F(Nodes, MeetInASharedFolderAndExitCleanlyOnDown) {
  StartJob("100");
  cluster.Put("hello");
  EXPECT_TRUE(cluster.Holds("hello"));
  EXPECT_TRUE(Exits(Process(InJob("100", "node --nodes 3 --id 1")).Wait(), 1, {"already running"}));
  cluster.Release();
  Output(cluster.InFolder("down"));
  for (Process& node : processes) EXPECT_TRUE(Exits(node.Wait(), 0));
  EXPECT_TRUE(std::filesystem::is_empty(cluster.folder()));
}

TEST_F(Nodes, WaitNamesTheOneThatNeverCame) {
  EXPECT_TRUE(Exits(Process(InJob("100", "wait --wait 0")).Wait(), 75, {"no node of run '100'"}));
  StartTask(0, "100");
  StartTask(2, "100");
  EXPECT_TRUE(Eventually([&] {
    return bool{Exits(Process(InJob("100", "wait --wait 0")).Wait(), 75, {"for node 1 of"})};
  }));
}

TEST_F(Nodes, KilledTogetherTheyRecoverInTheSameJobAndStartAfreshInTheNext) {
  StartJob("100");
  const std::string data = Noise(kMiB);
  cluster.Put(data);
  const auto old_data = cluster.DataDirs();
  processes.clear();
  StartJob("100");
  EXPECT_TRUE(cluster.Holds(data));
  cluster.Release();
  // A node that is killed with fragments cannot know by itself that they were released.
  ASSERT_TRUE(Eventually([&] {
    return std::ranges::all_of(cluster.Status().at("nodes"),
                               [](const auto& node) { return node.at("memory_used") == 0; });
  }));
  processes.clear();

  Process early(
      SluiceCommand(Line("status --json --wait 90s --cluster", {cluster.cluster_file()})));
  EXPECT_TRUE(Exits(Process(InJob("101", "wait --wait 1s")).Wait(), 75, {"101"}));
  StartJob("101");
  EXPECT_TRUE(nlohmann::json::parse(Output(early.Wait())).at("buffers").empty());
  EXPECT_THAT(old_data, Each(Not(Exists())));
}

TEST_F(Nodes, KeepTheirDataIfRestartedUnderAnotherNameWhileTheirRunGoesOn) {
  StartJob("100");
  cluster.Put("hello");
  processes.erase(std::next(processes.begin()), processes.end());
  for (const char* id : {"0", "1"}) {
    const Words command = InJob("101", fmt::format("node --nodes 3 --wait 0 --id {}", id));
    EXPECT_TRUE(Exits(Process(command).Wait(), 1, {"--run '100'"}));
  }
  for (const int task : {0, 1}) StartTask(task, "100");
  EXPECT_TRUE(cluster.Holds("hello"));
}

class StoppedNodes : public Nodes, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(By, StoppedNodes, testing::Values(SIGTERM, SIGKILL));

TEST_P(StoppedNodes, KeepUnreleasedStepsFromAnotherRunUnlessToldToDiscardThem) {
  StartJob("100");
  const std::string data = Noise(kMiB);
  cluster.Put(data, 7);
  const auto old_data = cluster.DataDirs();
  for (const Process& node : processes) node.Signal(GetParam());
  for (Process& node : processes) node.Wait();
  for (const int task : {0, 1, 2}) {
    EXPECT_TRUE(
        Exits(StartTask(task, "101").Wait(), 1, {"step 7 of 'ocean'", "--run '100'", "--discard"}));
  }
  EXPECT_TRUE(Exits(cluster.InFolder("up"), 1, {"step 7 of 'ocean'", "--discard"}));
  StartJob("100");
  EXPECT_TRUE(cluster.Holds(data, 7));

  processes.clear();
  StartJob("101", " --discard");
  EXPECT_THAT(old_data, Each(Not(Exists())));
  EXPECT_TRUE(cluster.Status().at("buffers").empty());
}

TEST_P(StoppedNodes, KeepTheirArenasUntilTheJobEnds) {
  std::list<Process> holders;
  for (const int id : {0, 1, 2}) {
    holders.emplace_back(InJob("100", fmt::format("discard-on-exit --id {}", id)));
  }
  StartJob("100");
  const std::string bytes = Noise(kMiB);
  cluster.Put(bytes);
  const auto data = cluster.DataDirs();
  for (const auto& folder : data) {
    ASSERT_TRUE(Eventually([&] { return std::filesystem::is_symlink(folder / "arena"); }));
  }
  const auto end = [](std::list<Process>& all) {
    for (const Process& process : all) process.Signal(GetParam());
    for (Process& process : all) process.Wait();
    all.clear();
  };
  end(processes);
  EXPECT_TRUE(Exits(cluster.InFolder("down"), 1, {"step 0 of 'ocean'"}));
  StartJob("100");
  EXPECT_TRUE(cluster.Holds(bytes));

  end(holders);
  end(processes);
  for (const auto& folder : data) {
    EXPECT_THAT(GetParam() == SIGTERM ? folder : folder / "arena", Not(Exists()));
  }
  StartJob("100");
  EXPECT_TRUE(Exits(cluster.Run("get ocean 0 --consumer 0 -o -"), 6));
}

TEST_F(Nodes, ThatDiscardOnExitDoSoWhenStoppedAndNotWhenKilled) {
  StartJob("100", " --discard-on-exit");
  const std::string bytes = Noise(kMiB);
  cluster.Put(bytes);
  const auto data = cluster.DataDirs();
  processes.clear();
  StartJob("100", " --discard-on-exit");
  EXPECT_TRUE(cluster.Holds(bytes));

  for (const Process& node : processes) node.Signal(SIGTERM);
  for (Process& node : processes) node.Wait();
  EXPECT_THAT(data, Each(Not(Exists())));
  StartJob("101");
}

TEST_F(Nodes, ThatDiscardOnExitStillSurviveTheCrashOfOne) {
  StartJob("100", " --discard-on-exit");
  const std::string data = Noise(kMiB);
  cluster.Put(data);
  for (const int task : {2, 1}) {
    processes.pop_front();
    const pid_t pid = StartTask(task, "100", " --discard-on-exit").pid();
    ASSERT_TRUE(Eventually([&] {
      const nlohmann::json status = cluster.Status();
      return status.at("protected") && status.at("nodes").at(task).at("pid") == pid;
    }));
  }
  EXPECT_TRUE(cluster.Holds(data));
}

TEST_F(Nodes, DoNotReplaceARunWhoseFilesOnAnotherHostMayHoldSteps) {
  const auto folder = launch::NodeFolder::In(cluster.folder(), 0);
  Must(folder.Create());
  launch::NodeRecord record;
  record.machine = "far";
  record.run = "100";
  record.founders = 3;
  record.cluster_id = "old";
  record.memory_folder = "/nowhere";
  Must(folder.Write(record));
  EXPECT_TRUE(Exits(StartTask(0, "101").Wait(), 1, {"'far'", "--discard"}));
  record.stopped = true;
  Must(folder.Write(record));
  StartJob("101");
}

TEST_F(Nodes, SpareTheMemoryOfARunningNodeWhoseFolderWasDeleted) {
  StartJob("100");
  StartTask(3, "100");
  ASSERT_TRUE(Eventually([&] { return cluster.Status().at("nodes").size() == 4; }));
  DeleteUnderRunningNodes(cluster.folder() + "/node-3");
  EXPECT_TRUE(Exits(StartTask(3, "100").Wait(), 1, {"already running", "was deleted"}));
  EXPECT_TRUE(std::filesystem::exists(cluster.Status().at("nodes").at(3).at("data_dirs").at(0)));
}

TEST_F(Nodes, TakeOverTheFolderOfADeadLocalCluster) {
  Output(cluster.InFolder("up --memory 64M"));
  Must(Must(launch::LocalCluster::Open(SluiceProgram(), cluster.folder())).StopAll());
  StartJob("100");
  EXPECT_TRUE(Exits(cluster.InFolder("add"), 1, {"that `sluice up` started"}));
}

TEST_F(Nodes, RefuseOtherStripesOnARestart) {
  StartJob("100");
  processes.pop_back();
  const auto restart = [&](const std::string& options) {
    const std::string node = "node --nodes 3 --id 0 --interface " + HostOf(0);
    return Process(InJob("100", node + " " + options)).Wait();
  };
  EXPECT_TRUE(Exits(restart("--parity 2"), 1, {"other stripes (8+1)"}));
}

TEST_F(Nodes, DoNotFoundAnewOverTheirDataWhileTheKeyIsMissing) {
  StartJob("100");
  cluster.Put("hello");
  processes.clear();
  std::filesystem::rename(cluster.folder() + "/cluster.key", cluster.scratch() / "key");
  EXPECT_TRUE(Exits(StartTask(0, "100").Wait(), 1, {"restore it"}));
  std::filesystem::rename(cluster.scratch() / "key", cluster.folder() + "/cluster.key");
  StartJob("100");
  EXPECT_TRUE(cluster.Holds("hello"));
}

TEST_F(Nodes, AWrongInterfaceFailsAtOnce) {
  const std::string node = "node --nodes 3 --id 0 --interface ";
  EXPECT_TRUE(Exits(cluster.InFolder(node + "ib9"), 1, {"'ib9'", "lo (127.0.0.1)"}));
}

TEST_F(Nodes, FormAClusterFromAListWhichAnotherJoins) {
  Init();
  for (const int node : {0, 1, 2}) processes.emplace_back(ListedNode(node));
  Output(cluster.Run("wait --wait 90s"));
  const std::string data = Noise(kMiB);
  cluster.Put(data);
  processes.emplace_back(ListedNode(3));
  EXPECT_TRUE(Eventually([&] { return cluster.Status().at("nodes").size() == 4; }));
  EXPECT_EQ(cluster.Status().at("failure_domain"), "host");

  processes.front().Signal(SIGTERM);
  EXPECT_TRUE(Exits(processes.front().Wait(), 0));
  EXPECT_TRUE(cluster.Holds(data));
  EXPECT_TRUE(Exits(Process(ListedNode(0, "--memory 128M")).Wait(), 1, {"--memory 96 MiB"}));
  Output(cluster.Run("drain 3 --wait 90s"));
  EXPECT_TRUE(Exits(processes.back().Wait(), 0));
  processes.emplace_back(ListedNode(3, "--memory 128M"));
  EXPECT_TRUE(Eventually([&] { return cluster.Status().at("nodes").size() == 4; }));
}

TEST_F(Nodes, AreDrainedAgainIfTheyReturnUnseen) {
  StartJob("100");
  StartTask(3, "100");
  const auto listed_as = [&](const std::string& state) {
    return Eventually([&] {
      const nlohmann::json nodes = cluster.Status().at("nodes");
      return nodes.size() == 4 && nodes.back().at("state") == state;
    });
  };
  ASSERT_TRUE(listed_as("up"));
  // A put goes around a node that is slow, and the drain might then do without that node.
  int step = 0;
  ASSERT_TRUE(Eventually([&] {
    cluster.Put(Noise(8 * kMiB), step);
    const nlohmann::json nodes = cluster.Status().at("nodes");
    const bool even = std::ranges::all_of(nodes, [&](const nlohmann::json& node) {
      return node.at("memory_used") == nodes.front().at("memory_used");
    });
    if (!even) Output(cluster.Run(fmt::format("release ocean {} --consumer 0", step++)));
    return even;
  }));

  // The drain needs every other node, so it cannot end before its command is paused. A node
  // that was only silent would hold that command's first look until it was declared dead.
  processes.pop_front();
  Process drain(SluiceCommand(Line("drain 3 --wait 90s", {"--cluster", cluster.cluster_file()})));
  ASSERT_TRUE(listed_as("draining"));
  drain.Signal(SIGSTOP);
  // A look that the command has begun could still be answered, and say that the node has left.
  processes.clear();
  for (const int task : {0, 1, 2}) StartTask(task, "100");
  EXPECT_TRUE(Exits(StartTask(3, "100").Wait(), 0));
  StartTask(3, "100");
  ASSERT_TRUE(listed_as("up"));

  drain.Signal(SIGCONT);
  EXPECT_TRUE(Exits(drain.Wait(), 0));
  EXPECT_EQ(cluster.Status().at("nodes").size(), 3U);
}

TEST_F(Nodes, JoinAClusterWhoseFoundersHaveAllLeft) {
  StartJob("100");
  cluster.Put("hello");
  const auto has_nodes = [&](std::size_t count) {
    return Eventually([&] { return cluster.Status().at("nodes").size() == count; });
  };
  for (const int founder : {0, 1, 2}) {
    StartTask(founder + 3, "100");
    ASSERT_TRUE(has_nodes(4));
    Output(cluster.Run(fmt::format("drain {} --wait 90s", founder)));
  }
  StartTask(6, "100");
  EXPECT_TRUE(has_nodes(4));

  // Back and empty, the founders must not start a second cluster while the first is down.
  processes.clear();
  for (const int founder : {0, 1, 2}) StartTask(founder, "100");
  EXPECT_TRUE(Exits(Process(InJob("100", "wait --wait 1s")).Wait(), 75));
  for (const int node : {3, 4, 5, 6}) StartTask(node, "100");
  Output(Process(InJob("100", "wait --wait 90s")).Wait());
  EXPECT_TRUE(has_nodes(7));
  EXPECT_TRUE(cluster.Holds("hello"));
}

TEST_F(Nodes, ThatHaveAllLeftFoundNoSecondClusterFromTheOldFile) {
  Init();
  const std::string old_file = cluster.scratch().Read(cluster.cluster_file());
  for (const int node : {0, 1, 2, 3, 4, 5}) processes.emplace_back(ListedNode(node));
  ASSERT_TRUE(Eventually([&] { return cluster.Status().at("nodes").size() == 6; }));
  for (const int founder : {0, 1, 2}) Output(cluster.Run(fmt::format("drain {}", founder)));
  processes.clear();

  cluster.scratch().Write(cluster.cluster_file(), old_file);
  for (const int founder : {0, 1, 2}) processes.emplace_back(ListedNode(founder));
  ASSERT_TRUE(Eventually([&] { return cluster.Run("status").exit_code == 0; }));
  EXPECT_TRUE(Exits(cluster.Run("wait --wait 3s"), 75));
}

TEST_F(Nodes, RefuseTheFolderOfAnotherCluster) {
  Init();
  Process first(ListedNode(0));
  ASSERT_TRUE(
      Eventually([&] { return std::filesystem::exists(cluster.folder() + "/node-0/node.json"); }));
  first.Signal(SIGKILL);
  first.Wait();
  Output(cluster.InFolder("init --discard 127.0.1.1:1 127.0.1.2:1 127.0.1.3:1"));
  EXPECT_TRUE(Exits(Process(ListedNode(0)).Wait(), 1, {"--state-dir"}));
}

TEST_F(Nodes, TakeMoreClientsThanTheirSoftDescriptorLimit) {
  constexpr std::ptrdiff_t kClients = 1500;
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  Init();
  for (const int node : {0, 1, 2}) {
    Words command = ListedNode(node);
    command.insert(command.begin(), {"/usr/bin/prlimit", "--nofile=1024:"});
    processes.emplace_back(command);
  }
  Output(cluster.Run("wait --wait 90s"));

  const wire::ClusterFile file = Must(wire::ReadClusterFile(cluster.cluster_file()));
  const auto loop = Must(io::EventLoop::Create());
  IdleReceiver idle;
  std::vector<std::unique_ptr<io::Channel>> clients;
  while (std::ssize(clients) < kClients) {
    clients.push_back(wire::Dial(*loop, file.founders[0], file.credentials));
    clients.back()->Start(idle);
  }
  const std::string descriptors = fmt::format("/proc/{}/fd", processes.front().pid());
  EXPECT_TRUE(Eventually([&] {
    for (int turn = 0; turn < 50; ++turn) loop->RunOnce(1ms);
    return std::distance(std::filesystem::directory_iterator(descriptors), {}) > kClients;
  }));
  cluster.Put("hello");
  EXPECT_TRUE(cluster.Holds("hello"));
}

TEST_F(Nodes, ServePrometheusMetrics) {
  Init();
  const std::uint16_t port = FreePort(HostOf(0));
  processes.emplace_back(ListedNode(0, fmt::format("--memory 96M --metrics-port {}", port)));
  for (const int node : {1, 2}) processes.emplace_back(ListedNode(node));
  Output(RunSluice(Line("declare --bytes 1 --participants 1 --consumers 1 --cluster",
                        {cluster.cluster_file(), "a\"} 9", "0"})));
  std::string page;
  EXPECT_TRUE(Eventually([&] {
    page = Process(Line(fmt::format("/usr/bin/curl -s --noproxy * {}:{}/metrics", HostOf(0), port)))
               .Wait()
               .out;
    return page.find(R"(sluice_buffers{stream="a\"} 9",state="filling"} 1)") != std::string::npos;
  })) << page;
  EXPECT_THAT(page, HasSubstr("# TYPE sluice_received_bytes_total counter"));
  EXPECT_THAT(page, HasSubstr("\nsluice_memory_used_bytes 0\n"));
}

TEST_F(Nodes, NameOneThatKeepsBeingPaused) {
  Init();
  const std::uint16_t port = FreePort(HostOf(0));
  processes.emplace_back(ListedNode(0, fmt::format("--memory 96M --metrics-port {}", port)));
  for (const int node : {1, 2}) processes.emplace_back(ListedNode(node));
  cluster.Put("hello");
  const std::string curl =
      fmt::format("/usr/bin/curl -s --noproxy * {}:{}/metrics", HostOf(0), port);
  const auto shows = [&](const std::string& page, const char* text) {
    return page.find(text) != std::string::npos;
  };
  {
    const std::jthread throttle([pid = processes.back().pid()](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ::kill(pid, SIGSTOP);
        std::this_thread::sleep_for(490ms);
        ::kill(pid, SIGCONT);
        std::this_thread::sleep_for(10ms);
      }
    });
    EXPECT_TRUE(
        Eventually([&] { return shows(Process(Line(curl)).Wait().out, "{node=\"2\",ailment="); }));
    EXPECT_TRUE(Eventually([&] { return shows(cluster.Run("status").out, "Node 2 on "); }));
    EXPECT_TRUE(Eventually([&] { return cluster.Status()["nodes"][2]["ailment"] != "none"; }));
  }
  EXPECT_TRUE(cluster.Holds("hello"));
}

}  // namespace
}  // namespace sluice::test
