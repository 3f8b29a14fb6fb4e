// Which files go to Sluice, and what the user has said about them. See docs/netcdf.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "settings/own_folder.h"

namespace sluice::netcdf {

// When a record is complete, besides at the file's close.
enum class Completion : std::uint8_t { kWhole, kWholeOrSync, kNextBegins, kCloseOnly };

// Each of these numbers is a global attribute's name, or digits.
struct SplitRule {
  std::string dimension;
  std::string start;
  std::string length;
};

struct Rule {
  std::string pattern;
  std::string stream{};  // Empty: each file has its own.
  Completion completion = Completion::kWhole;
  std::vector<std::string> left_out{};  // Attributes.
  std::string tile{};
  std::string tiles{};
  std::vector<SplitRule> splits{};
  bool counts_from_one = false;

  // A pattern with no slash is for the file's name, and a relative one is from `folder`.
  [[nodiscard]] bool Matches(const fs::path& absolute, const fs::path& folder) const;
};

[[nodiscard]] Result<std::vector<Rule>> ReadRules(const fs::path& path);

// That of a file with no rule for it: its path, which is shortened if it is too long.
[[nodiscard]] std::string StreamOfPath(const fs::path& absolute);

}  // namespace sluice::netcdf
