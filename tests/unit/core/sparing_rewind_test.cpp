// A rewind that must discard nothing.
#include <gtest/gtest.h>

#include "scenarios/rig.h"

namespace sluice::test {
namespace {

TEST(SparingRewind, IsRefusedOnlyIfItWouldDiscardAStep) {
  Rig rig;
  const auto rewind = [&](Step first) {
    const core::Rewind sparing{.first = first, .token = Token{first + 1}, .spares_steps = true};
    return rig.Apply("sst", sparing).error;
  };
  ASSERT_FALSE(rig.Apply("sst", DeclareOf(3, StepOf(100, 1, 1))).error);
  ASSERT_FALSE(rig.Apply("sst", rig.Store("sst", {3, 0, 0, 100})).error);
  const core::Stream& stream = rig.state().streams.at("sst");

  for (const Step first : {0, 3}) EXPECT_EQ(rewind(first).value_or(Error{}).code, Code::kConflict);
  EXPECT_EQ(stream.epochs.attempt, 0);
  EXPECT_FALSE(rewind(4));
  EXPECT_EQ(stream.epochs.attempt, 1);
  ASSERT_TRUE(stream.steps.live.contains(3));

  ASSERT_FALSE(rig.Apply("sst", core::Release{3, {"analysis", 0}}).error);
  EXPECT_FALSE(rewind(0));
}

TEST(Mark, StandsUntilAnotherRunBegins) {
  Rig rig;
  const Bytes first{std::byte{1}};
  const Bytes second{std::byte{2}};
  const auto in = [&](core::Epoch attempt, const core::StreamCommand::Action& action) {
    return rig.Apply(core::StreamCommand{"sst", rig.state().era + attempt, action}).error;
  };
  ASSERT_FALSE(in(0, core::Mark{first}));
  const core::Stream& stream = rig.state().streams.at("sst");
  ASSERT_FALSE(in(0, core::Mark{second}));
  ASSERT_FALSE(in(0, core::Rewind{.token = Token{1}, .keeps_mark = true}));
  EXPECT_EQ(stream.mark, first);

  ASSERT_FALSE(in(1, core::Rewind{.token = Token{2}}));
  EXPECT_TRUE(in(0, core::Mark{first}));
  EXPECT_TRUE(in(2, core::Mark{Bytes(core::Mark::kMaxBytes + 1)}));
  EXPECT_TRUE(stream.mark.empty());
  ASSERT_FALSE(in(2, core::Mark{second}));
  EXPECT_EQ(stream.mark, second);
}

TEST(Mark, APartingNoteStandsUntilAStepOrARewind) {
  Rig rig;
  const auto leave = [&](std::size_t bytes) {
    ASSERT_FALSE(rig.Apply("sst", core::Mark{{}, Bytes(bytes)}).error);
  };
  ASSERT_FALSE(rig.Apply("sst", core::Rewind{.token = Token{1}}).error);
  const core::Stream& stream = rig.state().streams.at("sst");
  leave(1);
  leave(2);
  EXPECT_EQ(stream.parting_note, Bytes(2));
  leave(core::Mark::kMaxPartingBytes + 1);
  EXPECT_EQ(stream.parting_note, Bytes());
  ASSERT_FALSE(rig.Apply("sst", core::Rewind{.token = Token{2}}).error);
  EXPECT_FALSE(stream.parting_note);

  leave(3);
  ASSERT_FALSE(rig.Apply("sst", DeclareOf(0, StepOf(100, 1, 1))).error);
  EXPECT_FALSE(stream.parting_note);
  leave(4);
  EXPECT_FALSE(stream.parting_note);
}

TEST(Mark, TheHeadOfALastingNoteStandsForOneThatHasNoRoom) {
  Rig rig;
  const auto leave = [&](const Bytes& note) {
    ASSERT_FALSE(rig.Apply("sst", core::Mark{{}, std::nullopt, note}).error);
  };
  ASSERT_FALSE(rig.Apply("sst", core::Rewind{.token = Token{1}}).error);
  const core::Stream& stream = rig.state().streams.at("sst");
  leave(Bytes(100));
  EXPECT_EQ(stream.lasting_note, Bytes(100));
  leave(Bytes(core::Mark::kMaxPartingBytes + 1, std::byte{1}));
  EXPECT_EQ(stream.lasting_note, Bytes(core::Mark::kMaxBytes, std::byte{1}));
}

}  // namespace
}  // namespace sluice::test
