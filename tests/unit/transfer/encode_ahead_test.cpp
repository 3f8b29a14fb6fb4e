// A put that was encoded before it had room stores what any other would.
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

PutJob EncodedAhead(Rig& rig, const Bytes& contents) {
  PutJob job = PutOf(contents);
  job.encoded = rig.path().EncodeAhead(job.parts);
  return job;
}

void ExpectToSurviveALoss(Rig& rig, const PutJob& job, const Bytes& contents) {
  const StoredPut stored = rig.Put(job).value();
  EXPECT_EQ(stored.digest, rig.DigestOnly(PutOf(contents)).value());
  rig.Wipe(stored.placement.nodes.front());
  EXPECT_TRUE(Holds(rig.GetAll(stored.placement), contents));
}

TEST(EncodeAhead, MirrorsAndStripesAreWhole) {
  for (const std::size_t bytes : {1, 9000, 40'001, 128 * 1024}) {
    Rig rig;
    const Bytes contents = rig.RandomBytes(bytes);
    const PutJob job = EncodedAhead(rig, contents);
    ASSERT_NE(job.encoded, nullptr);
    ExpectToSurviveALoss(rig, job, contents);
  }
}

TEST(EncodeAhead, IsSetAsideIfTheClusterHasShrunkSince) {
  Rig rig;
  const Bytes contents = rig.RandomBytes(90'000);
  const PutJob job = EncodedAhead(rig, contents);
  ASSERT_NE(job.encoded, nullptr);
  const Striping planned = rig.path().StripingFor(contents.size()).value();
  rig.SetState(4, NodeState::kDead);
  rig.SetState(5, NodeState::kDead);
  ASSERT_NE(rig.path().StripingFor(contents.size()).value(), planned);
  ExpectToSurviveALoss(rig, job, contents);
}

TEST(EncodeAhead, HoldsNoMoreThanOneStripesParity) {
  Rig rig;
  const Bytes small = rig.RandomBytes(90'000);
  EXPECT_EQ(EncodedAhead(rig, rig.RandomBytes(kMiB)).encoded, nullptr);
  const PutJob::Part gathered{small.data(), {0, 1000, {{40, 2000}}}};
  EXPECT_EQ(rig.path().EncodeAhead(std::span(&gathered, 1)), nullptr);

  PutJob first = EncodedAhead(rig, small);
  EXPECT_EQ(EncodedAhead(rig, small).encoded, nullptr);
  first.encoded.reset();
  EXPECT_NE(EncodedAhead(rig, small).encoded, nullptr);
}

}  // namespace
}  // namespace sluice::transfer
