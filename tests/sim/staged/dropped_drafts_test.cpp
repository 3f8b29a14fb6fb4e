// A draft is dropped with adds that it had not saved, and their repeats are refused for good.
#include "client/writing/draft.h"
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class DroppedDraftTest : public Backlog {
 protected:
  static constexpr std::uint64_t kCells = 64;

  // Step 0 has all its arrays, and lacks only its seal.
  DroppedDraftTest() {
    Start(5);
    const Declaration declaration{.arrays = {{"a", DType::kUint32, {values_}},
                                             {"u", DType::kUint32, {kCells}},
                                             {"v", DType::kUint32, {kCells}}},
                                  .consumers = groups_,
                                  .fill_timeout = 10min};
    schema_ = client::Schema::Of(declaration).value();
    cells_ = ValuesOf(0);
    for (const Source& piece : {Piece("a", values_), Piece("u"), Piece("v")}) Must(Repeat(piece));
  }

  // Its small adds share a bundle.
  void DropDraft() {
    const auto draft = std::make_shared<client::DraftState>(0, 0, schema_);
    for (const char* array : {"u", "v"}) Must(draft->Hold(std::vector{Piece(array)}));
    draft->Drop();
    client::Session::Retire(*writer_, *draft);
  }
  [[nodiscard]] Source Piece(const char* array, std::uint64_t count = kCells,
                             std::size_t from = 0) const {
    return {array, {{0}, {count}}, DType::kUint32, &cells_[from]};
  }
  // As a blocking put, or in one seed of two as a started put whose caller takes its error.
  Status Repeat(const Source& piece) {
    client::PutCall put{0, schema_, {piece}, /*seal=*/false};
    if (GetParam() % 2 == 0) put.notice = std::make_shared<client::UnsavedPuts::Notice>();
    Status made = user().Wait(user().Start(User::kPatience, &client::Session::Put, writer_, put));
    if (!made && put.notice) writer_->unsaved.NoteSeen(*put.notice, made.error());
    return made;
  }
  Status Seal() {
    return user().Wait(
        user().Start(User::kPatience, &client::Session::Put, writer_, client::PutCall{0, schema_}));
  }
  void ExpectRefusalsBeforeTheSeal(Code code, std::size_t from = 0) {
    DropDraft();
    EXPECT_TRUE(FailsWith(Repeat(Piece("u", kCells, from)), code));
    EXPECT_TRUE(FailsWith(Seal(), Code::kCancelled)) << "nobody has been told about v";
    EXPECT_TRUE(FailsWith(Repeat(Piece("v", kCells, from)), code));
  }

  std::shared_ptr<const client::Schema> schema_;
  std::vector<std::uint32_t> cells_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DroppedDraftTest, testing::Range<std::uint64_t>(1, 3));

TEST_P(DroppedDraftTest, ALostStepCanBeSealed) {
  Reboot({3, 4});
  world().RunFor(10s);
  ExpectRefusalsBeforeTheSeal(Code::kDataLost);
  EXPECT_TRUE(Ok(Seal()));
  EXPECT_TRUE(FailsWith(Read(0), Code::kDataLost));
}

TEST_P(DroppedDraftTest, SoCanOneThatHoldsOtherValues) {
  ExpectRefusalsBeforeTheSeal(Code::kConflict, /*from=*/1);
  EXPECT_TRUE(Ok(Seal()));
}

TEST_P(DroppedDraftTest, TheSealIsToldOfARewind) {
  user().Administer("s", wire::Rewind{0});
  ExpectRefusalsBeforeTheSeal(Code::kRewound);
  EXPECT_TRUE(FailsWith(Seal(), Code::kRewound));
}

TEST_P(DroppedDraftTest, TheSealIsToldOfANewWriter) {
  const User::WriterPtr next = user().OpenWriter("s");
  ExpectRefusalsBeforeTheSeal(Code::kFenced, /*from=*/1);
  EXPECT_TRUE(FailsWith(Seal(), Code::kFenced));
}

TEST_P(DroppedDraftTest, TheSealIsToldOfAnAbort) {
  user().Administer("s", wire::Abort{0});
  DropDraft();
  EXPECT_TRUE(FailsWith(Repeat(Piece("u")), Code::kAborted));
  EXPECT_TRUE(FailsWith(Seal(), Code::kAborted));
}

}  // namespace
}  // namespace sluice::sim
