#include "core/steps/plans.h"

#include <algorithm>

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/listing.h"

namespace sluice::core {
namespace {

// Empty unless the buffer has a put of each layout.
std::vector<Placement> PlacementsOf(const Buffer& buffer, std::span<const Digest> layouts) {
  if (layouts.size() > buffer.puts.size()) return {};
  std::vector<Placement> placements;
  for (const Digest& layout : layouts) {
    const std::optional<Tiling::Tile> tile = buffer.tiles().Find(layout);
    const std::optional<std::uint32_t> put = tile ? buffer.PutAt(tile->slot) : std::nullopt;
    if (!put) return {};
    placements.push_back(buffer.placements[*put].Copy());
  }
  return placements;
}

// A step's puts keep their places, so a bookmark is one of those.
void AddListings(const Buffer& buffer, const Page& page, Plan& plan) {
  for (std::uint32_t put = page.from ? page.from->place : 0; put < buffer.puts.size(); ++put) {
    const Tiling::Slot slot = buffer.puts[put].slot;
    const std::optional<Patch> listing = buffer.tiles().ListingAt(slot);
    if (!listing) continue;
    if (plan.matches.size() == page.size) {
      plan.rest = {0, {buffer.tiling, put}};
      return;
    }
    plan.matches.push_back({0, static_cast<std::uint32_t>(plan.puts.size()), *listing});
    plan.puts.push_back(buffer.placements[put].Copy());
    plan.layouts.push_back(buffer.tiles().DigestAt(slot));
  }
}

void AddBoxes(const Buffer& buffer, const Layout& wanted, const Page& page, Plan& plan) {
  // Each page searches anew, so their number for one wanted box is bounded.
  constexpr std::size_t kBoxesAtFullPage = 64 * kFullPage;
  auto effort = static_cast<std::int64_t>(
      std::max(page.size, page.size * buffer.tiles().indexed_boxes() / kBoxesAtFullPage));
  plan.afresh = !page.from || page.from->tiling != buffer.tiling;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> listed;
  for (std::uint32_t index = 0; index < wanted.size() && !plan.rest; ++index) {
    const auto match = [&](Tiling::Slot slot, const Patch& stored) {
      const std::optional<std::uint32_t> put = buffer.PutAt(slot);
      if (!put) return;  // Another step's.
      const auto [place, added] = listed.try_emplace(*put, plan.puts.size());
      if (added) {
        plan.puts.push_back(buffer.placements[*put].Copy());
        plan.layouts.push_back(buffer.tiles().DigestAt(slot));
      }
      plan.matches.push_back({index, place->second, stored});
    };
    if (IsListing(wanted[index])) continue;
    const std::uint32_t from = index == 0 && !plan.afresh ? page.from->place : 0;
    const std::optional<std::uint32_t> next =
        effort > 0 ? buffer.tiles().ForSomeOverlaps(wanted[index], from, effort, std::ref(match))
                   : from;
    if (next) plan.rest = {index, {buffer.tiling, *next}};
  }
}

}  // namespace

Plan PlanFor(const Buffer& buffer, const Layout& wanted, std::span<const Digest> past_layouts,
             const Page& page) {
  Plan plan{.generation = buffer.generation, .on_flash = buffer.evicted()};
  plan.puts = PlacementsOf(buffer, past_layouts);
  plan.as_before = !plan.puts.empty();
  if (plan.as_before) return plan;
  if (!wanted.empty() && IsListing(wanted.front())) {
    AddListings(buffer, page, plan);
    return plan;
  }
  AddBoxes(buffer, wanted, page, plan);
  // Below this, the puts' names would cost about as much as their boxes.
  constexpr std::size_t kLeastMatchesPerPut = 4;
  if (!page.from && !plan.rest && plan.matches.size() < kLeastMatchesPerPut * plan.puts.size()) {
    plan.layouts.clear();
  }
  return plan;
}

}  // namespace sluice::core
