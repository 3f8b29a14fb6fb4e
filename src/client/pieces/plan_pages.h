// Joins the pages in which a node sends a plan.
#pragma once

#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/basics.h"
#include "protocol/plan.h"
#include "sluice/error.h"

namespace sluice::client {

class PlanPages {
 public:
  // `wanted` must outlast it.
  explicit PlanPages(const core::Layout& wanted) : wanted_(wanted), window_(wanted.size()) {}

  // What to ask for next: some of the patches that are left, and where to go on in the first.
  [[nodiscard]] core::Layout NextWanted() const;
  [[nodiscard]] const std::optional<core::Plan::Bookmark>& bookmark() const { return bookmark_; }
  [[nodiscard]] Status Add(core::Plan page);

  [[nodiscard]] bool done() const { return bookmark_ && finished_ == wanted_.size(); }
  // How many of the wanted patches have all their matches.
  [[nodiscard]] std::size_t finished() const { return finished_; }
  [[nodiscard]] std::size_t matches() const { return plan_.matches.size(); }
  // If it is not done, the plan's `rest` says how far it got.
  [[nodiscard]] core::Plan Take();

 private:
  const core::Layout& wanted_;
  std::size_t finished_ = 0;
  std::size_t window_;
  std::optional<core::Plan::Bookmark> bookmark_;
  core::Plan plan_;
  boost::unordered_flat_map<std::pair<PutId, std::uint64_t>, std::uint32_t> places_;  // In `puts`.
};

}  // namespace sluice::client
