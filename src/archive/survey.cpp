#include "archive/survey.h"

#include <algorithm>
#include <limits>
#include <map>

#include "base/codec.h"
#include "client/lists/cut.h"
#include "geometry/box.h"

namespace sluice::archive {
namespace {

using client::Cut;

// Boxes take room in every node's ledger, and a list takes a byte or more for each of its entries.
constexpr std::uint64_t kMostRunsAsBoxes = 256;
constexpr std::int64_t kWindowPoints = std::int64_t{1} << 28;

struct Cutting {
  std::vector<std::uint64_t> shape;
  Digest lists;
  std::vector<Box> boxes;
};

// Only one list is unpacked at a time, and a window of points is marked in a pass over them.
Runs Join(const Cut& cut, const std::vector<const Cut::Holding*>& holdings) {
  constexpr std::int64_t kNone = std::numeric_limits<std::int64_t>::max();
  Runs::Builder runs;
  std::vector<std::int64_t> next(holdings.size(), 0);  // No index of each that is left lies below.
  for (std::int64_t from = 0; from != kNone; from = std::ranges::min(next)) {
    std::vector<bool> marks;
    for (std::size_t each = 0; each < holdings.size(); ++each) {
      if (next[each] - from >= kWindowPoints) continue;
      const geometry::Choice indices =
          cut.SelectionOf(*holdings[each]).axes[cut.PortionOf(*holdings[each]).axis].indices;
      const std::uint64_t first = indices.CountBelow(from);
      const std::uint64_t end = indices.CountBelow(from + kWindowPoints);
      if (end > first)
        marks.resize(std::max<std::size_t>(marks.size(), indices[end - 1] - from + 1));
      for (std::uint64_t at = first; at < end; ++at) marks[indices[at] - from] = true;
      next[each] = end < indices.count ? indices[end] : kNone;
    }
    for (std::size_t at = 0; at < marks.size(); ++at) {
      if (marks[at]) runs.Add(from + at, from + at + 1);
    }
  }
  return std::move(runs).Finish();
}

std::vector<Band> BandsOf(const Cut& cut, const Cut::Family& family,
                          std::span<const std::uint64_t> shape) {
  std::map<Bytes, std::pair<Band, std::vector<const Cut::Holding*>>> groups;
  for (const Cut::Holding& holding : family.holdings) {
    const Cut::Portion& portion = cut.PortionOf(holding);
    Band band{portion.Bounds(shape), portion.axis, portion.axes};
    auto& group = groups[Encode(std::pair(std::pair(band.axis, band.axes), band.box))];
    group.first = std::move(band);
    group.second.push_back(&holding);
  }
  std::vector<Band> bands;
  for (auto& [key, group] : groups) {
    group.first.points = Join(cut, group.second);
    bands.push_back(std::move(group.first));
  }
  return bands;
}

Result<Coverage> CoverageOf(const client::Covering& covering, const OpenStep& step,
                            Timeout patience) {
  const ArraySpec& array = step.declaration().arrays[covering.array];
  const Box whole = geometry::Whole(array.shape);
  const Cut::Family* const family = covering.Family();
  Coverage coverage{covering.boxes};
  std::uint64_t elements = coverage.Elements();
  if (family != nullptr) {
    for (const Cut::Holding& holding : family->holdings) {
      elements += geometry::Elements(covering.cut->PortionOf(holding).box.count);
    }
  }
  if (elements == geometry::Elements(array.shape)) return Coverage{geometry::Uncovered(whole, {})};
  if (covering.lost) return Fail(*covering.lost);
  if (family != nullptr) coverage.bands = BandsOf(*covering.cut, *family, array.shape);
  std::uint64_t runs = 0;
  for (const Band& band : coverage.bands) runs += band.points.count();
  if (runs > kMostRunsAsBoxes) return coverage;
  return step.Holes(array.name, patience).map([&](const std::vector<Box>& holes) {
    Coverage joined{geometry::Uncovered(whole, holes)};
    const bool few = joined.boxes.size() <= coverage.boxes.size() + 8 * runs;
    return few ? joined : coverage;
  });
}

}  // namespace

Status SurveyArrays(const OpenStep& step, Timeout patience, Manifest& manifest) {
  std::map<Digest, std::size_t> alike;  // A model's hundreds of arrays are cut in a few ways.
  std::vector<Coverage>& known = manifest.coverages;
  constexpr std::size_t kBoxesAtOnce = 1024;
  std::size_t boxes_of_one = kBoxesAtOnce;  // As guessed from the last.
  std::vector<client::Covering> asked;
  for (std::size_t next = 0; const ArraySpec& array : step.declaration().arrays) {
    if (next == asked.size()) {
      auto more = client::ArchiveCalls::CoveringsFrom(
          step, manifest.coverage_of.size(), DivideUp(kBoxesAtOnce, boxes_of_one), patience);
      if (!more) return Fail(more.error());
      asked = *std::move(more);
      next = 0;
    }
    const client::Covering* const covering = &asked[next++];
    boxes_of_one = std::max<std::size_t>(covering->boxes.size(), step.declaration().participants);
    const Cut::Family* const family = covering->Family();
    manifest.has_lists = manifest.has_lists || family != nullptr;
    const Digest lists = family != nullptr ? family->decomposition : Digest();
    const auto [number, is_new] =
        alike.try_emplace(DigestOf(Encode(Cutting{array.shape, lists, covering->boxes})));
    if (is_new) {
      Result<Coverage> coverage = CoverageOf(*covering, step, patience);
      if (!coverage) return Fail(coverage.error());
      number->second = std::ranges::find(known, *coverage) - known.begin();
      if (number->second == known.size()) known.push_back(std::move(*coverage));
    }
    manifest.coverage_of.push_back(number->second);
  }
  return {};
}

}  // namespace sluice::archive
