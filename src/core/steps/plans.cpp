#include "core/steps/plans.h"

#include <algorithm>

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/listing.h"

namespace sluice::core {
namespace {

void AddPut(const StagedStep& staged, std::uint32_t put, Plan& plan) {
  const StepContents& contents = staged.contents;
  const Batches::Stored stored = contents.batches.StoredAt(put);
  plan.puts.push_back(contents.placements[stored.placement].Copy());
  if (!contents.batches.sharers.empty()) plan.starts.push_back(stored.start);
}

// Empty unless the step has a put of each layout.
std::vector<std::uint32_t> PutsOf(const StagedStep& staged, std::span<const Digest> layouts) {
  if (layouts.size() > staged.contents.puts.size()) return {};
  std::vector<std::uint32_t> puts;
  for (const Digest& layout : layouts) {
    const std::optional<Tiling::Tile> tile = staged.tiles().Find(layout);
    const std::optional<std::uint32_t> put = tile ? staged.PutAt(tile->slot) : std::nullopt;
    if (!put) return {};
    puts.push_back(*put);
  }
  return puts;
}

// A step's puts keep their places, so a bookmark is one of those.
void AddListings(const StagedStep& staged, const Page& page, Plan& plan) {
  for (std::uint32_t put = page.from ? page.from->place : 0; put < staged.contents.puts.size();
       ++put) {
    const Tiling::Slot slot = staged.contents.puts[put].slot;
    const std::optional<Patch> listing = staged.tiles().ListingAt(slot);
    if (!listing) continue;
    if (plan.matches.size() == page.size) {
      plan.rest = {0, {staged.contents.tiling, put}};
      return;
    }
    plan.matches.push_back({0, static_cast<std::uint32_t>(plan.puts.size()), *listing});
    AddPut(staged, put, plan);
    plan.layouts.push_back(staged.tiles().DigestAt(slot));
  }
}

void AddBoxes(const StagedStep& staged, const Layout& wanted, const Page& page, Plan& plan) {
  // Each page searches anew, so their number for one wanted box is bounded.
  constexpr std::size_t kBoxesAtFullPage = 64 * kFullPage;
  auto effort = static_cast<std::int64_t>(
      std::max(page.size, page.size * staged.tiles().indexed_boxes() / kBoxesAtFullPage));
  plan.afresh = !page.from || page.from->tiling != staged.contents.tiling;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> listed;
  for (std::uint32_t index = 0; index < wanted.size() && !plan.rest; ++index) {
    const auto match = [&](Tiling::Slot slot, const Patch& stored) {
      const std::optional<std::uint32_t> put = staged.PutAt(slot);
      if (!put) return;  // Another step's.
      const auto [place, added] = listed.try_emplace(*put, plan.puts.size());
      if (added) {
        AddPut(staged, *put, plan);
        plan.layouts.push_back(staged.tiles().DigestAt(slot));
      }
      plan.matches.push_back({index, place->second, stored});
    };
    if (IsListing(wanted[index])) continue;
    const std::uint32_t from = index == 0 && !plan.afresh ? page.from->place : 0;
    const std::optional<std::uint32_t> next =
        effort > 0 ? staged.tiles().ForSomeOverlaps(wanted[index], from, effort, std::ref(match))
                   : from;
    if (next) plan.rest = {index, {staged.contents.tiling, *next}};
  }
}

}  // namespace

Plan PlanFor(const StagedStep& staged, const Layout& wanted, std::span<const Digest> past_layouts,
             const Page& page) {
  Plan plan{.generation = staged.generation, .on_flash = staged.evicted()};
  for (const std::uint32_t put : PutsOf(staged, past_layouts)) AddPut(staged, put, plan);
  plan.as_before = !plan.puts.empty();
  if (plan.as_before) return plan;
  if (!wanted.empty() && IsListing(wanted.front())) {
    AddListings(staged, page, plan);
    return plan;
  }
  AddBoxes(staged, wanted, page, plan);
  // Below this, the puts' names would cost about as much as their boxes.
  constexpr std::size_t kLeastMatchesPerPut = 4;
  if (!page.from && !plan.rest && plan.matches.size() < kLeastMatchesPerPut * plan.puts.size()) {
    plan.layouts.clear();
  }
  return plan;
}

}  // namespace sluice::core
