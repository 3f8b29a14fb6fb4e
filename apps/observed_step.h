// What the commands that look into a step share.
#pragma once

#include <functional>
#include <string>

#include "connection.h"

namespace sluice::cli {

inline constexpr Step kLatest = kMaxStep + 1;
[[nodiscard]] CLI::Validator StepOrLatest();

// Opens the step as no consumer, and gives it to `use`.
[[nodiscard]] Status Observe(Connection& connection, const std::string& stream, Step number,
                             const std::function<Status(const OpenStep&)>& use);

// The error lists those that there are.
[[nodiscard]] Result<const ArraySpec*> FindArray(const std::string& stream, const OpenStep& step,
                                                 const std::string& name);

}  // namespace sluice::cli
