#include "core/steps/series.h"

#include <algorithm>

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/listing.h"

namespace sluice::core {
namespace {

struct CutArray {
  std::uint32_t array = 0;
  std::uint32_t element_bytes = 0;
  const Cutting* cutting = nullptr;
};

// In ascending order.
std::vector<CutArray> ArraysOf(const Boxes& boxes) {
  std::vector<CutArray> arrays;
  arrays.reserve(CountArrays(boxes));
  for (const Cutting& cutting : boxes.cuttings) {
    for (const ArrayRun& run : cutting.part.runs) {
      for (std::uint32_t array = run.first_array; array < run.end_array(); ++array) {
        arrays.push_back({array, run.element_bytes, &cutting});
      }
    }
  }
  if (boxes.cuttings.size() > 1) std::ranges::sort(arrays, {}, &CutArray::array);
  return arrays;
}

bool AreCutAlike(const CutArray& one, const CutArray& other) {
  return one.array == other.array && one.element_bytes == other.element_bytes &&
         one.cutting->part.list == other.cutting->part.list &&
         one.cutting->part.box == other.cutting->part.box;
}

// The digest of the layout that each of its puts has alone.
void ForEachLayout(const Boxes& series, const auto& visit) {
  for (const Cutting& cutting : series.cuttings) {
    Bytes outline = HeadOf(cutting.part);
    const std::size_t head = outline.size();
    for (const ArrayRun& run : cutting.part.runs) {
      for (std::uint32_t array = run.first_array; array < run.end_array(); ++array) {
        outline.resize(head);
        codec::Writer(outline).Write(
            std::pair(std::size_t{1}, ArrayRun{array, 1, run.element_bytes}));
        visit(DigestOf(outline));
      }
    }
  }
}

std::optional<HeldPut> FindListedIf(const StagedStep& staged, Rank rank, const auto& is_wanted) {
  const auto& listed = staged.contents.batches.listed;
  for (auto own = listed.lower_bound({rank, 0}); own != listed.end() && own->first.first == rank;
       ++own) {
    for (std::uint32_t member = 0; member < own->second.size() / sizeof(std::uint64_t); ++member) {
      if (is_wanted(SeriesContents(own->second, member + 1)))
        return HeldPut{own->first.second, member};
    }
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t CountArrays(const Boxes& boxes) {
  std::uint64_t arrays = 0;
  for (const Cutting& cutting : boxes.cuttings) {
    for (const ArrayRun& run : cutting.part.runs) arrays += run.arrays;
  }
  return arrays;
}

std::pair<Boxes, Boxes> SplitSeries(const Boxes& series, std::uint32_t puts) {
  const std::vector<CutArray> arrays = ArraysOf(series);
  const std::uint32_t cut = arrays.at(puts).array;
  return {series.Slice(arrays.front().array, cut), series.Slice(cut, kMaxArrays)};
}

Digest SumOfPuts(const Boxes& series) {
  Digest sum;
  ForEachLayout(series, [&](const Digest& layout) { sum = CutWith(sum, layout); });
  return sum;
}

std::optional<HeldPut> FindInListed(const StagedStep& staged, Rank rank, const Digest& layout) {
  return FindListedIf(staged, rank, [&](std::uint64_t held) { return held == layout.low; });
}

bool HasAnyListed(const StagedStep& staged, Rank rank, std::span<const Digest> layouts) {
  if (layouts.empty()) return false;
  boost::unordered_flat_set<std::uint64_t> wanted(layouts.size());
  for (const Digest& layout : layouts) {
    const std::optional<Tiling::Tile> tile = staged.tiles().Find(layout);
    if (tile && staged.PutAt(tile->slot)) return true;
    wanted.insert(layout.low);
  }
  return FindListedIf(staged, rank, [&](std::uint64_t held) { return wanted.contains(held); })
      .has_value();
}

bool HasInSeries(const StagedStep& staged, Rank rank, const Digest& layout) {
  bool found = FindInListed(staged, rank, layout).has_value();
  for (const Batches::Series& series : staged.contents.batches.series) {
    const Put& first = staged.contents.puts[series.put];
    if (first.participant != rank) continue;
    ForEachLayout(staged.tiles().BoxesAt(first.slot),
                  [&](const Digest& own) { found = found || own == layout; });
  }
  return found;
}

Digest LayoutAt(const StagedStep& staged, std::uint32_t put) {
  return DigestOf(staged.tiles().BoxesAt(staged.contents.puts[put].slot).outline);
}

std::vector<std::uint64_t> LayoutsOf(const StagedStep& staged, Rank rank) {
  std::vector<std::uint64_t> layouts;
  const std::vector<Put>& puts = staged.contents.puts;
  for (std::uint32_t put = 0; put < puts.size(); ++put) {
    if (puts[put].participant != rank) continue;
    if (staged.contents.batches.FindSeries(put) == nullptr) {
      layouts.push_back(LayoutAt(staged, put).low);
    } else {
      ForEachLayout(staged.tiles().BoxesAt(puts[put].slot),
                    [&](const Digest& own) { layouts.push_back(own.low); });
    }
  }
  FindListedIf(staged, rank, [&](std::uint64_t own) {
    layouts.push_back(own);
    return false;
  });
  std::ranges::sort(layouts);
  return layouts;
}

struct SeriesFinder::Opened {
  Opened(std::uint32_t place, Boxes series)
      : put(place), boxes(std::move(series)), arrays(ArraysOf(boxes)) {}

  [[nodiscard]] std::optional<HeldPut> Find(std::span<const CutArray> sought) const {
    const auto first = std::ranges::lower_bound(arrays, sought.front().array, {}, &CutArray::array);
    const auto ends = std::mismatch(sought.begin(), sought.end(), first, arrays.end(), AreCutAlike);
    if (ends.first != sought.end()) return std::nullopt;
    return HeldPut{put, static_cast<std::uint32_t>(first - arrays.begin())};
  }

  std::uint32_t put;
  Boxes boxes;
  std::vector<CutArray> arrays;
};

bool SeriesFinder::HasMetStartOf(const Boxes& boxes) const {
  if (!opened_ || boxes.cuttings.empty()) return false;
  const Cutting& cutting = boxes.cuttings.front();
  const CutArray first{cutting.first_array(), cutting.part.runs.front().element_bytes, &cutting};
  return opened_->Find({&first, 1}).has_value();
}

std::optional<HeldPut> SeriesFinder::Find(const StagedStep& staged, const Boxes& boxes) {
  if (boxes.listing) return std::nullopt;
  // Puts do not overlap, so no other has that one's boxes.
  if (HasMetStartOf(boxes)) return opened_->Find(ArraysOf(boxes));

  const Cutting& cutting = boxes.cuttings.front();
  const Box box = cutting.BoxAt(0);
  if (box.start.size() >= staged.tiles().axes()) return std::nullopt;
  std::optional<std::uint32_t> put;
  staged.tiles().ForEachOverlap(
      cutting.first_array(), cutting.first_array() + 1, box,
      [&](Tiling::Slot slot, const Patch& /*patch*/) { put = staged.PutAt(slot); });
  if (!put || staged.contents.batches.FindSeries(*put) == nullptr) return std::nullopt;
  opened_ = std::make_shared<Opened>(*put, staged.tiles().BoxesAt(staged.contents.puts[*put].slot));
  return opened_->Find(ArraysOf(boxes));
}

bool HasContents(const StagedStep& staged, const HeldPut& held, std::uint64_t first,
                 ByteView others) {
  const Batches::Series* series = staged.contents.batches.FindSeries(held.put);
  const std::uint64_t own = held.member == 0 ? staged.contents.puts[held.put].contents
                                             : SeriesContents(series->contents, held.member);
  if (own != first || others.empty()) return own == first;
  const ByteView rest = ByteView(series->contents).subspan(held.member * sizeof own);
  return others.size() <= rest.size() && std::ranges::equal(rest.first(others.size()), others);
}

}  // namespace sluice::core
