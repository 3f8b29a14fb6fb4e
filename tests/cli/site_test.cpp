// Hosts that are set up in awkward ways.

#include "cli/command_line.h"

namespace sluice::test {
namespace {

// Runs scripts in mount and process namespaces of their own, whose end takes every node with it.
class Site : public testing::Test {
 protected:
  void SetUp() override {
    if (const Outcome tried = Shell("true"); tried.exit_code != 0) GTEST_SKIP() << tried;
  }

  Outcome Shell(const std::string& script) {
    const std::string bin = std::filesystem::path(SluiceProgram()).parent_path();
    return Process(Line("/usr/bin/unshare --map-root-user --mount-proc --pid --kill-child sh -ec",
                        {R"(cd "$0"; PATH=$1:$PATH; export SLUICE_CLUSTER=c; )" + script,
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

}  // namespace
}  // namespace sluice::test
