#include <array>
#include <thread>

#include <nlohmann/json.hpp>

#include "c_api_test.h"

namespace sluice::test {
namespace {

using testing::Each;
using testing::ElementsAre;

TEST_F(CApiTest, DrawsWholeNamesThatDiffer) {
  std::array<char, SLUICE_RUN_NAME_BYTES> one{};
  std::array<char, SLUICE_RUN_NAME_BYTES> other{};
  Must(sluice_draw_run_name(one.data()));
  Must(sluice_draw_run_name(other.data()));
  EXPECT_NE(one, other);
  EXPECT_EQ(std::string_view(one.data()).size(), DrawRunName().size());
}

TEST_F(CApiTest, PutsAnInteriorAndGetsItReversed) {
  Begin();
  const std::array<std::uint64_t, 2> shape{2, 2};
  const sluice_array array{.name = "t", .dtype = SLUICE_INT32, .axes = 2, .shape = shape.data()};
  Must(sluice_declaration_set_array(layout_, &array));
  const std::array haloed{0, 1, 2, 0, 0, 3, 4, 0};
  const std::array<std::int64_t, 2> inside{16, 4};
  const sluice_source source{"t",        SLUICE_INT32, 2, nullptr, shape.data(),
                             &haloed[1], inside.data()};
  Must(sluice_put(writer_, 0, layout_, &source, 1, SLUICE_SEAL, kWait));

  OpenNext();
  std::array<int, 4> got{};
  const std::array<std::int64_t, 2> back{-8, -4};
  const sluice_target target{"t", SLUICE_INT32, 2, nullptr, shape.data(), &got[3], back.data()};
  Must(sluice_get(step_, &target, 1, kWait));
  EXPECT_THAT(got, ElementsAre(4, 3, 2, 1));
}

TEST_F(CApiTest, PutsAndGetsAlongListsThatAreFreedOnceTheCallHasStarted) {
  Begin();
  DeclareBytes("listed", 3);
  DeclareBytes("boxed", 4);
  const std::uint64_t count = 4;
  std::array<std::uint8_t, 4> values{12, 99, 10, 11};
  const std::array sources{
      sluice_source{"boxed", SLUICE_UINT8, 1, nullptr, &count, values.data()},
      sluice_source{"listed", SLUICE_UINT8, 1, nullptr, &count, values.data()}};
  Owned<sluice_list, sluice_list_free> list;
  OwnedCall call;
  Must(sluice_list_new(std::array<std::int64_t, 4>{2, SLUICE_SKIP, 0, 1}.data(), 4, 1, list.Out()));
  std::array along{sluice_along{}, sluice_along{list, -1}};
  EXPECT_TRUE(Returns(
      sluice_put_along(writer_, 0, layout_, sources.data(), along.data(), 2, SLUICE_SEAL, kWait),
      SLUICE_INVALID_ARGUMENT, "the axis of its index list is -1"));
  along[1].axis = 0;
  Must(sluice_start_put_along(writer_, 0, layout_, sources.data(), along.data(), 2, SLUICE_SEAL,
                              kWait, call.Out()));
  Must(sluice_list_new(std::array<std::int64_t, 4>{1, 1, SLUICE_SKIP, 2}.data(), 4, 1, list.Out()));
  Must(sluice_call_wait(call, nullptr));

  OpenNext();
  const sluice_target target{"listed", SLUICE_UINT8, 1, nullptr, &count, values.data()};
  const sluice_along section{list, 0};
  Must(sluice_start_get_along(step_, &target, &section, 1, kWait, call.Out()));
  EXPECT_TRUE(Returns(sluice_list_new(nullptr, 1, 1, list.Out()), SLUICE_INVALID_ARGUMENT, "null"));
  Must(sluice_call_wait(call, nullptr));
  EXPECT_THAT(values, ElementsAre(11, 11, 10, 12));
}

TEST_F(CApiTest, AWorkArrayIsFreeWhenPutReturns) {
  Begin();
  std::vector<std::uint8_t> work(kMiB, 20);
  DeclareBytes("T", work.size());
  DeclareBytes("S", work.size());
  Must(PutBytes(0, "T", work, 0, SLUICE_MORE));
  std::ranges::fill(work, 35);
  Must(PutBytes(0, "S", work));

  OpenNext();
  Must(GetBytes("T", work));
  EXPECT_THAT(work, Each(20));
  Must(GetBytes("S", work));
  EXPECT_THAT(work, Each(35));
}

TEST_F(CApiTest, OffsetsHave64Bits) {
  constexpr std::uint64_t kStart = (std::uint64_t{1} << 40U) + 7;
  Begin();
  DeclareBytes("a", 2 * kStart);
  Must(sluice_declaration_set_expected_bytes(layout_, 3));
  Must(PutBytes(0, "a", std::vector<std::uint8_t>{1, 2, 3}, kStart));

  OpenNext();
  std::array<std::uint8_t, 2> got{};
  Must(GetBytes("a", got, kStart + 1));
  EXPECT_THAT(got, ElementsAre(2, 3));
  EXPECT_TRUE(Returns(GetBytes("a", got, 7), SLUICE_HOLE));
}

TEST_F(CApiTest, EveryWaitHasABackgroundForm) {
  Begin();
  DeclareBytes("a", 3);
  OwnedCall opening;
  OwnedCall call;
  Must(sluice_start_next(reader_, kWait, opening.Out()));
  EXPECT_FALSE(sluice_call_done(opening));

  std::array<std::uint8_t, 3> bytes{1, 2, 3};
  const std::uint64_t count = bytes.size();
  const sluice_source source{"a", SLUICE_UINT8, 1, nullptr, &count, bytes.data()};
  Must(sluice_start_put(writer_, 7, layout_, &source, 1, SLUICE_SEAL, kWait, call.Out()));
  Must(sluice_call_wait(call, nullptr));
  EXPECT_TRUE(sluice_call_done(call));
  bytes = {};

  Must(sluice_call_wait(opening, step_.Out()));
  EXPECT_EQ(sluice_step_number(step_), 7);
  const sluice_target target{"a", SLUICE_UINT8, 1, nullptr, &count, bytes.data()};
  Must(sluice_start_get(step_, &target, 1, kWait, call.Out()));
  Must(sluice_call_wait(call, nullptr));
  EXPECT_THAT(bytes, ElementsAre(1, 2, 3));

  Must(sluice_start_release(step_, kWait, call.Out()));
  Must(sluice_call_wait(call, nullptr));
  Must(sluice_start_open(reader_, 7, kWait, call.Out()));
  EXPECT_TRUE(Returns(sluice_call_wait(call, step_.Out()), SLUICE_ALREADY_FREED));
}

TEST_F(CApiTest, RanksWithNothingStillTakePart) {
  Begin({}, 8);
  DeclareBytes("a", 1);
  Must(PutBytes(0, "a", std::vector<std::uint8_t>{9}));
  for (std::uint32_t rank = 1; rank < 8; ++rank) {
    EXPECT_TRUE(Returns(sluice_open(reader_, 0, 20, step_.Out()), SLUICE_NOT_YET));
    const std::uint64_t none = 0;
    const sluice_source empty{"a", SLUICE_UINT8, 1, nullptr, &none, nullptr};
    OwnedWriter writer;
    Must(sluice_open_writer(client_, "ocean", rank, kWait, writer.Out()));
    Must(sluice_put(writer, 0, nullptr, rank % 2 ? &empty : nullptr, rank % 2, SLUICE_SEAL, kWait));
    Must(sluice_writer_close(writer, kWait));
  }
  OpenNext();
  Must(sluice_get(step_, nullptr, 0, kWait));
  Must(sluice_release(step_, kWait));
  AwaitStatus("the step is freed", [](const auto& status) { return status.buffers.empty(); });
}

TEST_F(CApiTest, DescribesArraysAndHoles) {
  Begin();
  const std::uint64_t length = 5;
  const std::uint8_t fill = 255;
  const char* const dim = "x";
  const sluice_array declared{"a", SLUICE_UINT8, 1, &length, &fill, &dim, "m"};
  DeclareBytes("a", 99);
  Must(sluice_declaration_set_array(layout_, &declared));
  Must(PutBytes(0, "a", std::vector<std::uint8_t>{1, 2}));
  OpenNext();

  sluice_array array{};
  EXPECT_EQ(sluice_step_array_count(step_), 1);
  EXPECT_TRUE(Returns(sluice_step_array(step_, 1, &array), SLUICE_NO_SUCH_ARRAY));
  EXPECT_TRUE(Returns(sluice_step_find_array(step_, "b", &array), SLUICE_NO_SUCH_ARRAY, "'b'"));
  Must(sluice_step_find_array(step_, "a", &array));
  ASSERT_EQ(array.axes, 1);
  EXPECT_EQ(array.shape[0], 5);
  EXPECT_EQ(*static_cast<const std::uint8_t*>(array.fill), 255);
  EXPECT_STREQ(array.dims[0], "x");
  EXPECT_STREQ(array.units, "m");

  std::uint64_t* boxes = nullptr;
  std::size_t count = 0;
  Must(sluice_step_holes(step_, "a", kWait, &boxes, &count));
  EXPECT_THAT(std::vector(boxes, boxes + 2 * count), ElementsAre(2, 3));
  sluice_free(boxes);
}

TEST_F(CApiTest, AnIncompleteStepIsNamed) {
  Begin({}, 2);
  DeclareBytes("a", 1);
  Must(sluice_declaration_set_fill_timeout(layout_, 200));
  Must(PutBytes(4, "a", std::vector<std::uint8_t>{9}));
  EXPECT_TRUE(Returns(sluice_next(reader_, kWait, step_.Out()), SLUICE_INCOMPLETE, "ocean"));
  EXPECT_EQ(sluice_error_step(), 4);
  Must(sluice_reader_release(reader_, 4, kWait));
}

TEST_F(CApiTest, AReleaseByNumberSparesTheNewAttemptUntilTheRewindIsWaitedFor) {
  Begin();
  DeclareBytes("a", 1);
  std::vector<std::uint8_t> byte{1};
  Must(PutBytes(0, "a", byte));
  OpenNext();
  OwnedCall older;
  OwnedCall newer;
  Must(sluice_start_next(reader_, kWait, older.Out()));
  Must(sluice_start_next(reader_, kWait, newer.Out()));
  Must(sluice_rewind(client_, "ocean", 0, kWait));
  Must(sluice_open_writer(client_, "ocean", 0, kWait, writer_.Out()));
  Must(PutBytes(0, "a", std::vector<std::uint8_t>{2}));
  ASSERT_TRUE(Eventually([&] { return sluice_call_done(older); }));

  EXPECT_TRUE(Returns(sluice_reader_release(reader_, 0, kWait), SLUICE_REWOUND));
  EXPECT_TRUE(Returns(sluice_call_wait(older, step_.Out()), SLUICE_REWOUND));
  Must(sluice_call_wait(newer, step_.Out()));
  Must(GetBytes("a", byte));
  EXPECT_EQ(byte[0], 2);
  EXPECT_EQ(sluice_step_attempt(step_), 1);
  Must(sluice_reader_release(reader_, 0, kWait));
}

TEST_F(CApiTest, AdministersAStream) {
  Begin();
  DeclareBytes("a", 1);
  const std::vector<std::uint8_t> byte{9};
  Must(sluice_declare(client_, "ocean", 0, layout_, kWait));
  char* json = nullptr;
  Must(sluice_status_json(client_, kWait, &json));
  EXPECT_EQ(nlohmann::json::parse(json)["buffers"][0]["stream"], "ocean");
  sluice_free(json);

  Must(sluice_abort(client_, "ocean", 0, kWait));
  EXPECT_TRUE(Returns(PutBytes(0, "a", byte), SLUICE_ABORTED));
  Must(sluice_rewind(client_, "ocean", 0, kWait));
  EXPECT_TRUE(Returns(PutBytes(0, "a", byte), SLUICE_REWOUND));
  Must(sluice_open_writer(client_, "ocean", 0, kWait, writer_.Out()));
  Must(PutBytes(0, "a", byte));
  Must(sluice_retire(client_, "ocean", "analysis", SLUICE_WHOLE_GROUP, kWait));
  AwaitStatus("the step is freed", [](const auto& status) { return status.buffers.empty(); });
  Must(sluice_close_stream(client_, "ocean", kWait));
  AwaitStatus("the stream is closed", [](const auto& status) { return status.streams[0].closed; });
}

TEST_F(CApiTest, TheInterruptHookEndsAWait) {
  Begin();
  bool interrupted = false;
  Must(sluice_connect_interruptible(
      cluster().cluster_file().c_str(), kWait,
      [](void* context) { return *static_cast<bool*>(context); }, &interrupted, client_.Out()));
  Must(sluice_open_reader(client_, "ocean", "analysis", 0, reader_.Out()));
  interrupted = true;
  EXPECT_TRUE(Returns(sluice_next(reader_, SLUICE_FOREVER, step_.Out()), SLUICE_CANCELLED));
  interrupted = false;
  Must(sluice_writer_close(writer_, kWait));
  Must(sluice_close_stream(client_, "ocean", kWait));
  EXPECT_TRUE(Returns(sluice_next(reader_, kWait, step_.Out()), SLUICE_END_OF_STREAM));
}

TEST_F(CApiTest, BadArgumentsComeBackAsCodes) {
  Begin();
  const auto refused = [](sluice_code code, std::string_view phrase) {
    return Returns(code, SLUICE_INVALID_ARGUMENT, phrase);
  };
  const auto put = [&](sluice_source piece) {
    return sluice_put(writer_, 0, layout_, &piece, 1, SLUICE_SEAL, kWait);
  };
  DeclareBytes("a", 1);
  const std::uint64_t one = 1;
  EXPECT_TRUE(refused(put({}), "name of a piece's array"));
  EXPECT_TRUE(refused(put({.array = "a", .dtype = 257}), "257 is not an element type"));
  EXPECT_TRUE(refused(put({.array = "a", .axes = 9}), "9 axes"));
  EXPECT_TRUE(refused(put({.array = "a", .axes = 1}), "count"));
  EXPECT_TRUE(refused(put({"a", SLUICE_UINT8, 1, nullptr, &one, nullptr}), "'a'"));
  EXPECT_TRUE(refused(sluice_put(writer_, 0, layout_, nullptr, 1, SLUICE_SEAL, kWait), "pieces"));
  EXPECT_TRUE(refused(sluice_put(writer_, 0, layout_, nullptr, 0, 2, kWait), "flags"));
  EXPECT_TRUE(refused(sluice_writer_close(nullptr, kWait), "writer"));
  EXPECT_TRUE(refused(sluice_writer_close(writer_, -1), "SLUICE_FOREVER"));
  EXPECT_TRUE(refused(sluice_next(reader_, kWait, nullptr), "handle"));
  EXPECT_TRUE(refused(sluice_retire(client_, "ocean", "analysis", -2, kWait), "rank"));
}

TEST(CErrors, EachThreadHasItsOwnMessage) {
  EXPECT_EQ(sluice_release(nullptr, 0), SLUICE_INVALID_ARGUMENT);
  std::thread([] { EXPECT_EQ(sluice_writer_close(nullptr, 0), SLUICE_INVALID_ARGUMENT); }).join();
  EXPECT_THAT(sluice_error_message(), testing::HasSubstr("step"));
}

TEST(CErrors, CodesHaveNames) {
  EXPECT_STREQ(sluice_code_name(SLUICE_OK), "ok");
  EXPECT_STREQ(sluice_code_name(SLUICE_END_OF_STREAM), "end_of_stream");
  EXPECT_STREQ(sluice_code_name(256 + SLUICE_HOLE), "unknown");
  EXPECT_TRUE(sluice_is_retryable(SLUICE_BACKPRESSURE));
  EXPECT_FALSE(sluice_is_retryable(256 + SLUICE_BACKPRESSURE));
}

}  // namespace
}  // namespace sluice::test
