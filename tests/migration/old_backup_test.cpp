#include <gtest/gtest.h>

#include "archive/rewound_steps.h"
#include "archive/stream_record.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"

namespace sluice::test {
namespace {

// Release 0.2.0 saved step 0 with no attempt, and the stream has been rewound to it at some time.
class OldBackup : public testing::Test {
 protected:
  OldBackup() { core::NoteRewind(record_, {}); }

  bool Updates() {
    return archive::Update("absent", "s", saved_, {.record = core::PortableRecord(record_)})
        .has_value();
  }

  core::Stream record_;
  archive::Index::Stream saved_{.steps = {{0, {.fingerprint = 1}}}};
};

TEST_F(OldBackup, KeepsAStepThatTheClusterMayHaveLost) {
  record_.loss.emplace();
  EXPECT_TRUE(Updates());
  EXPECT_TRUE(archive::TakeRewound(saved_, {}).has_value());
  EXPECT_TRUE(saved_.steps.contains(0));
}

TEST_F(OldBackup, ImportsARewoundStepOnlyToRestoreIt) {
  EXPECT_TRUE(Updates());
  EXPECT_TRUE(saved_.steps.empty());
  EXPECT_EQ(archive::FirstToRestore(saved_), 0);
}

}  // namespace
}  // namespace sluice::test
