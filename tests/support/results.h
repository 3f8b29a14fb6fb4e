// Assertions on a Result, which print its error.
#pragma once

#include <gtest/gtest.h>

#include <stdexcept>

#include "base/basics.h"

namespace sluice::test {

inline std::string Describe(const Error& error) {
  return fmt::format("{}: {}", CodeName(error.code), error.message);
}

// ASSERT_TRUE(Ok(writer.Put(...)));
template <class T>
[[nodiscard]] testing::AssertionResult Ok(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << Describe(result.error());
}

// EXPECT_TRUE(FailsWith(reader.Open(7), Code::kIncomplete, "rank 3"));
template <class T>
[[nodiscard]] testing::AssertionResult FailsWith(const Result<T>& result, Code code,
                                                 std::string_view phrase = "") {
  if (result) return testing::AssertionFailure() << "it succeeded";
  const Error& error = result.error();
  const bool matches = error.code == code && error.message.find(phrase) != std::string::npos;
  return testing::AssertionResult(matches) << Describe(error);
}

// The value. An error ends the test.
template <class T>
T Must(Result<T> result, std::source_location where = std::source_location::current()) {
  if (!result) {
    throw std::runtime_error(
        fmt::format("{}:{}: {}", where.file_name(), where.line(), Describe(result.error())));
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace sluice::test
