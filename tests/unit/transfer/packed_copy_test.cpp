#include "transfer/memory/packed_copy.h"

#include <algorithm>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

class PackedCopyTest : public testing::Test {
 protected:
  // The first three quarters pack to about a quarter, and the rest is noise.
  PackedCopyTest() {
    for (std::size_t at = 0; at < values_.size() / 4 * 3; ++at) {
      if (at % 4 != 0) values_[at] = std::byte{1};
    }
    memory_ = values_;
  }

  std::shared_ptr<PackedCopy> Copy(std::uint64_t capacity, std::size_t threads = 1) {
    PutJob job = PutOf(memory_);
    job.parts.front().grid = kGrid;
    auto copy = std::make_shared<PackedCopy>(job.parts, striping_.fragment_bytes, capacity, true);
    while (copy->CopyMore(64 * kKiB, threads)) {
    }
    if (copy->whole()) memory_ = Bytes();
    return copy;
  }
  static PutJob PutFrom(const std::shared_ptr<PackedCopy>& copy) {
    return {.generation = kGeneration,
            .parts = {{.pattern = {.run_bytes = copy->size()}, .grid = kGrid, .copy = copy}}};
  }
  Placement ExpectStoredRightly(const PutJob& job) {
    const StoredPut stored = rig_.Put(job).value();
    EXPECT_TRUE(Holds(rig_.GetAll(stored.placement), values_));
    EXPECT_EQ(stored.digest, rig_.DigestOnly(PutOf(values_)).value());
    EXPECT_EQ(stored.digest, rig_.DigestOnly(job).value());
    rig_.Crash(stored.placement.nodes.front());
    EXPECT_TRUE(Holds(rig_.GetAll(stored.placement), values_));
    EXPECT_TRUE(job.parts.front().copy->Soundness());
    return stored.placement;
  }

  static constexpr packing::Grid kGrid{DType::kUint32, 512};
  Rig rig_;
  Bytes values_ = rig_.RandomBytes(400'004);
  Bytes memory_;
  Striping striping_ = rig_.path().StripingFor(values_.size()).value();
};

TEST_F(PackedCopyTest, APutThatIsCutAlikeSendsItAsItIs) {
  const auto copy = Copy(values_.size() * 6 / 10, 4);
  ASSERT_TRUE(copy->whole());
  EXPECT_TRUE(ExpectStoredRightly(PutFrom(copy)).IsPacked(0)) << "though the job packs nothing";
}

TEST_F(PackedCopyTest, ItServesAnotherStriping) {
  striping_.fragment_bytes -= 3 * kBlockBytes;
  PutJob job = PutFrom(Copy(values_.size()));
  ASSERT_TRUE(memory_.empty());
  job.packing = Packing::kAlways;
  EXPECT_TRUE(ExpectStoredRightly(job).IsPacked(0));
}

TEST_F(PackedCopyTest, FragmentsThatANodeRefusesGoElsewhere) {
  const auto copy = Copy(values_.size());
  rig_.Fill(2);
  EXPECT_EQ(std::ranges::count(ExpectStoredRightly(PutFrom(copy)).nodes, 2), 0);
}

TEST_F(PackedCopyTest, WhatDoesNotFitIsReadFromTheCaller) {
  const auto copy = Copy(values_.size() / 8, 3);
  ASSERT_FALSE(copy->whole());
  ExpectStoredRightly(PutFrom(copy));
}

TEST_F(PackedCopyTest, NoiseFitsItsOwnSizeAndNoLess) {
  memory_ = values_ = rig_.RandomBytes(values_.size());
  EXPECT_FALSE(Copy(values_.size() - 1)->whole());
  EXPECT_TRUE(Copy(values_.size())->whole());
}

TEST_F(PackedCopyTest, AnyRangeComesBack) {
  const auto copy = Copy(values_.size());
  for (int turn = 0; turn < 200; ++turn) {
    const std::uint64_t from = rig_.world().rng().Below(values_.size());
    Bytes got(rig_.world().rng().Below(std::min<std::uint64_t>(values_.size() - from, 70'000) + 1));
    copy->Gather(from, got);
    ASSERT_TRUE(std::ranges::equal(got, ByteView(values_).subspan(from, got.size())));
  }
}

TEST_F(PackedCopyTest, DamageIsNoticed) {
  const auto copy = Copy(values_.size());
  const ByteView first = copy->Find(striping_, 0)->stored->bytes;
  const_cast<std::byte&>(first[first.size() / 2]) ^= std::byte{4};  // NOLINT(*-const-cast)
  Bytes got(values_.size());
  copy->Gather(0, got);
  EXPECT_TRUE(FailsWith(copy->Soundness(), Code::kSystem, "damaged"));
}

}  // namespace
}  // namespace sluice::transfer
