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
  bool is_reduced = false;
  Step step_end = 0;
};

// `steps` are the live ones that follow the archive's rows, in order.
[[nodiscard]] Result<Outline> OutlineOf(const Sources& sources, Timeout timeout,
                                        const ArchivedRows* archive, const LiveRows* live,
                                        std::span<const OpenStep> steps);

}  // namespace sluice::dataset
