#include "consensus/log_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "io/record_file.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/lone_host.h"

namespace sluice::consensus {
namespace {

class LogFileTest : public testing::Test, public sim::LoneHost {
 protected:
  void Send(NodeId /*to*/, Bytes /*message*/) override {}
  [[nodiscard]] LogIndex Applied() const override { return kBase.index; }
  void Apply(LogIndex /*index*/, ByteView /*entry*/) override {}
  [[nodiscard]] Bytes Snapshot() const override { return state; }
  void Restore(ByteView snapshot) override { state.assign(snapshot.begin(), snapshot.end()); }

  void SetUp() override {
    ASSERT_TRUE(file.Replace({kBase, {{0x10000, Role::kVoter}}, Bytes(5, std::byte{7})}, {}));
    ASSERT_TRUE(Add(file, 2));
    ASSERT_TRUE(Add(file, 2));
  }

  static bool Add(LogFile& to, Term term) {
    to.RaiseTerm(term);
    to.Append({term, {}, Bytes(3)});
    return to.Save();
  }

  LogFile Reopen() {
    state.clear();
    LogFile reopened(disk, *this);
    EXPECT_TRUE(reopened.Load());
    return reopened;
  }

  Bytes& contents() { return disk.files()[LogFile::kName]; }

  void SetVersion(int version) {
    contents()[8] = static_cast<std::byte>(version);
    const Checksum checksum = ChecksumOf(ByteView(contents()).first(16));
    std::memcpy(&contents()[16], &checksum, sizeof checksum);
  }

