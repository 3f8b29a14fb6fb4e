// What one run found, and what it reached.
#pragma once

#include <map>
#include <string>

#include "base/basics.h"

namespace sluice::sim {

struct Report {
  std::string failure;  // The first one. Empty if the run passed.
  std::uint64_t trace = 0;
  std::map<std::string, std::uint64_t> counts;  // Faults injected and outcomes reached.
  std::uint64_t faults = 0;

  template <class... Args>
  void Require(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
    if (!holds && failure.empty()) failure = fmt::format(otherwise, std::forward<Args>(args)...);
  }
  // Also logs it, with `detail`.
  void Count(const std::string& what, std::string_view detail = {});
};

}  // namespace sluice::sim
