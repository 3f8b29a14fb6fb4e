// Where the boxes that a reader wants are stored.
//
// Every wanted box may meet every stored one, so a plan comes in pages. No page takes a node much
// more time or memory than its size, and one search of the step's boxes.
#pragma once

#include <optional>
#include <span>

#include "core/records/state.h"
#include "protocol/plan.h"

namespace sluice::core {

// In matches. A page is longer in a step of over half a million boxes, in proportion.
inline constexpr std::size_t kFullPage = 8192;

struct Page {
  std::optional<Plan::Bookmark> from{};  // None for a plan's first.
  std::size_t size = kFullPage;
};

// `wanted` Matches the step's declaration. If the step has all of `past_layouts`, which the
// reader knows to cover what it wants, nothing is searched.
[[nodiscard]] Plan PlanFor(const StagedStep& staged, const Layout& wanted,
                           std::span<const Digest> past_layouts = {}, const Page& page = {});

}  // namespace sluice::core
