// The work in progress in an export's folder: the steps that are being written, and the word of
// each part that it has checked its share of a step that was saved before.
#pragma once

#include <filesystem>
#include <set>

#include "archive/part.h"
#include "archive/saved_step.h"

namespace sluice::archive {

class Drafts {
 public:
  explicit Drafts(const std::filesystem::path& folder) : root_(folder / ".drafts") {}

  [[nodiscard]] std::filesystem::path Of(const LiveStep& live) const;
  [[nodiscard]] std::filesystem::path CheckOf(const LiveStep& live, const Part& part) const;

  // The rest are for the leading part, and delete as much as they can.

  // As it starts. It deletes the checks, which may be old, and notes the drafts that are there.
  void TakeOver();
  // Whether the step's draft is one of those, so that its files may have any age.
  [[nodiscard]] bool IsOld(const LiveStep& live) const;
  // Those of them that are of no `live` step.
  void DiscardDead(const std::set<LiveStep>& live) const;
  void Discard(const LiveStep& live) const;
  void DiscardAll() const;

 private:
  const std::filesystem::path root_;
  std::set<std::filesystem::path> old_;
};

}  // namespace sluice::archive
