// Packed puts through the whole data path: every kind of read, and every fault.
#include "packing/packed_fragment.h"
#include "transfer/stripes/sections.h"
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

// Parts of several types, whose elements straddle fragments: noise, constants and smooth values.
class MixedPut {
 public:
  explicit MixedPut(Rig& rig) {
    Add<std::uint8_t>(rig, DType::kUint8, 3, 8);
    Add<std::uint32_t>(rig, DType::kFloat32, 50'001, 12);
    Add<std::uint64_t>(rig, DType::kFloat64, 9'000, 64);
    for (int small = 0; small < 300; ++small) Add<std::uint16_t>(rig, DType::kInt16, 77, 3);
    Add<std::uint64_t>(rig, DType::kComplex128, 20'000, 30);
    Add<std::uint32_t>(rig, DType::kInt32, 40'000, 0);
    Add<std::uint8_t>(rig, DType::kUint8, 1'001, 8);
    for (std::size_t at = 0; PutJob::Part & part : job.parts) {
      part.base = &bytes[std::exchange(at, at + part.pattern.bytes())];
    }
  }

  Bytes bytes;
  PutJob job{.generation = kGeneration, .packing = Packing::kAlways};

 private:
  template <class T>
  void Add(Rig& rig, DType dtype, std::size_t count, unsigned noisy_bits) {
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint64_t noise =
          noisy_bits == 0 ? 0 : rig.world().rng().Next() >> (64 - noisy_bits);
      const auto value = static_cast<T>(0x4020'0000'4100'0000 + noise);
      std::ranges::copy(std::as_bytes(std::span(&value, 1)), std::back_inserter(bytes));
    }
    job.parts.push_back({.pattern = {.run_bytes = count * sizeof(T)}, .grid = {dtype, 100}});
  }
};

// Integers with a byte of noise each.
PutJob QuietPutOf(Bytes& bytes, Packing packing) {
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    if (at % 4 != 0) bytes[at] = std::byte{1};
  }
  PutJob job = PutOf(bytes);
  job.parts.front().grid = {DType::kUint32, 512};
  job.packing = packing;
  return job;
}

std::uint64_t LengthOfAll(const Placement& placement) {
  std::uint64_t length = 0;
  for (std::size_t index = 0; index < placement.nodes.size(); ++index)
    length += placement.Length(index);
  return length;
}

// Reads `run` bytes of every `stride`.
testing::AssertionResult SelectsRightly(Rig& rig, const Placement& placement, const Bytes& bytes,
                                        std::int64_t offset, std::uint64_t run,
                                        std::int64_t stride) {
  const geometry::Strided source{
      offset, run, {{(bytes.size() - offset - run) / stride + 1, stride}}};
  Bytes expected(source.bytes());
  geometry::Gather(bytes.data(), source, 0, expected);
  Bytes got(source.bytes());
  const Status read =
      rig.Get({kGeneration, {placement}, {{0, source, got.data(), {.run_bytes = got.size()}}}});
  return Holds(read.map([&] { return got; }), expected);
}

void ExpectAnyReadIsRight(Rig& rig, const Placement& placement, const Bytes& bytes) {
  EXPECT_TRUE(Holds(rig.GetAll(placement), bytes));
  sim::Rng& rng = rig.world().rng();
  for (const std::uint64_t most : {4, 4, 300, 300, 9'000, 70'000}) {
    const std::uint64_t run = rng.Between(1, most);
    EXPECT_TRUE(SelectsRightly(rig, placement, bytes, rng.Below(100'000), run,
                               run + rng.Between(1, rng.OneOf({10U, 3'000U, 200'000U}))));
  }
}

class PackedStripes : public testing::TestWithParam<StripePolicy> {};
INSTANTIATE_TEST_SUITE_P(OfEachShape, PackedStripes,
                         testing::Values(StripePolicy{1, 1, 8 * kKiB, 32 * kKiB},
                                         StripePolicy{3, 1, 8 * kKiB, 8 * kKiB},
                                         StripePolicy{3, 2, 8 * kKiB, 32 * kKiB},
                                         StripePolicy{2, 1, 64 * kKiB, kMaxFragmentBytes}));

TEST_P(PackedStripes, AreReadFromMemoryFlashAndParity) {
  Rig rig({.policy = GetParam()});
  const MixedPut put(rig);
  const Placement placement = rig.Put(put.job).value().placement;
  EXPECT_TRUE(WellPlaced(placement, rig.map()));
  std::uint64_t held = 0;
  for (NodeId node = 0; node < 6; ++node) held += rig.HeldBytes(node);
  EXPECT_EQ(held, LengthOfAll(placement));
  EXPECT_LT(held, LengthOfAll({placement.put, placement.striping, placement.nodes}) * 2 / 3);

  ExpectAnyReadIsRight(rig, placement, put.bytes);
  rig.SpillAll();
  ExpectAnyReadIsRight(rig, placement, put.bytes);
  for (std::uint32_t lost = 0; lost < GetParam().parity; ++lost) rig.Crash(placement.nodes[lost]);
  ExpectAnyReadIsRight(rig, placement, put.bytes);
}

TEST_P(PackedStripes, AreRebuiltAsTheyWereStored) {
  Rig rig({.policy = GetParam()});
  const MixedPut put(rig);
  const Placement placement = rig.Put(put.job).value().placement;
  std::map<std::uint32_t, Bytes> stored;
  for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
    if (placement.Length(index) > 0) stored[index] = rig.Recover(placement, index).value();
  }
  for (std::uint32_t lost = 0; lost < GetParam().parity; ++lost) rig.Wipe(placement.nodes[lost]);
  for (const auto& [index, body] : stored) EXPECT_TRUE(Holds(rig.Recover(placement, index), body));
}

TEST_P(PackedStripes, AreMadeAlikeWhenSentAgainUnlessTheBytesHaveChanged) {
  int conflicts = 0;
  for (int turn = 0; turn < 24; ++turn) {
    Rig rig({.policy = GetParam()});
    MixedPut put(rig);
    put.job.packing = Packing::kForRoom;
    rig.MustPut(put.bytes);
    const bool changes = turn % 2 == 1;
    rig.world().After(turn * 20us, [&] {
      if (changes) std::ranges::copy(rig.RandomBytes(put.bytes.size()), put.bytes.begin());
      rig.world().network().Reset(Rig::kClientHost);
    });
    const Result<StoredPut> stored = rig.Put(put.job);
    if (!stored) {
      EXPECT_TRUE(changes && FailsWith(stored, Code::kConflict, "changed"));
      ++conflicts;
      continue;
    }
    const Bytes read = rig.GetAll(stored->placement).value();
    EXPECT_EQ(rig.DigestOnly(PutOf(read)).value(), stored->digest);
    rig.Crash(stored->placement.nodes.front());
    EXPECT_TRUE(Holds(rig.GetAll(stored->placement), read));
  }
  EXPECT_GT(conflicts, 0);
}

TEST(PackedPuts, JoinTheirSectionsWhetherThoseArePackedOrRaw) {
  Rig rig;
  const MixedPut put(rig);
  std::optional<StoredPut> whole;
  for (PutJob section :
       Divide(put.job, PutId{5}, rig.path().StripingFor(put.bytes.size()).value(), 3)) {
    if (!whole) section.packing = Packing::kNever;
    const StoredPut stored = rig.Put(section).value();
    if (whole) {
      EXPECT_TRUE(Join(*whole, stored));
    } else {
      whole = stored;
    }
  }
  EXPECT_FALSE(whole->placement.lengths.empty());
  EXPECT_EQ(whole->digest, rig.DigestOnly(put.job).value());
  ExpectAnyReadIsRight(rig, whole->placement, put.bytes);
}

TEST(PackedPuts, KeepTheirParityRightAfterFragmentsThatWereEncodedAhead) {
  Rig rig;
  Bytes bytes = rig.RandomBytes(96 * kKiB);
  PutJob job = QuietPutOf(bytes, Packing::kAlways);
  std::ranges::copy(rig.RandomBytes(48 * kKiB), bytes.begin());
  job.encoded = rig.path().EncodeAhead(job.parts);
  ASSERT_TRUE(job.encoded);
  const Placement placement = rig.Put(job).value().placement;
  EXPECT_FALSE(placement.IsPacked(0));
  EXPECT_TRUE(placement.IsPacked(placement.striping.data - 1));
  rig.Crash(placement.nodes.front());
  EXPECT_TRUE(Holds(rig.GetAll(placement), bytes));
}

TEST(PackedPuts, HaveThinSelectionsGatheredOnTheNodes) {
  Rig rig({.policy = {}});
  Bytes bytes = rig.RandomBytes(8 * kMiB);
  const Placement placement = rig.Put(QuietPutOf(bytes, Packing::kAlways)).value().placement;
  const std::uint64_t before = rig.BytesSentByNodes();
  EXPECT_TRUE(SelectsRightly(rig, placement, bytes, 40, 4, 2048));
  EXPECT_LT(rig.BytesSentByNodes() - before, 20 * kKiB);
}

TEST(PackedPuts, AreServedByStandInsWhenTheyAreHot) {
  constexpr std::size_t kReaders = 600;
  Rig rig({.nodes = 10, .policy = {}, .link = {.bytes_per_s = kGiB / 4}, .stand_ins = true});
  Bytes bytes = rig.RandomBytes(2 * kMiB);
  const Placement placement = rig.Put(QuietPutOf(bytes, Packing::kAlways)).value().placement;
  ASSERT_TRUE(placement.IsPacked(0));
  const auto sent_by_others = [&] {
    return rig.BytesSentByNodes() - rig.node(placement.nodes.front()).store->Usage().sent_bytes;
  };
  // All of the first fragment, and then so little that its node gathers.
  for (const std::uint64_t run : {1024, 128}) {
    const geometry::Strided source{0, run, {{256, 1024}}};
    Bytes expected(source.bytes());
    geometry::Gather(bytes.data(), source, 0, expected);
    const std::uint64_t before = sent_by_others();
    std::deque<Rig::Client> clients;
    std::vector<Bytes> copies(kReaders, Bytes(expected.size()));
    std::vector<std::unique_ptr<Transfer>> gets;
    std::size_t right = 0;
    for (Bytes& copy : copies) {
      clients.push_back(rig.NewClient(fmt::format("reader{}-{}", run, gets.size() / 50)));
      gets.push_back(clients.back().path->Get(
          {kGeneration, {placement}, {{0, source, copy.data(), {.run_bytes = copy.size()}}}},
          [&](const Status& status) { right += status && copy == expected ? 1 : 0; }));
    }
    EXPECT_TRUE(rig.world().RunUntil([&] { return right == kReaders; }));
    for (const Rig::Client& client : clients) client.process.Kill();
    const std::uint64_t reply = std::min<std::uint64_t>(expected.size(), placement.Length(0));
    EXPECT_GT(sent_by_others() - before, kReaders / 4 * reply) << run;
  }
}

// As if the codec had a bug: the fragment has other values, and the checksums of what is stored
// agree.
TEST(PackedPuts, ThatUnpackToOtherBytesAreNeverReturned) {
  Rig rig({.policy = {.data = 1}});
  Bytes bytes = rig.RandomBytes(60 * kKiB);
  const Placement placement = rig.Put(QuietPutOf(bytes, Packing::kAlways)).value().placement;
  const std::uint32_t length = placement.Length(0);
  Bytes body = rig.Recover(placement, 0).value();
  body[length / 2] ^= std::byte{1};
  WriteChecksums(ByteView(body).first(length), ByteSpan(body).subspan(length));
  for (const std::uint32_t copy : {0U, 1U}) {
    store::Store& store = *rig.node(placement.nodes[copy]).store;
    store.Drop(FragmentId{kGeneration, placement.put, copy});
    ASSERT_TRUE(store.Insert({kGeneration, placement.put, copy}, length, body));
  }
  EXPECT_TRUE(FailsWith(rig.GetAll(placement), Code::kSystem, "does not unpack"));
  Bytes few(4);
  EXPECT_TRUE(FailsWith(rig.Get({kGeneration, {placement}, {{0, {0, 4}, few.data(), {0, 4}}}}),
                        Code::kSystem, "does not unpack"));
}

TEST(PackedPuts, AFragmentIsHopelessOnlyIfEveryBlockIs) {
  Rig rig;
  Bytes bytes = rig.RandomBytes(4 * packing::kMaxBlockBytes);
  const std::vector<packing::Stretch> stretches{{{DType::kUint32, 512}, bytes.size()}};
  EXPECT_TRUE(packing::IsHopeless(bytes, stretches));
  std::ranges::fill(ByteSpan(bytes).last(packing::kMaxBlockBytes), std::byte{1});
  EXPECT_FALSE(packing::IsHopeless(bytes, stretches));
}

// What a client's first put stores, for each byte that it would raw.
double StoredShare(std::uint64_t bytes_per_s, Packing packing) {
  Rig rig({.policy = {}, .arena_bytes = 16 * kMiB, .link = {.bytes_per_s = bytes_per_s}});
  Bytes bytes = rig.RandomBytes(32 * kMiB);
  const Placement placement = rig.Put(QuietPutOf(bytes, packing)).value().placement;
  EXPECT_TRUE(Holds(rig.GetAll(placement), bytes));
  return static_cast<double>(LengthOfAll(placement)) /
         static_cast<double>(LengthOfAll({placement.put, placement.striping, placement.nodes}));
}

TEST(PackedPuts, AreChosenOnASlowLinkAndForRoom) {
  EXPECT_LT(StoredShare(50 * kMiB, Packing::kForSpeed), 0.45);
  EXPECT_EQ(StoredShare(50 * kMiB, Packing::kNever), 1);
  EXPECT_EQ(StoredShare(100 * kGiB, Packing::kForSpeed), 1);
  EXPECT_LT(StoredShare(100 * kGiB, Packing::kForRoom), 0.35);
}

}  // namespace
}  // namespace sluice::transfer
