#include "client/lists/coverage.h"

#include <map>
#include <ranges>

#include <boost/sort/spreadsort/integer_sort.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/codec.h"
#include "base/effort.h"
#include "base/text.h"
#include "geometry/box.h"
#include "geometry/box_index.h"

namespace sluice::client {
namespace {

constexpr std::uint64_t kUnitsPerBox = 8;

// A holding with its list unpacked.
struct Held {
  const Cut::Portion* portion = nullptr;
  Rank participant = 0;
  geometry::Selection selection;

  [[nodiscard]] const geometry::Choice& indices() const {
    return selection.axes[portion->axis].indices;
  }
};
using Helds = std::vector<Held>;

// The family's holdings, grouped by `key_of` their portions.
template <class KeyOf>
std::vector<Helds> Unpack(const Cut& cut, const Cut::Family& family, KeyOf key_of) {
  std::map<std::invoke_result_t<KeyOf, const Cut::Portion&>, std::size_t> numbers;
  std::vector<Helds> groups;
  for (const Cut::Holding& holding : family.holdings) {
    const Cut::Portion& portion = cut.PortionOf(holding);
    const auto [number, is_new] = numbers.try_emplace(key_of(portion), groups.size());
    if (is_new) groups.emplace_back();
    groups[number->second].push_back(
        {&portion, cut.puts()[holding.put].participant, cut.SelectionOf(holding)});
  }
  return groups;
}

// Those in [low, high), in order.
std::vector<std::int64_t> AllIndices(const Helds& group, std::int64_t low = 0,
                                     std::int64_t high = INT64_MAX) {
  std::size_t count = 0;
  for (const Held& held : group)
    count += held.indices().CountBelow(high) - held.indices().CountBelow(low);
  Exert(count * 4);
  std::vector<std::int64_t> all;
  all.reserve(count);
  for (const Held& held : group) {
    Exert(1);
    const geometry::Choice& indices = held.indices();
    const std::uint64_t end = indices.CountBelow(high);
    for (std::uint64_t at = indices.CountBelow(low); at < end; ++at) all.push_back(indices[at]);
  }
  std::uint16_t looks = 0;
  const auto shifted = [&looks](std::int64_t index, unsigned bits) {
    if (++looks == 0) Exert(1);  // So that the sort can be stopped.
    return index >> bits;
  };
  boost::sort::spreadsort::integer_sort(all.begin(), all.end(), shifted);
  return all;
}

std::string Element(const ArraySpec& array, const geometry::Overlap& overlap) {
  return fmt::format("array {} at [{}]", Quoted(array.name),
                     fmt::join(geometry::IndexAt(overlap.position, array.shape), ", "));
}

Status CheckPair(const ArraySpec& array, const Held& a, const Held& b) {
  const std::optional<geometry::Overlap> overlap = Meet(a.selection, b.selection);
  if (!overlap) return {};
  const auto [low, high] = std::minmax(a.participant, b.participant);
  if (low == high) {
    return Fail(Code::kOverlap, "two pieces of rank {} overlap in {}", low,
                Element(array, *overlap));
  }
  return Fail(Code::kOverlap, "rank {} overlaps rank {} in {}", high, low,
              Element(array, *overlap));
}

// Holdings whose lists share an index may still be apart along other axes, such as the levels.
Status CheckSharers(const ArraySpec& array, const Helds& group,
                    std::span<const std::size_t> sharers) {
  std::vector<geometry::BoxIndex::Range> ranges(group.front().portion->box.count.size());
  geometry::BoxIndex earlier(ranges.size());
  for (const std::size_t sharer : sharers) {
    Exert(kUnitsPerBox);
    const auto& [start, count] = group[sharer].portion->box;
    for (std::size_t axis = 0; axis < ranges.size(); ++axis) {
      ranges[axis] = {start[axis], start[axis] + count[axis]};
    }
    std::optional<std::size_t> met;
    earlier.ForEachMeeting(ranges, [&](std::size_t found) { met = found; });
    if (met) return CheckPair(array, group[sharers[*met]], group[sharer]);
    earlier.Add(ranges);
  }
  return {};
}

// For holdings whose lists are for the same axes. One sort shows that no index repeats.
Status CheckGroup(const ArraySpec& array, const Helds& group) {
  std::vector<std::int64_t> repeated;
  const std::vector<std::int64_t> all = AllIndices(group);
  for (std::size_t at = 1; at < all.size(); ++at) {
    const bool is_new = repeated.empty() || repeated.back() != all[at];
    if (all[at] == all[at - 1] && is_new) repeated.push_back(all[at]);
  }
  if (repeated.empty()) return {};

  std::vector<std::vector<std::size_t>> sharers(repeated.size());
  const auto sought = geometry::Choice::Of(geometry::Picks(std::move(repeated)));
  for (std::size_t held = 0; held < group.size(); ++held) {
    const geometry::Choice found = Meet(sought, group[held].indices()).in_first;
    for (std::uint64_t at = 0; at < found.count; ++at) {
      Exert(4);
      sharers[found[at]].push_back(held);
    }
  }
  boost::unordered_flat_set<Digest> seen;
  for (const std::span<const std::size_t> some : sharers) {
    Exert(some.size());
    if (!seen.insert(DigestOf(std::as_bytes(some))).second) continue;
    if (Status apart = CheckSharers(array, group, some); !apart) return apart;
  }
  return {};
}

Status CheckLists(const ArraySpec& array, std::span<const Helds> groups) {
  for (; !groups.empty(); groups = groups.subspan(1)) {
    if (Status apart = CheckGroup(array, groups.front()); !apart) return apart;
    for (const Held& other : std::views::join(groups.subspan(1))) {
      for (const Held& held : groups.front()) {
        if (Status apart = CheckPair(array, held, other); !apart) return apart;
      }
    }
  }
  return {};
}

Status CheckBox(const ArraySpec& array, std::span<const Helds> groups, const Box& box) {
  const auto selection = geometry::Selection::Of(array.shape, box, {}, 1);
  for (const Held& held : std::views::join(groups)) {
    const std::optional<geometry::Overlap> overlap = Meet(held.selection, selection);
    if (!overlap) continue;
    return Fail(Code::kOverlap, "an index list of rank {} overlaps the box {} in {}",
                held.participant, geometry::Describe(box), Element(array, *overlap));
  }
  return {};
}

// Adds boxes like `box` that make up points [from, to) of `axes` axes from `axis`.
void AddRun(std::span<const std::uint64_t> shape, std::size_t axis, std::size_t axes,
            std::uint64_t from, std::uint64_t to, Box box, std::vector<Box>& covers) {
  const std::uint64_t inner = geometry::Elements(shape.subspan(axis + 1, axes - 1));
  while (from < to) {
    const std::uint64_t rows = from % inner == 0 ? (to - from) / inner : 0;
    box.start[axis] = from / inner;
    box.count[axis] = std::max<std::uint64_t>(rows, 1);
    const std::uint64_t origin = box.start[axis] * inner;
    const std::uint64_t end = std::min(to, origin + box.count[axis] * inner);
    Exert(kUnitsPerBox);
    if (rows > 0) {
      covers.push_back(box);
    } else {
      AddRun(shape, axis + 1, axes - 1, from - origin, end - origin, box, covers);
    }
    from = end;
  }
}

// For holdings that differ only in their lists. Joined, those make few runs.
void AddCovers(std::span<const std::uint64_t> shape, const Helds& group, const Box& region,
               std::vector<Box>& covers) {
  const Cut::Portion& portion = *group.front().portion;
  const Box box = portion.Bounds(shape);
  if (!geometry::Intersect(box, region)) return;
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  for (std::size_t axis = portion.axis; axis < portion.axis + portion.axes; ++axis) {
    first = first * shape[axis] + region.start[axis];
    last = last * shape[axis] + region.start[axis] + region.count[axis] - 1;
  }
  const std::vector<std::int64_t> all =
      AllIndices(group, static_cast<std::int64_t>(first), static_cast<std::int64_t>(last + 1));
  for (std::size_t from = 0, to = 1; from < all.size(); from = to++) {
    while (to < all.size() && all[to] == all[to - 1] + 1) ++to;
    AddRun(shape, portion.axis, portion.axes, all[from], all[to - 1] + 1, box, covers);
  }
}

}  // namespace

Status CheckDisjoint(const Cut& cut, std::span<const core::Patch> boxes) {
  struct Work {
    const Cut::Family* family = nullptr;
    std::map<std::pair<Dims, Dims>, std::uint32_t> boxes{};  // With an array that has each.
  };
  std::map<Digest, Work> by_decomposition;
  for (const Cut::Family& family : cut.families()) {
    by_decomposition.try_emplace(family.decomposition, Work{&family});
  }
  for (const core::Patch& patch : boxes) {
    Exert(patch.arrays);
    for (auto array = patch.first_array; array < patch.first_array + patch.arrays; ++array) {
      const Cut::Family* family = cut.FamilyOf(array);
      if (family == nullptr || !geometry::Inside(patch.box, cut.array(array).shape)) continue;
      by_decomposition[family->decomposition].boxes.try_emplace({patch.box.start, patch.box.count},
                                                                array);
    }
  }
  for (const Work& work : std::views::values(by_decomposition)) {
    const std::vector<Helds> groups = Unpack(cut, *work.family, [](const Cut::Portion& portion) {
      return std::pair(portion.axis, portion.axes);
    });
    if (Status apart = CheckLists(cut.array(work.family->first_array), groups); !apart)
      return apart;
    for (const auto& [box, array] : work.boxes) {
      if (Status apart = CheckBox(cut.array(array), groups, {box.first, box.second}); !apart) {
        return apart;
      }
    }
  }
  return {};
}

std::vector<Box> HolesOf(const Cut& cut, std::uint32_t array, std::vector<Box> covers,
                         const std::optional<Box>& within) {
  const std::vector<std::uint64_t>& shape = cut.array(array).shape;
  const Box region = within.value_or(geometry::Whole(shape));
  if (const Cut::Family* family = cut.FamilyOf(array)) {
    const auto without_list = [](Cut::Portion portion) {
      portion.list = portion.array_bytes = portion.box.count[portion.axis] = 0;
      return Encode(portion);
    };
    for (const Helds& group : Unpack(cut, *family, without_list))
      AddCovers(shape, group, region, covers);
  }
  return geometry::Uncovered(region, covers);
}

}  // namespace sluice::client
