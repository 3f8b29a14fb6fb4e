#include "wire/cluster_file.h"

#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>

#include "support/results.h"
#include "support/scratch_folder.h"

namespace sluice::test {
namespace {

namespace fs = std::filesystem;

class ClusterFileTest : public testing::Test {
 protected:
  void SetUp() override { Must(wire::WriteClusterFile(path, written)); }

  Result<wire::ClusterFile> ReadWith(const std::string& from, const std::string& to) {
    const std::string text = boost::replace_all_copy(folder.Read("cluster.json"), from, to);
    return wire::ReadClusterFile(folder.Write("edited.json", text));
  }

  ScratchFolder folder;
  std::string path = folder / "cluster.json";
  wire::ClusterFile written{wire::NewCredentials(),
                            {.data = 16, .parity = 2},
                            {{"alpha", 7000}, {"10.0.0.2", 7001}, {"fd00::3", 7002}}};
};

TEST_F(ClusterFileTest, ReadsBackWhatWasWritten) {
  const wire::ClusterFile read = Must(wire::ReadClusterFile(path));
  EXPECT_EQ(read.credentials.cluster_id, written.credentials.cluster_id);
  EXPECT_EQ(read.credentials.key, written.credentials.key);
  EXPECT_EQ(read.founders, written.founders);
  EXPECT_EQ(read.policy.data, 16U);
  EXPECT_EQ(read.policy.parity, 2U);
}

TEST_F(ClusterFileTest, IsFoundThroughItsFolderOrALink) {
  EXPECT_TRUE(Ok(wire::ReadClusterFile(folder.path())));
  const ScratchFolder elsewhere;
  fs::create_symlink(path, elsewhere / "link.json");
  EXPECT_TRUE(Ok(wire::ReadClusterFile(elsewhere / "link.json")));
}

TEST_F(ClusterFileTest, ListsLaterNodesInTheFoundersPlace) {
  EXPECT_EQ(written.Contacts().at(2), written.founders[2]);
  const auto shared = fs::perms::owner_read | fs::perms::group_read;
  fs::permissions(path, shared);
  const ScratchFolder elsewhere;
  fs::create_symlink(path, elsewhere / "link.json");
  const wire::NodeAddresses nodes{{1, {"10.0.0.2", 7001}}, {9, {"fd00::9", 7009}}};
  Must(wire::ListNodes(elsewhere / "link.json", {{4, {"delta", 7004}}}));
  Must(wire::ListNodes(elsewhere / "link.json", nodes));

  const wire::ClusterFile read = Must(wire::ReadClusterFile(path));
  EXPECT_EQ(read.Contacts(), nodes);
  EXPECT_EQ(read.founders, written.founders);
  EXPECT_EQ(fs::status(path).permissions(), shared);
  EXPECT_TRUE(FailsWith(ReadWith(R"("id": 9)", R"("id": -9)"), Code::kInvalidArgument, "id"));
}

TEST_F(ClusterFileTest, SurvivesAWindowsEditor) {
  folder.Write("cluster.json", "\xEF\xBB\xBF" + folder.Read("cluster.json"));
  EXPECT_EQ(Must(ReadWith("\n", "\r\n")).founders, written.founders);
}

TEST_F(ClusterFileTest, IsWorthWaitingForWhileMissingOrHalfReplaced) {
  EXPECT_TRUE(FailsWith(wire::ReadClusterFile(folder / "none.json"), Code::kUnavailable, "none"));
  const std::string old_file = folder.Read("cluster.json");
  written.credentials = wire::NewCredentials();
  Must(wire::WriteClusterFile(path, written));
  folder.Write("cluster.json", old_file);
  EXPECT_TRUE(FailsWith(wire::ReadClusterFile(path), Code::kUnavailable, "another cluster's key"));
}

TEST_F(ClusterFileTest, NamesWhatIsWrong) {
  for (const auto& [from, to, cause] : std::initializer_list<std::array<const char*, 3>>{
           {"{", "", "malformed"},
           {"founders", "nodes", "founders"},
           {"\"format\": 1", "\"format\": 2", "format"},
           {"alpha:7000", "alpha", "not an address"},
           {"alpha:7000", "alpha:70000", "not an address"},
           {"alpha:7000", "10.0.0.2:7001", "listed twice"},
           {"\"alpha:7000\",", "", "3 to 4096 nodes"},
           {"\"parity\": 2", "\"parity\": 3", "16+3"},
           {"\"parity\": 2", "\"parity\": 4294967297", "stripes.parity"},
           {"\"cluster_id\": \"", "\"cluster_id\": \"../", "cluster_id"}}) {
    const auto read = ReadWith(from, to);
    EXPECT_TRUE(FailsWith(read, Code::kInvalidArgument, cause)) << to;
    EXPECT_TRUE(FailsWith(read, Code::kInvalidArgument, "edited.json")) << to;
  }
}

TEST_F(ClusterFileTest, RefusesHugeAndDeepFiles) {
  EXPECT_TRUE(FailsWith(wire::ReadClusterFile(folder.Write("huge", std::string(5 * kMiB, ' '))),
                        Code::kTooLarge));
  const std::string deep = std::string(kMiB, '[') + std::string(kMiB, ']');
  EXPECT_TRUE(FailsWith(ReadWith("\"alpha:7000\"", deep), Code::kInvalidArgument));
}

}  // namespace
}  // namespace sluice::test
