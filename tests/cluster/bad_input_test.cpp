// Mistakes in calls: each gets an error that names it, and costs nobody else anything.
#include <limits>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

using testing::HasSubstr;

// Rank 0 has put the first 50 of step 0's 100 values. After the mistake, the step must still end
// well.
class BadInput : public FlowTest {
 protected:
  void SetUp() override {
    Start();
    flow_.emplace(Connect(), FlowSpec{.bytes = 100 * sizeof(std::uint64_t), .producers = 2});
    declaration_ = flow().spec().declaration();
    Must(flow().Put(0, 0));
  }
  void TearDown() override {
    if (flow_) {
      EXPECT_TRUE(Ok(flow().Put(0, 1)));
      EXPECT_TRUE(Ok(flow().Consume(0)));
      AwaitEmpty();
    }
    FlowTest::TearDown();
  }

  Flow& flow() { return *flow_; }
  Declaration& declaration() { return declaration_; }
  [[nodiscard]] Source Junk(std::uint64_t start, std::uint64_t count) const {
    return {kArray, {{start}, {count}}, DType::kUint64, junk_.data()};
  }
  Status Put(Rank rank, const std::vector<Source>& pieces) {
    return flow().writer(rank).Put(0, declaration_, pieces, {.timeout = kPatience});
  }
  // Tries a changed declaration on a step of its own.
  template <class Change>
  Status Declare(Change change) {
    Declaration changed = declaration_;
    change(changed);
    return flow().client().Declare(flow().stream(), 1, changed, kPatience);
  }

 private:
  std::optional<Flow> flow_;
  Declaration declaration_;
  std::vector<std::uint64_t> junk_ = std::vector<std::uint64_t>(100, 7);
};

TEST_F(BadInput, AnOverlapNamesBothRanksAndTheRange) {
  const Status put = Put(1, {Junk(49, 51)});
  ASSERT_TRUE(FailsWith(put, Code::kOverlap, "rank 1 overlaps rank 0"));
  EXPECT_THAT(put.error().message, HasSubstr("[49:50]"));
  EXPECT_FALSE(IsRetryable(put.error().code));
  EXPECT_TRUE(FailsWith(Put(1, {Junk(0, 50)}), Code::kOverlap, "rank 1 overlaps rank 0"));
  EXPECT_TRUE(FailsWith(Put(1, {Junk(50, 20), Junk(60, 20)}), Code::kOverlap, "[60:70]"));
}

TEST_F(BadInput, ABoxPastTheEdgeIsRefused) {
  constexpr std::uint64_t kHuge = std::numeric_limits<std::uint64_t>::max();
  EXPECT_TRUE(FailsWith(Put(1, {Junk(50, 51)}), Code::kInvalidArgument, "[50:101]"));
  EXPECT_TRUE(FailsWith(Put(1, {Junk(kHuge, 2)}), Code::kInvalidArgument, "outside"));
  EXPECT_TRUE(FailsWith(Put(1, {Junk(50, kHuge)}), Code::kInvalidArgument, "outside"));
}

TEST_F(BadInput, ADeclarationTooLongToSendIsRefusedAtOnce) {
  const std::string label(kMaxNameBytes, 'x');
  Declaration wordy{.consumers = {{"readers", 1}}};
  for (int array = 0; array < 20'000; ++array) {
    wordy.arrays.push_back({.name = std::to_string(array),
                            .shape = std::vector<std::uint64_t>(kMaxAxes, 1),
                            .dims = std::vector(kMaxAxes, label)});
  }
  EXPECT_TRUE(FailsWith(Connect().Declare("wordy", 0, wordy), Code::kTooLarge, "32 MiB"));
}

TEST_F(BadInput, APieceMustMatchItsArray) {
  std::vector<Source> pieces(5, Junk(50, 50));
  pieces[0].array = "salt";
  pieces[1].dtype = DType::kFloat64;
  pieces[2].box = {{0, 50}, {1, 50}};
  pieces[3].strides = {8, 8};
  pieces[4].data = nullptr;
  EXPECT_TRUE(FailsWith(Put(1, {pieces[0]}), Code::kNoSuchArray, "salt"));
  EXPECT_TRUE(FailsWith(Put(1, {pieces[1]}), Code::kInvalidArgument, "uint64, not float64"));
  EXPECT_TRUE(FailsWith(Put(1, {pieces[2]}), Code::kInvalidArgument, "shape [100]"));
  EXPECT_TRUE(FailsWith(Put(1, {pieces[3]}), Code::kInvalidArgument, "2 strides"));
  EXPECT_TRUE(FailsWith(Put(1, {pieces[4]}), Code::kInvalidArgument, "null"));
}

TEST_F(BadInput, OtherBytesAreNeverTakenForARetry) {
  EXPECT_TRUE(FailsWith(Put(0, {Junk(0, 50)}), Code::kConflict, "other bytes"));
  EXPECT_TRUE(FailsWith(Put(0, {Junk(50, 50)}), Code::kConflict, "has sealed"));
}

TEST_F(BadInput, AnUnequalDeclarationNamesTheDifference) {
  declaration().consumers[0].ranks = 2;
  EXPECT_TRUE(FailsWith(Put(1, {}), Code::kConflict, "consumers"));
  declaration().arrays[0].dtype = DType::kInt64;
  EXPECT_TRUE(FailsWith(Put(1, {}), Code::kConflict, "int64[100]"));
  declaration().arrays[0].shape = {101};
  EXPECT_TRUE(FailsWith(Put(1, {}), Code::kConflict, "[101]"));
  declaration().participants = 3;
  EXPECT_TRUE(FailsWith(Put(1, {}), Code::kConflict, "participants: 2, not 3"));
}

