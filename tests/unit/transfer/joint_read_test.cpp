// A get that wants a little of very many puts.
#include "transfer/stripes/joint_read.h"

#include <set>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

class JointReads : public testing::Test {
 protected:
  static constexpr std::uint32_t kPuts = 120;

  JointReads() {
    const geometry::Strided wanted{100, 8, {{20, 1000}}};
    got_.resize(kPuts * wanted.bytes());
    expected_.resize(got_.size());
    for (std::uint32_t put = 0; put < kPuts; ++put) {
      const Bytes& bytes = contents_.emplace_back(rig_.RandomBytes(24 * kKiB));
      const std::uint64_t at = put * wanted.bytes();
      job_.puts.push_back(rig_.MustPut(bytes, HomeOf(put, kPuts)));
      job_.parts.push_back({put, wanted, &got_[at], {.run_bytes = wanted.bytes()}});
      geometry::Gather(bytes.data(), wanted, 0, ByteSpan(expected_).subspan(at, wanted.bytes()));
    }
  }

  testing::AssertionResult AreRight() {
    return Holds(rig_.Get(job_).map([&] { return got_; }), expected_);
  }

  Rig rig_;
  GetJob job_{kGeneration};
  std::vector<Bytes> contents_;
  Bytes got_;
  Bytes expected_;
};

TEST_F(JointReads, TakeOneRequestForEachNode) {
  std::size_t requests = 0;
  for (ReadBundles plan(job_, 7); !plan.empty();) {
    ReadBundles::Bundle bundle = plan.Next(kMiB);
    while (!TakeJoint(bundle, false).empty()) ++requests;
    requests += bundle.size();
  }
  EXPECT_EQ(requests, rig_.map().nodes.size());

  // Each reply has a checksum for every block, so replies of one fragment would have hundreds.
  const std::uint64_t before = rig_.BytesSentByNodes();
  EXPECT_TRUE(AreRight());
  EXPECT_LE(rig_.BytesSentByNodes() - before, got_.size() + 4 * requests * sizeof(Checksum));
}

TEST_F(JointReads, TakeWhicheverCopyOfAMirrorTheirNodeHas) {
  for (std::uint32_t put = 0; put < kPuts; ++put) {
    job_.puts[put].striping = {.bytes = 24 * kKiB, .fragment_bytes = 24 * kKiB, .parity = 1};
    job_.puts[put].nodes = put % 2 == 0 ? std::vector<NodeId>{0, 1} : std::vector<NodeId>{1, 0};
  }
  job_.parts.resize(3);
  std::set<NodeId> asked;
  for (std::uint64_t reader = 0; reader < 6; ++reader) {
    ReadBundles::Bundle bundle = ReadBundles(job_, reader).Next(kMiB);
    std::multiset<NodeId> nodes;
    for (const FragmentRead& read : TakeJoint(bundle, false)) {
      nodes.insert(read.placement->nodes[read.fragment]);
    }
    ASSERT_EQ(nodes.size(), 3);
    EXPECT_EQ(nodes.count(*nodes.begin()), 3);
    asked.insert(*nodes.begin());
  }
  EXPECT_EQ(asked.size(), 2);
}

TEST_F(JointReads, GetAroundADamagedFragment) {
  for (const std::uint32_t put : {0U, 57U, kPuts - 1}) {
    rig_.Corrupt(job_.puts[put].nodes[1], ByteView(contents_[put]).subspan(9100, 64));
  }
  EXPECT_TRUE(AreRight());
}

TEST_F(JointReads, GetAroundADeadNode) {
  rig_.Crash(2);
  EXPECT_TRUE(AreRight());
}

TEST_F(JointReads, GetAroundAnEmptyNodeAndStillProveALoss) {
  rig_.Wipe(2);
  EXPECT_TRUE(AreRight());
  rig_.Wipe(3);
  EXPECT_TRUE(FailsWith(rig_.Get(job_), Code::kDataLost));
}

TEST_F(JointReads, FindFragmentsThatHaveGoneToFlashSinceThePlan) {
  rig_.SpillAll();
  EXPECT_TRUE(AreRight());
}

}  // namespace
}  // namespace sluice::transfer
