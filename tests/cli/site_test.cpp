// Hosts that are set up in awkward ways.

#include <sys/resource.h>

#include "cli/command_line.h"

namespace sluice::test {
namespace {

// Runs scripts in network, mount and process namespaces of their own, whose end takes every node
// with it.
class Site : public testing::Test {
 protected:
  void SetUp() override {
    if (const Outcome tried = Shell("true"); tried.exit_code != 0) GTEST_SKIP() << tried;
  }

  Outcome Shell(const std::string& script) {
    const std::string bin = std::filesystem::path(SluiceProgram()).parent_path();
    return Process(
               Line(
                   "/usr/bin/unshare --map-root-user --net --mount-proc --pid --kill-child bash "
                   "-ec",
                   {R"(cd "$0"; PATH=$1:$PATH:/usr/sbin; export SLUICE_CLUSTER=c; ip link set lo up; )" +
                        script,
                    scratch.path(), bin}))
        .Wait();
  }

  ScratchFolder scratch;
};

constexpr const char* kSmallSharedMemory = "mount -t tmpfs -o size=300M none /dev/shm; ";

void ExpectArenasFillTheSharedMemory(const std::string& status) {
  const nlohmann::json nodes = nlohmann::json::parse(status).at("nodes");
  ASSERT_EQ(nodes.size(), 3U);
  for (const auto& node : nodes) {
    EXPECT_THAT(node.at("data_dirs").at(0).get<std::string>(), testing::StartsWith("/dev/shm/"));
    EXPECT_GT(node.at("memory_capacity"), 48 * kMiB);
  }
}

TEST_F(Site, UpFitsItsDefaultMemoryToASmallSharedMemory) {
  ExpectArenasFillTheSharedMemory(Output(
      Shell(kSmallSharedMemory + std::string("sluice up --dir c >&2; sluice status --json"))));
}

TEST_F(Site, NodesFitTheirDefaultMemoryToASmallSharedMemory) {
  ExpectArenasFillTheSharedMemory(Output(Shell(fmt::format(
      "{} for id in 0 1 2; do sluice node --dir c --nodes 3 --id $id --interface {} & done; "
      "sluice wait --dir c --wait 90s; sluice status --json",
      kSmallSharedMemory, HostOf(0)))));
}

TEST_F(Site, AMemoryThatCannotFitIsRefused) {
  EXPECT_TRUE(Exits(Shell(kSmallSharedMemory + std::string("sluice up --dir c --memory 400M")), 1,
                    {"'/dev/shm'", "of 300 MiB", "--memory-dir"}));
  EXPECT_TRUE(std::filesystem::is_empty(scratch / "c"));
}

TEST_F(Site, NodesThatFitOneByOneButNotTogetherAreRefused) {
  EXPECT_TRUE(Exits(Shell("mount -t tmpfs -o size=64M none /dev/shm; sluice up --dir c"), 1,
                    {"3 nodes", "of 64 MiB", "--memory-dir"}));
}

TEST_F(Site, AFullSpillDiskIsNamedInTheLogAndTheStatus) {
  EXPECT_THAT(Output(Shell(R"(
    mount -t tmpfs none /dev/shm
    mkdir nvme && mount -t tmpfs -o size=1M none nvme
    sluice up --dir c --nodes 3 --memory 64M --flash 1G --flash-dir nvme
    head -c 12M /dev/urandom >data
    for step in 0 1 2 3; do
      sluice declare s $step --bytes 12MiB --participants 1 --consumers 1
      sluice put s $step --participant 0 --offset 0 --wait 1h data &
    done
    until sluice status | grep 'Flash has given errors'; do sleep 0.1; done
    until grep 'flash is full' c/node-*/node.log; do sleep 0.1; done
  )")),
              HasSubstr("No space left on device"));
}

constexpr const char* kHandOff = R"(
  sluice declare s 0 --bytes 5 --participants 1 --consumers 1
  printf hello | sluice put s 0 --participant 0 --offset 0 -
  sluice get s 0 --consumer 0 -o -
)";

// Four hosts on 10.0.0.0/24, whose names resolve nowhere. Each also has a bridge with the same
// address as the others', and a network that nobody shares, which has its default route.
constexpr const char* kHosts = R"(
  mount -t tmpfs none /run
  mount -t tmpfs none /dev/shm
  ip link add name switch up type bridge
  ip address add 10.0.0.254/24 dev switch
  for n in 1 2 3 4; do
    ip netns add h$n
    for network in docker0:172.17.0.1/16 own0:192.168.$n.1/24; do
      ip -n h$n link add name ${network%:*} up type veth peer name ${network%:*}-end
      ip -n h$n link set ${network%:*}-end up
      ip -n h$n address add ${network#*:} dev ${network%:*}
    done
    ip -n h$n route add default dev own0
    ip link add name h$n master switch up type veth peer name ib0 netns h$n
    ip -n h$n address add 10.0.0.$n/24 dev ib0
    ip -n h$n link set ib0 up
    ip -n h$n link set lo up
    until ip -n h$n link show ib0 | grep -q 'state UP'; do sleep 0.1; done
  done
  start() {
    nsenter --net=/run/netns/h$(($1 + 1)) unshare --uts sh -c "hostname h$1.invalid;
      exec sluice node --dir c --nodes 3 --id $1 --memory 64M $2" &
  }
  echo 'hosts: files' >nsswitch.conf
  mount --bind nsswitch.conf /etc/nsswitch.conf
)";

TEST_F(Site, HostsWhoseNamesDoNotResolveFindTheNetworkThatTheyShare) {
  const std::string script = R"(
    start 0; start 1; start 2
    sluice wait --dir c --wait 90s
    start 3
    until sluice status | grep -q '^4 of 4'; do ((SECONDS < 120)); sleep 0.1; done
    sluice status --json >status
  )";
  EXPECT_EQ(Output(Shell(kHosts + script + kHandOff)), "hello");
  const nlohmann::json nodes = nlohmann::json::parse(scratch.Read("status")).at("nodes");
  for (int node = 0; node < 4; ++node) {
    EXPECT_THAT(nodes.at(node).at("address").get<std::string>(),
                testing::StartsWith(fmt::format("10.0.0.{}:", node + 1)));
  }
}

TEST_F(Site, WaitSuspectsTheAddressesOfFoundersThatStartedButDoNotMeet) {
  const std::string script = R"(
    for n in 0 1 2; do start $n '--interface own0'; done
    until [ -e c/cluster.json ]; do ((SECONDS < 120)); sleep 0.1; done
    sluice wait --dir c --wait 1s
  )";
  EXPECT_TRUE(Exits(Shell(kHosts + script), 75, {"192.168.3.1:", "--interface"}));
}

TEST_F(Site, ThreadsDoNotTakeTheirStacksFromTheLimit) {
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_STACK, &limit), 0);
#ifdef SLUICE_SANITIZED
  limit.rlim_max = 0;  // A sanitizer needs the address space that the limit would move things into.
#endif
  if (limit.rlim_max != RLIM_INFINITY) GTEST_SKIP() << "the stack's limit cannot be raised";
  const std::string script =
      "mount -t tmpfs none /dev/shm; ulimit -s $((4 << 30)); sluice up --dir c --memory 64M >&2";
  EXPECT_EQ(Output(Shell(script + kHandOff)), "hello");
}

TEST_F(Site, ALimitOnFileSizesIsRaisedOrNamed) {
  const std::string up = "mount -t tmpfs none /dev/shm; sluice up --dir c --memory 64M >&2";
  EXPECT_TRUE(Exits(Shell("ulimit -f 1024; " + up), 1, {"ulimit -f", "1 MiB"}));
  EXPECT_EQ(Output(Shell("ulimit -Sf 4; " + up + kHandOff)), "hello");
}

}  // namespace
}  // namespace sluice::test
