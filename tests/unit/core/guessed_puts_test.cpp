// Commits of puts that a gateway stored before it had seen their step's declaration.
#include <gtest/gtest.h>

#include "scenarios/rig.h"

namespace sluice::core {
namespace {

class GuessedPutTest : public testing::Test {
 protected:
  GuessedPutTest() {
    const LogIndex guessed_at = rig_.state().index;
    rig_.Apply("sst", test::DeclareOf(0, test::StepOf(64)));
    granted_ = rig_.Store("sst", {.end = 64, .seal = false});
    guessed_ = rig_.Store("sst", {.end = 64});
    guessed_.as_of = guessed_at;
  }
  void ExpectRefusal() {
    EXPECT_EQ(rig_.Apply("sst", guessed_).error.value_or(Error{}).code, Code::kUnavailable);
    EXPECT_FALSE(rig_.Find("sst", 0)->complete());
  }

  test::Rig rig_{{.nodes = 3}};
  Commit granted_;
  Commit guessed_;
};

TEST_F(GuessedPutTest, CountsIfTheGuessWasRight) {
  EXPECT_FALSE(rig_.Apply("sst", guessed_).error);
  EXPECT_TRUE(rig_.Find("sst", 0)->complete());
}

TEST_F(GuessedPutTest, IsRefusedUnderAnotherGeneration) {
  guessed_.generation = rig_.state().next_generation();
  ExpectRefusal();
}

TEST_F(GuessedPutTest, IsRefusedWithAnotherDeclaration) {
  ++guessed_.declared;
  ExpectRefusal();
}

TEST_F(GuessedPutTest, IsNoRepeatOfTheSameBytesWithAnotherDeclaration) {
  ASSERT_FALSE(rig_.Apply("sst", granted_).error);
  ++guessed_.declared;
  ExpectRefusal();
}

}  // namespace
}  // namespace sluice::core