  static constexpr Position kBase{2, 10};
  sim::FakeDirectory disk;
  Bytes state;
  LogFile file{disk, *this};
};

TEST_F(LogFileTest, KeepsStateTermAndOverwrittenEntries) {
  file.DropAfter(10);
  ASSERT_TRUE(Add(file, 3));
  file.RaiseTerm(9);
  ASSERT_TRUE(file.Save());
  const LogFile reopened = Reopen();
  EXPECT_EQ(reopened.log().last(), (Position{3, 11}));
  EXPECT_EQ(reopened.term(), 9);
  EXPECT_EQ(state, Bytes(5, std::byte{7}));
}

TEST_F(LogFileTest, DropsATornRecordAndCarriesOn) {
  const std::size_t whole_before = contents().size();
  ASSERT_TRUE(Add(file, 2));
  const Bytes whole = contents();
  for (std::size_t size = whole_before; size < whole.size(); ++size) {
    contents() = whole;
    contents().resize(size);
    LogFile reopened = Reopen();
    EXPECT_EQ(reopened.log().last(), (Position{2, 12}));
    ASSERT_TRUE(Add(reopened, 4));
    EXPECT_EQ(Reopen().log().last(), (Position{4, 13}));
  }
}

// As a power loss leaves, when the file's size reached the disk and its last bytes did not.
TEST_F(LogFileTest, ZerosAtTheEndLoseOnlyTheRecordThatTheyFallIn) {
  const std::size_t whole_before = contents().size();
  ASSERT_TRUE(Add(file, 2));
  const Bytes whole = contents();
  for (const std::size_t kept :
       {whole_before, whole_before + 10, whole_before + 24, whole.size()}) {
    contents() = whole;
    contents().resize(kept);
    contents().resize(whole.size() + 64);
    const LogIndex last = kept == whole.size() ? 13 : 12;
    LogFile reopened = Reopen();
    EXPECT_EQ(reopened.log().last(), (Position{2, last}));
    ASSERT_TRUE(Add(reopened, 4));
    EXPECT_EQ(Reopen().log().last(), (Position{4, last + 1}));
  }
}

TEST_F(LogFileTest, AnyDamagedByteBeforeTheLastRecordMeansNoLog) {
  const std::size_t before_last = contents().size();
  ASSERT_TRUE(Add(file, 2));
  for (std::byte& byte : std::span(contents()).first(before_last)) {
    byte ^= std::byte{0x10};
    EXPECT_TRUE(Reopen().log().empty());
    EXPECT_TRUE(state.empty());
    byte ^= std::byte{0x10};
  }
}

// It cannot be told from a write that a power loss tore.
TEST_F(LogFileTest, AnyDamagedByteInTheLastRecordLosesExactlyThatRecord) {
  const std::size_t before_last = contents().size();
  ASSERT_TRUE(Add(file, 2));
  for (std::byte& byte : std::span(contents()).subspan(before_last)) {
    byte ^= std::byte{0x10};
    EXPECT_EQ(Reopen().log().last(), (Position{2, 12}));
    byte ^= std::byte{0x10};
  }
}

TEST_F(LogFileTest, AFileThatCannotBeReadIsAnErrorAndNotAnEmptyLog) {
  disk.faults().read_failure_percent = 100;
  const Status loaded = LogFile(disk, *this).Load();
  ASSERT_FALSE(loaded);
  EXPECT_THAT(loaded.error().message, testing::HasSubstr(LogFile::kName));
}

TEST_F(LogFileTest, OverflowsWhileThereIsNoRoomAndPromisesNothingWithoutAFile) {
  sim::FakeDirectory overflow;
  const auto reopen = [&] {
    LogFile reopened(disk, *this, kLogSlackBytes, &overflow);
    EXPECT_TRUE(reopened.Load());
    return reopened;
  };
  LogFile roomy = reopen();
  disk.faults().capacity_bytes = disk.UsedBytes() + 1;
  roomy.Append({2, {}, Bytes(3)});
  ASSERT_TRUE(roomy.Rewrite());
  EXPECT_TRUE(Add(roomy, 2));
  EXPECT_FALSE(disk.files().contains(LogFile::kName));
  EXPECT_EQ(reopen().log().last(), (Position{2, 14}));

  disk.faults().capacity_bytes = overflow.faults().capacity_bytes = 0;
  EXPECT_FALSE(Add(roomy, 2));
  EXPECT_EQ(reopen().log().last(), (Position{2, 14}));

  disk.faults() = {};
  roomy.BringBack();
  EXPECT_TRUE(overflow.files().empty());
  EXPECT_EQ(reopen().log().last(), (Position{2, 15}));
}

TEST_F(LogFileTest, SaysHowFarItIsKnownToBeCommitted) {
  file.NoteCommitted(11);
  EXPECT_EQ(Reopen().known_committed(), 0);
  ASSERT_TRUE(Add(file, 2));
  EXPECT_EQ(Reopen().known_committed(), 11);
  file.NoteCommitted(12);
  file.SaveCommitted();
  EXPECT_EQ(Reopen().known_committed(), 12);
  ASSERT_TRUE(file.Rewrite());
  EXPECT_EQ(Reopen().known_committed(), 12);
  ASSERT_TRUE(file.Replace({{5, 50}, {{0x10000, Role::kVoter}}, {}}, {}));
  EXPECT_EQ(Reopen().known_committed(), 0);
}

TEST_F(LogFileTest, WritesADeletedFileAgain) {
  disk.files().clear();
  EXPECT_TRUE(Add(file, 2));
  EXPECT_EQ(Reopen().log().last(), (Position{2, 13}));
}

TEST_F(LogFileTest, CatchesUpAfterAFailedWrite) {
  disk.faults().write_failure_percent = 100;
  EXPECT_FALSE(Add(file, 2));
  EXPECT_FALSE(file.Replace({{5, 50}, {{0x10000, Role::kVoter}}, {}}, {}));
  disk.faults() = {};
  ASSERT_TRUE(file.Save());
  EXPECT_EQ(Reopen().log().last(), (Position{2, 13}));
}

// upgrade_old_release_destroys
TEST_F(LogFileTest, OfAnEarlierFormatTakesThePresentOneBeforeItTakesAnEntry) {
  // Those records had no mark of what is committed.
  struct EarlierHead {
    Term term;
    LogIndex witnessed;
    LogIndex after;
    std::optional<consensus::Snapshot> snapshot;
  };
  contents().resize(3 * sizeof(std::uint64_t));
  const std::size_t start = io::BeginRecord(contents());
  EncodeWithEntries(EarlierHead{2, 0, kBase.index, file.SnapshotAt(kBase.index)},
                    file.log().After(kBase.index), contents());
  io::EndRecord(start, contents());
  SetVersion(3);
  LogFile opened = Reopen();
  ASSERT_TRUE(Add(opened, 3));
  EXPECT_EQ(contents()[8], std::byte{6});
  EXPECT_EQ(Reopen().log().last(), (Position{3, 13}));
}

TEST_F(LogFileTest, RefusesALaterFormat) {
  SetVersion(7);
  const Status loaded = LogFile(disk, *this).Load();
  ASSERT_FALSE(loaded);
  EXPECT_THAT(loaded.error().message, testing::HasSubstr("later release"));
}

}  // namespace
}  // namespace sluice::consensus
