#include "client/states/past_put.h"

#include <gtest/gtest.h>

namespace sluice::client {
namespace {

TEST(PastPut, SparesNoCheckOfAPieceThatSkipsIndices) {
  const auto schema = Schema::Of({.arrays = {{"a", DType::kUint8, {128}}}}).value();
  std::vector<Source> pieces(64, {"a", {{0}, {2}}});
  PastPut past;
  past.Keep(*schema, pieces, std::make_shared<const PutContents>());
  EXPECT_NE(past.Find(*schema, pieces), nullptr);
  pieces.back().every = {2};
  EXPECT_EQ(past.Find(*schema, pieces), nullptr);
}

}  // namespace
}  // namespace sluice::client
