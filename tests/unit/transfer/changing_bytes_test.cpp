// A put's digest, checksums and parity describe the same bytes, or the put fails.
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

// k03_retry_seals_changed_bytes and k03_mapped_write_breaks_parity
class ChangingBytes : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(ThatAreCopied, ChangingBytes, testing::Bool());

TEST_P(ChangingBytes, AreStoredAsOneValueOrNotAtAll) {
  int failed = 0;
  for (Duration when = 0us; when < 2ms; when += 50us) {
    Rig rig;
    Bytes bytes = rig.RandomBytes(256 * kKiB);
    rig.MustPut(bytes);
    rig.world().After(when, [&] {
      for (std::byte& byte : bytes) byte = ~byte;
      rig.world().network().Reset(Rig::kClientHost);  // What is under way is made again.
    });
    PutJob job = PutOf(bytes);
    job.parts.front().may_change = GetParam();
    const Result<StoredPut> stored = rig.Put(job);
    if (!stored) {
      EXPECT_TRUE(FailsWith(stored, Code::kConflict, "changed"));
      ++failed;
      continue;
    }
    const Bytes read = rig.GetAll(stored->placement).value();
    EXPECT_EQ(rig.DigestOnly(PutOf(read)).value(), stored->digest);
    rig.Crash(stored->placement.nodes.front());
    EXPECT_TRUE(Holds(rig.GetAll(stored->placement), read));
  }
  EXPECT_GT(failed, 0);
}

}  // namespace
}  // namespace sluice::transfer
