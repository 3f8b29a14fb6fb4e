// A cluster that release 0.1.0 left stopped, as record_store.py made it. Stream "ocean" has steps 1
// to 9 whole, of which 3 to 7 are only on flash, and half of step 10. "rewound" has kept its step
// 0.
#include <fstream>

#include <boost/algorithm/string/replace.hpp>

#include "launch/machine.h"
#include "migration/stored.h"
#include "support/cluster_test.h"
#include "wire/cluster_file.h"
#include "wire/settings_file.h"

namespace sluice::test {
namespace {

constexpr std::uint64_t kStepBytes = 8 * kMiB;
constexpr std::uint64_t kHalf = kStepBytes / 2;

std::vector<std::uint8_t> Values(Step step) {
  std::vector<std::uint8_t> values(kStepBytes);
  for (std::size_t at = 0; at < values.size(); ++at) values[at] = (at / 4096 * 7 + step) % 251;
  return values;
}

class Version1Store : public ClusterTest {
 protected:
  void SetUp() override {
    Unpack("store-1.tar.xz", folder);
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
      if (file.path().extension() != ".json") continue;
      std::string text = Must(wire::ReadText(file.path()));
      boost::replace_all(text, "MACHINE", launch::HostName());
      boost::replace_all(text, "127.84.254.95", HostOf(0));
      boost::replace_all(text, "\"temporary\": false", "\"temporary\": true");
      Must(wire::WriteText(file.path(), text));
    }
    // The archive has no key.
    wire::ClusterFile other{wire::NewCredentials(), {}, {{"a", 1}, {"b", 1}, {"c", 1}}};
    other.credentials.cluster_id = "6f0d8409b4fafe3f";
    Must(wire::WriteClusterFile(scratch() / "cluster.json", other));
    std::filesystem::rename(scratch() / "cluster.key", folder / "cluster.key");
  }

  const std::filesystem::path folder = scratch() / "cluster";

  void Put(const std::string& stream, Step step, Rank rank) {
    const Declaration declaration{
        .arrays = {{.name = "field", .shape = {kStepBytes}, .units = "K"}},
        .participants = 2,
        .consumers = {{"analysis", 1}}};
    const std::vector<std::uint8_t> values = Values(step);
    const Source half{"field", {{rank * kHalf}, {kHalf}}, DType::kUint8, &values[rank * kHalf]};
    Writer writer = Must(Connect().OpenWriter(stream, rank, {.run = "model"}));
    Must(writer.Put(step, declaration, {&half, 1}));
    Must(writer.Detach());
  }

  void ExpectSteps(const std::string& stream, Step first, Step last) {
    Reader reader = Must(Connect().OpenReader(stream, "analysis", 0));
    for (Step number = first; number <= last; ++number) {
      auto step = Must(reader.Next(kPatience));
      ASSERT_EQ(step.step(), number);
      std::vector<std::uint8_t> values(kStepBytes);
      const Target whole{"field", {{0}, {kStepBytes}}, DType::kUint8, values.data()};
      Must(step.Get({&whole, 1}, kPatience));
      EXPECT_TRUE(values == Values(number)) << "step " << number;
      Must(step.Release());
    }
  }

  void FinishAndReadAll() {
    ExpectSteps("ocean", 1, 9);
    Put("ocean", 10, 0);  // A repeat.
    Put("ocean", 10, 1);
    ExpectSteps("ocean", 10, 10);
    for (const Rank rank : {0, 1}) Put("rewound", 1, rank);
    ExpectSteps("rewound", 0, 1);
    EXPECT_TRUE(GetStatus().buffers.empty());
  }
};

TEST_F(Version1Store, OpensWholeAndGoesOn) {
  Resume(folder);
  AwaitProtected();
  const ClusterStatus status = GetStatus();
  ASSERT_EQ(status.buffers.size(), 11);
  EXPECT_EQ(status.buffers[2].memory_bytes, 0);
  EXPECT_EQ(status.buffers[9].written_bytes, kHalf);
  FinishAndReadAll();
}

TEST_F(Version1Store, IsNotTakenDownUnread) {
  const Outcome down = RunSluice({"down", "--dir", folder});
  EXPECT_EQ(down.exit_code, 1);
  EXPECT_NE(down.err.find("11 unreleased steps"), std::string::npos) << down;
  Resume(folder);
  FinishAndReadAll();
}

TEST_F(Version1Store, IsStillProtectedAfterAnotherRestart) {
  Resume(folder);
  AwaitProtected();
  Must(cluster().StopAll());
  Must(cluster().Up(kPatience));
  AwaitProtected();
  Must(cluster().Kill(1));
  FinishAndReadAll();
}

TEST_F(Version1Store, KeepsItsStepsOnFlashThroughALaterReboot) {
  Resume(folder);
  const BufferStatus evicted = GetStatus().buffers.at(2);
  AwaitProtected();
  Must(cluster().StopAll());
  for (NodeId node = 0; node < 3; ++node) std::filesystem::remove_all(cluster().DataDirs(node)[0]);
  Must(cluster().Up(kPatience));
  const Reader reader = Must(Connect().OpenReader("ocean", "analysis", 0));
  std::vector<std::uint8_t> values(kStepBytes);
  const Target whole{"field", {{0}, {kStepBytes}}, DType::kUint8, values.data()};
  Must(Must(reader.Open(evicted.step, kPatience)).Get({&whole, 1}, kPatience));
  EXPECT_TRUE(values == Values(evicted.step));
}

}  // namespace
}  // namespace sluice::test
