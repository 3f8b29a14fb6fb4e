#include "client/pieces/plan_pages.h"

#include <algorithm>
#include <span>

namespace sluice::client {

core::Layout PlanPages::NextWanted() const {
  const auto patches = std::span(wanted_).subspan(finished_, window_);
  core::Layout next(patches.begin(), patches.end());
  for (core::Patch& patch : next) patch.offset -= patches.front().offset;
  return next;
}

Status PlanPages::Add(core::Plan page) {
  const bool first = !bookmark_;
  if (first && !page.rest) {
    plan_ = std::move(page);
    finished_ = wanted_.size();
    bookmark_.emplace();
    return {};
  }
  const auto stray = [&](const core::Plan::Match& match) { return match.put >= page.puts.size(); };
  if ((page.rest && page.rest->wanted >= window_) || page.layouts.size() != page.puts.size() ||
      std::ranges::any_of(page.matches, stray) || (!first && page.generation != plan_.generation)) {
    return Fail(Code::kSystem, "a node sent a plan that makes no sense");
  }
  plan_.generation = page.generation;
  plan_.on_flash = page.on_flash;
  while (page.afresh && !plan_.matches.empty() && plan_.matches.back().wanted == finished_) {
    plan_.matches.pop_back();
  }
  for (core::Plan::Match& match : page.matches) {
    const std::uint64_t start = page.StartOf(match.put);
    const auto [place, added] =
        places_.try_emplace({page.puts[match.put].put, start}, plan_.puts.size());
    if (added) {
      if (!page.starts.empty()) {
        plan_.starts.resize(plan_.puts.size());  // A step that is filling may have had no batch.
        plan_.starts.push_back(start);
      }
      plan_.puts.push_back(page.puts[match.put]);
      plan_.layouts.push_back(page.layouts[match.put]);
    }
    match.put = place->second;
    match.wanted += finished_;
    plan_.matches.push_back(std::move(match));
  }
  // To send all that is left with every page would take time by the square of the patches.
  const std::size_t answered = page.rest ? page.rest->wanted : window_;
  finished_ += answered;
  window_ = std::min(2 * answered + 2, wanted_.size() - finished_);
  bookmark_ = page.rest ? page.rest->from : core::Plan::Bookmark{};
  return {};
}

core::Plan PlanPages::Take() {
  if (!done()) plan_.rest = {static_cast<std::uint32_t>(finished_)};
  return std::move(plan_);
}

}  // namespace sluice::client
