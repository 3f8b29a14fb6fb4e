#include <gtest/gtest.h>

#include "archive/receipts.h"
#include "archive/rewound_steps.h"
#include "archive/stream_record.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"
#include "support/scratch_folder.h"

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
  EXPECT_TRUE(saved_.steps.contains(0));
  EXPECT_TRUE(saved_.rewound.empty());  // A prune would delete it.
}

TEST_F(OldBackup, KeepsEachRewoundStepThatHasNoFingerprint) {
  saved_.steps = {{0, {.fingerprint = 0}}, {1, {.fingerprint = 0}}};
  EXPECT_TRUE(Updates());
  EXPECT_EQ(saved_.rewound.size(), 2);
}

TEST_F(OldBackup, LeavesAStepRewoundWhenItsStreamIsForgotten) {
  const ScratchFolder folder;
  std::filesystem::create_directories(archive::FolderOf(folder.path(), "s", 0));
  EXPECT_TRUE(archive::WriteReceipt(folder.path(), {"s", 0, 1}, saved_.cluster, 0).has_value());
  EXPECT_TRUE(Updates());
  EXPECT_TRUE(archive::Update(folder.path(), "s", saved_, {}).has_value());
  EXPECT_TRUE(saved_.steps.empty());
}

TEST_F(OldBackup, ImportsARewoundStepOnlyToRestoreIt) {
  EXPECT_TRUE(Updates());
  EXPECT_TRUE(saved_.steps.empty());
  EXPECT_EQ(archive::FirstToRestore(saved_), 0);
}

}  // namespace
}  // namespace sluice::test
