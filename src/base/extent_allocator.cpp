#include "base/extent_allocator.h"

#include <algorithm>

#include "base/basics.h"

namespace sluice {

ExtentAllocator::ExtentAllocator(std::uint32_t granules, Paging paging) : paging_(paging) {
  Add({0, granules});
}

std::optional<Extent> ExtentAllocator::Take(std::uint32_t count) {
  const auto best = by_size_.lower_bound({count, 0});
  if (best == by_size_.end()) return std::nullopt;
  const auto [size, end] = *best;
  Resize(holes_.find(end), size - count);
  return Extent{end - size, count};
}

std::vector<Extent> ExtentAllocator::TakeScattered(std::uint32_t count) {
  Check(count <= free_granules_, "only free granules are taken");
  std::vector<Extent> extents;
  while (count > 0) {
    extents.push_back(Take(std::min(count, by_size_.rbegin()->first)).value());
    count -= extents.back().count;
  }
  return extents;
}

std::vector<Extent> ExtentAllocator::TakeLowest(std::uint32_t count, std::uint32_t end) {
  std::vector<Extent> extents;
  for (auto hole = holes_.begin(); count > 0; ++hole) {
    if (hole == holes_.end()) return {};
    extents.push_back({hole->first - hole->second, std::min(count, hole->second)});
    if (extents.back().end() > end) return {};
    count -= extents.back().count;
  }
  for (const Extent extent : extents) Check(Claim(extent), "a hole is free");
  return extents;
}

std::optional<Extent> ExtentAllocator::TakePages(std::uint32_t count) {
  if (count < paging_.granules || free_in_pages_ == 0) return std::nullopt;
  auto best = by_size_.lower_bound({count + paging_.granules, 0});
  if (best == by_size_.end()) --best;
  const auto [size, end] = *best;
  Extent pages = PagesIn({end - size, size});
  pages.count = std::min(pages.count, count / paging_.granules * paging_.granules);
  Check(pages.count > 0 && Claim(pages), "a hole of two pages has a whole one");
  return pages;
}

bool ExtentAllocator::Claim(Extent extent) {
  const auto hole = holes_.upper_bound(extent.first);
  if (hole == holes_.end()) return false;
  const auto [end, size] = *hole;
  const std::uint32_t first = end - size;
  if (first > extent.first || extent.count > end - extent.first) return false;
  Resize(hole, end - extent.end());
  Add({first, extent.first - first});
  return true;
}

void ExtentAllocator::Free(Extent extent) {
  const auto after = holes_.upper_bound(extent.first);
  const bool last = after == holes_.end();
  Check(last || after->first - after->second >= extent.end(), "no granule is freed twice");
  if (const auto before = std::prev(after, after == holes_.begin() ? 0 : 1);
      before != after && before->first == extent.first) {
    extent = {extent.first - before->second, extent.count + before->second};
    Resize(before, 0);
  }
  if (!last && after->first - after->second == extent.end()) {
    Resize(after, after->second + extent.count);
  } else {
    Add(extent);
  }
}

Extent ExtentAllocator::PagesIn(Extent hole) const {
  const std::uint32_t page = paging_.granules;
  if (hole.count < 2 * page) return {};
  const std::uint32_t skipped = (page - (hole.first % page + paging_.before) % page) % page;
  return {hole.first + skipped, (hole.count - skipped) / page * page};
}

void ExtentAllocator::Add(Extent hole) {
  if (hole.count == 0) return;
  holes_.emplace(hole.end(), hole.count);
  by_size_.emplace(hole.count, hole.end());
  free_granules_ += hole.count;
  free_in_pages_ += PagesIn(hole).count;
}

void ExtentAllocator::Resize(Holes::iterator hole, std::uint32_t count) {
  free_granules_ = free_granules_ - hole->second + count;
  free_in_pages_ -= PagesIn({hole->first - hole->second, hole->second}).count;
  free_in_pages_ += PagesIn({hole->first - count, count}).count;
  auto node = by_size_.extract({hole->second, hole->first});
  if (count == 0) {
    holes_.erase(hole);
    return;
  }
  hole->second = node.value().first = count;
  by_size_.insert(std::move(node));
}

}  // namespace sluice
