// Finding a dataset's live steps, and whether they continue its archive.
#pragma once

#include "dataset/archived_rows.h"
#include "dataset/dataset.h"
#include "dataset/live_rows.h"
#include "wire/export_messages.h"

namespace sluice::dataset {

struct Listing {
  wire::StreamImage image;
  std::vector<OpenStep> steps{};  // The complete ones that are wanted, and could still be opened.
};

[[nodiscard]] Result<Listing> List(const Sources& sources, const Client& client,
                                   const LiveRows& live, Timeout timeout);

// Drops the steps that the archive has, which must have been loaded after they were listed, and the
// doubts that it settles. Fails unless the two together have every step, and agree.
[[nodiscard]] Status Join(const Sources& sources, const ArchivedRows& archive, const Client& client,
                          Timeout timeout, Listing& listing);

// Fails if a step that the dataset should have was lost. It has those that are `shown`.
[[nodiscard]] Status CheckNoneLost(const Sources& sources, const wire::StreamImage& image,
                                   std::span<const Step> shown);

}  // namespace sluice::dataset