TEST_F(BadInput, UnknownRanksAndGroupsAreRefused) {
  EXPECT_TRUE(FailsWith(Put(2, {Junk(50, 50)}), Code::kInvalidArgument, "no participant 2"));
  EXPECT_TRUE(FailsWith(flow().reader(1).Open(0), Code::kInvalidArgument, "no consumer 1"));
  EXPECT_TRUE(FailsWith(flow().reader(1).Release(0), Code::kInvalidArgument, "no consumer 1"));
  const Client& client = flow().client();
  const Reader misspelt = Must(client.OpenReader(flow().stream(), "analyses", 0));
  EXPECT_TRUE(FailsWith(misspelt.Open(0), Code::kInvalidArgument, "analyses"));
  EXPECT_TRUE(FailsWith(client.Retire(flow().stream(), "analyses", {}), Code::kInvalidArgument));
  EXPECT_TRUE(FailsWith(client.OpenWriter(flow().stream(), kMaxRanks), Code::kTooLarge));
}

TEST_F(BadInput, UnknownStepsAndNodesAreRefused) {
  const Client& client = flow().client();
  EXPECT_TRUE(FailsWith(flow().reader().Release(5), Code::kInvalidArgument, "not declared"));
  EXPECT_TRUE(FailsWith(client.Abort(flow().stream(), 5), Code::kInvalidArgument, "not declared"));
  EXPECT_TRUE(FailsWith(flow().Declare(kMaxStep + 1), Code::kTooLarge));
  EXPECT_TRUE(FailsWith(client.DrainNode(9), Code::kInvalidArgument, "no node 9"));
  EXPECT_TRUE(FailsWith(client.RemoveNode(0), Code::kInvalidArgument, "not dead"));
  EXPECT_TRUE(FailsWith(client.DrainNode(0), Code::kInvalidArgument, "add a node first"));
}

TEST_F(BadInput, AStepThatCanNeverFitGivesTheBytesNeededAndAvailable) {
  const Status declared = Declare([](Declaration& step) { step.arrays[0].shape = {kGiB / 8}; });
  ASSERT_TRUE(FailsWith(declared, Code::kTooLarge, "can never fit"));
  EXPECT_THAT(declared.error().message,
              testing::ContainsRegex("need .*[0-9]+ bytes.* has .*[0-9]+ bytes"));
}

TEST_F(BadInput, MalformedDeclarationsAreRefused) {
  using Change = void (*)(Declaration&);
  for (const Change change : std::initializer_list<Change>{
           [](Declaration& step) { step.participants = 0; },
           [](Declaration& step) { step.consumers[0].ranks = 0; },
           [](Declaration& step) { step.arrays.push_back(step.arrays[0]); },
           [](Declaration& step) { step.arrays[0].name.clear(); },
           [](Declaration& step) { step.arrays[0].dtype = DType{200}; },
           [](Declaration& step) { step.arrays[0].fill = FillValue(0.0F); },
           [](Declaration& step) { step.arrays[0].fill = FillValue(std::int64_t{-999}); },
           [](Declaration& step) { step.fill_timeout = 0s; }}) {
    EXPECT_TRUE(FailsWith(Declare(change), Code::kInvalidArgument));
  }
}

TEST_F(BadInput, CountsPastTheStatedLimitsAreRefused) {
  using Change = void (*)(Declaration&);
  for (const Change change : std::initializer_list<Change>{
           [](Declaration& step) { step.participants = kMaxRanks + 1; },
           [](Declaration& step) { step.consumers[0].ranks = kMaxRanks + 1; },
           [](Declaration& step) { step.consumers.resize(kMaxConsumerGroups + 1); },
           [](Declaration& step) { step.arrays.resize(kMaxArrays + 1); },
           [](Declaration& step) { step.arrays[0].name.resize(kMaxNameBytes + 1, 'x'); },
           [](Declaration& step) { step.arrays[0].shape.resize(kMaxAxes + 1, 1); },
           [](Declaration& step) { step.arrays[0].shape.assign(3, kGiB); }}) {
    EXPECT_TRUE(FailsWith(Declare(change), Code::kTooLarge));
  }
  EXPECT_TRUE(FailsWith(Put(1, std::vector(kMaxPieces + 1, Junk(50, 1))), Code::kTooLarge));
}

TEST_F(BadInput, BytesPastWhatWasDeclaredAreRefused) {
  declaration().expected_bytes = 80;
  const Writer& writer = flow().writer();
  EXPECT_TRUE(
      FailsWith(writer.Put(1, declaration(), {{Junk(0, 11)}}), Code::kInvalidArgument, "80 bytes"));
  Must(writer.Put(1, declaration(), {{Junk(0, 6)}}, {.seal = false}));
  EXPECT_TRUE(
      FailsWith(writer.Put(1, declaration(), {{Junk(6, 5)}}), Code::kInvalidArgument, "80 bytes"));
  Must(flow().client().Abort(flow().stream(), 1));
}

TEST_F(BadInput, AGetMustMatchItsArray) {
  Must(flow().Put(0, 1));
  const OpenStep open = Must(flow().reader().Open(0));
  std::vector<std::uint64_t> memory(200);
  const auto get = [&](const char* array, std::uint64_t count, DType dtype) {
    return open.Get({{Target{array, {{0}, {count}}, dtype, memory.data()}}});
  };
  EXPECT_TRUE(FailsWith(get(kArray, 101, DType::kUint64), Code::kInvalidArgument, "[0:101]"));
  EXPECT_TRUE(FailsWith(get(kArray, 1, DType::kFloat64), Code::kInvalidArgument, "float64"));
  EXPECT_TRUE(FailsWith(get("salt", 1, DType::kUint64), Code::kNoSuchArray, "salt"));
  EXPECT_THAT(memory, testing::Each(0));
}

}  // namespace
}  // namespace sluice::test
