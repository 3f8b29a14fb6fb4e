// A dataset's rows and variables, as they are settled when it opens.
#pragma once

#include "dataset/archived_rows.h"
#include "dataset/dataset.h"
#include "dataset/live_rows.h"

namespace sluice::dataset {

struct Row {
  Step step = 0;
  std::uint64_t fingerprint = 0;
};

// Where a variable's values are.
struct Origin {
  std::string array{};   // In live steps. Empty for one that is not in those.
  std::string stored{};  // In the archive.
  // For a fixed one, two rows that have it. The newest is the last to be freed, and the oldest the
  // last to be rewound.
  std::uint64_t row = 0;
  std::uint64_t oldest_row = 0;
};

struct Outline {
  Sources sources;
  Timeout timeout{};
  std::string axis{};
  std::vector<Row> rows{};
  std::uint64_t archived = 0;  // So many of the first rows are read from the archive.
  std::vector<Attribute> attributes{};
  std::vector<ArraySpec> variables{};
  std::vector<Origin> origins{};  // By variable.
  std::optional<Step> undated{};
};

// `steps` are the live ones that follow the archive's rows, in order.
[[nodiscard]] Result<Outline> OutlineOf(const Sources& sources, const ArchivedRows* archive,
                                        const LiveRows* live, std::span<const OpenStep> steps);

// Its `strides` and `every` are those of packed memory, unless it has others.
[[nodiscard]] Target Spelt(Target piece);

}  // namespace sluice::dataset
