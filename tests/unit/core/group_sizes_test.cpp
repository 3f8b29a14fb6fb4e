// A group that returns with another number of ranks is known, whatever has happened in between.
#include <gmock/gmock.h>

#include "core/rules/subscriptions.h"
#include "core/streams/portable.h"
#include "scenarios/rig.h"
#include "unit/core/followed.h"

namespace sluice::test {
namespace {

class GroupSizes : public testing::Test {
 protected:
  static void Visit(Followed& stream, const std::string& group, std::uint32_t ranks) {
    stream.Subscribe(group, {.ranks = ranks});
    stream.Must(core::Unsubscribe{group});
  }
  void OthersVisit(int count) {
    for (int other = 0; other < count; ++other) Visit(ocean_, std::to_string(others_++), 1);
  }
  void DeclareAndFree(const std::string& group, std::uint32_t ranks) {
    const Step step = steps_++;
    ocean_.declaration.consumers = {{group, ranks}};
    ASSERT_TRUE(ocean_.Puts(step, step + 1));
    for (Rank rank = 0; rank < ranks; ++rank) ocean_.Must(core::Release{step, {group, rank}});
    ocean_.declaration.consumers.clear();
  }
  void Import() {
    imported_.Must(core::Import{core::ImportStream{0, core::PortableRecord(ocean_.stream()), {}}});
  }
  // Whether a release that states no size frees the next step.
  bool OldJobFrees(Followed& stream) const {
    EXPECT_TRUE(stream.Puts(steps_, steps_ + 1));
    const std::optional<Code> refusal = stream.Refusal(core::Release{steps_, {"g"}});
    EXPECT_EQ(refusal.value_or(Code::kConflict), Code::kConflict);
    const bool freed = stream.Live().empty();
    stream.Must(core::Release{.step = steps_, .consumer = {"g"}, .ranks = 1});
    EXPECT_THAT(stream.Live(), testing::IsEmpty());
    return freed;
  }

  Rig rig_;
  Rig other_rig_;
  Followed ocean_{rig_};
  Followed imported_{other_rig_};
  Step steps_ = 0;
  int others_ = 0;
};

TEST_F(GroupSizes, OutlastManyLeavers) {
  Visit(ocean_, "g", 2);
  OthersVisit(300);
  ocean_.Subscribe("g");
  EXPECT_FALSE(OldJobFrees(ocean_));
}

TEST_F(GroupSizes, AreKeptForAGroupThatComesAfterMany) {
  OthersVisit(300);
  Visit(ocean_, "g", 2);
  OthersVisit(300);
  const std::uint64_t bytes = rig_.state().metadata_bytes;
  OthersVisit(300);
  EXPECT_EQ(rig_.state().metadata_bytes, bytes);
  ocean_.Subscribe("g");
  EXPECT_FALSE(OldJobFrees(ocean_));
}

TEST_F(GroupSizes, AskNothingOfAGroupThatCanHaveHadNoOther) {
  Visit(ocean_, "large", 2);
  OthersVisit(300);
  Visit(ocean_, "g", 1);
  Import();
  for (Followed* stream : {&ocean_, &imported_}) {
    stream->Subscribe("g");
    EXPECT_TRUE(OldJobFrees(*stream));
  }
}

TEST_F(GroupSizes, OutlastAnExport) {
  Visit(ocean_, "g", 2);
  Import();
  imported_.Subscribe("g");
  EXPECT_FALSE(OldJobFrees(imported_));
}

TEST_F(GroupSizes, ReachAGroupThatSubscribedBeforeTheImport) {
  OthersVisit(300);
  Visit(ocean_, "g", 2);
  imported_.Subscribe("g");
  Import();
  EXPECT_FALSE(OldJobFrees(imported_));
}

TEST_F(GroupSizes, IncludeThoseThatAnExportsStepsDeclared) {
  DeclareAndFree("g", 2);
  imported_.Subscribe("g");
  Import();
  EXPECT_FALSE(OldJobFrees(imported_));
}

TEST_F(GroupSizes, IncludeThoseThatStepsDeclared) {
  DeclareAndFree("g", 2);
  for (int step = 0; step < 300; ++step) DeclareAndFree("other", 1);
  ocean_.Subscribe("g");
  EXPECT_FALSE(OldJobFrees(ocean_));
}

TEST_F(GroupSizes, OutlastManyDeclaredGroups) {
  DeclareAndFree("g", 2);
  for (int step = 0; step < 300; ++step) DeclareAndFree(std::to_string(step), 1);
  ocean_.Subscribe("g");
  EXPECT_FALSE(OldJobFrees(ocean_));
}

TEST_F(GroupSizes, AnOldJobCannotTakeTheNewsOfAGiveUp) {
  for (const std::uint32_t ranks : {3, 2}) ocean_.Subscribe("g", {.ranks = ranks});
  ocean_.Must(DeclareOf(0, ocean_.declaration));
  ASSERT_TRUE(ocean_.Puts(1, 2));
  core::Release release{.step = 0, .consumer = {"g", 1}, .saw_incomplete = true, .ranks = 2};
  ocean_.Must(release);
  release.consumer.rank = 0;
  for (const std::uint32_t stated : {0, 3, 2}) {
    release.ranks = stated;
    std::ignore = ocean_.Refusal(release);
    EXPECT_EQ(ocean_.Next({"g", 0}).has_value(), stated == 2);
  }
}

}  // namespace
}  // namespace sluice::test
