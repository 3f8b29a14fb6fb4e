// A step of the cluster, as the threads of one part of an archive read it.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "archive/crew.h"
#include "archive/live_step.h"
#include "archive/series/catalog.h"

namespace sluice::archive {

class SourceStep {
 public:
  SourceStep(LiveStep live, Timeout patience) : live_(std::move(live)), patience_(patience) {}

  // Opens the steps side by side, and finds out what was put of each.
  [[nodiscard]] static Status Survey(std::deque<SourceStep>& steps, const Client& client,
                                     Crew& crew);

  [[nodiscard]] const LiveStep& live() const { return live_; }
  [[nodiscard]] const Manifest& manifest() const { return manifest_; }
  [[nodiscard]] std::uint64_t fixed_sum() const { return fixed_sum_; }
  // Its place in the declaration. An array of which nothing was put counts as absent, unless it is
  // fixed, as a grid mapping is, which has only attributes.
  [[nodiscard]] std::optional<std::size_t> Find(std::string_view array) const;

  // Leaves each chunk in `buffer` as it is stored. Any thread may call it, with its own client.
  // No data may equal the mark, but with `masks_invalid` a value outside the valid range may.
  [[nodiscard]] Status Get(const Client& client, const Batch& batch, ByteSpan buffer,
                           bool masks_invalid = false);
  // Of an array that has no holes, in its own type.
  [[nodiscard]] Result<Bytes> GetAsPut(const Client& client, const ArraySpec& array);
  // Of all that was put of the array, its marks included.
  [[nodiscard]] Result<Statistics> GetStatistics(const Client& client, const std::string& array);
  // See large_integers.h.
  [[nodiscard]] Result<bool> HasLargeIntegers(const Client& client, std::size_t array);
  // Adds what the step shows to the `times` of each series. True if that has changed any.
  [[nodiscard]] Result<bool> NoteTimes(const Client& client, Catalog& catalog);

 private:
  [[nodiscard]] Result<OpenStep> OpenFor(const Client& client);
  [[nodiscard]] Status Describe(const OpenStep& step);

  const LiveStep live_;
  const Timeout patience_;
  Manifest manifest_;
  std::uint64_t fixed_sum_ = 0;
  std::map<std::string_view, std::size_t> places_;
  std::optional<OpenStep> for_all_;  // If it has lists.
  std::mutex mutex_;
  std::map<const Client*, OpenStep> opened_;
};

}  // namespace sluice::archive
