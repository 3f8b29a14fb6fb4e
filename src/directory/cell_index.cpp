#include "directory/cell_index.h"

#include <algorithm>
#include <map>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/codec.h"
#include "base/effort.h"
#include "geometry/box_index.h"

namespace sluice::directory {
namespace {

constexpr std::uint64_t kCellLimit = std::uint64_t{1} << 62U;

std::vector<Excerpt::Run> RunsOf(const geometry::Picks& list) {
  std::vector<Excerpt::Run> runs;
  for (std::uint32_t place = 0; place < list.size(); ++place) {
    const auto cell = static_cast<std::uint64_t>(list[place]);
    if (place == 0 || list[place] != list[place - 1] + 1) runs.push_back({cell, 0, place});
    ++runs.back().count;
  }
  return runs;
}

}  // namespace

Excerpts ExcerptsOf(const Table& table, const Digest& layout, std::span<const ArraySpec> arrays) {
  Excerpts excerpts;
  std::map<std::pair<Numbering, std::uint32_t>, std::size_t> numbers;
  for (std::size_t at = 0; at < table.offsets.size(); ++at) {
    TableEntry entry = table.head.entries[at];
    const Numbering numbering = NumberingOf(entry, arrays);
    const auto [number, is_new] = numbers.try_emplace({numbering, entry.list}, excerpts.size());
    if (is_new) {
      const geometry::Picks& list = table.lists[entry.list];
      excerpts.emplace_back(numbering, Excerpt())
          .second.lists.emplace_back(Excerpt::List{layout, table.head.participant,
                                                   static_cast<std::uint32_t>(list.size())},
                                     RunsOf(list));
    }
    Excerpt& excerpt = excerpts[number->second].second;
    excerpt.lists.front().first.uses.push_back(
        {static_cast<std::uint32_t>(excerpt.entries.size()), table.offsets[at]});
    entry.box.count[entry.axis] = entry.list = 0;
    excerpt.entries.push_back(std::move(entry));
  }
  return excerpts;
}

Status CellIndex::Add(const Excerpt& excerpt) {
  std::vector<std::uint32_t> entries;
  for (const TableEntry& entry : excerpt.entries) {
    const std::size_t axes = (entries_.empty() ? entry : entries_.front()).box.count.size();
    if (entry.arrays.empty() || entry.box.start.size() != axes || entry.box.count.size() != axes ||
        entry.axis >= axes) {
      return SenselessLists();
    }
    const auto [number, is_new] =
        entry_numbers_.try_emplace(DigestOf(Encode(entry)), entries_.size());
    entries.push_back(number->second);
    if (!is_new) continue;
    entries_.push_back(entry);
    other_bytes_ += 2 * sizeof entry + entry.arrays.values().size_bytes();
  }
  for (const auto& [list, runs] : excerpt.lists) {
    Exert(8 + runs.size());
    const auto is_known = [&](const Excerpt::Use& use) { return use.entry < entries.size(); };
    if (list.uses.empty() || !std::ranges::all_of(list.uses, is_known)) return SenselessLists();
    if (lists_.size() == kMostLists) return Fail(Code::kTooLarge, "a step has too many lists");
    const auto [number, is_new] =
        list_numbers_.try_emplace({list.layout, list.uses.front().offset}, lists_.size());
    if (is_new) {
      for (Excerpt::Use& use : lists_.emplace_back(list).uses) use.entry = entries[use.entry];
      other_bytes_ += sizeof list + (1 + list.uses.size()) * sizeof(Excerpt::Use);
    }
    for (const auto& [first, count, place] : runs) {
      if (first >= kCellLimit - count || std::uint64_t{place} + count > kMaxListEntries) {
        return SenselessLists();
      }
      longest_run_ = std::clamp(count, longest_run_, kLongestRun);
      for (std::uint32_t done = 0; done < count; done += kLongestRun) {
        runs_.push_back({static_cast<std::int64_t>(first + done), place + done, number->second,
                         std::min(count - done, kLongestRun)});
      }
    }
  }
  return {};
}

void CellIndex::Sort() {
  entry_numbers_ = decltype(entry_numbers_)();
  list_numbers_ = decltype(list_numbers_)();
  Exert(8 * runs_.size());
  std::ranges::sort(runs_, {}, &Run::first);
}

std::uint64_t CellIndex::bytes() const {
  return other_bytes_ + runs_.size() * sizeof(Run) +
         list_numbers_.bucket_count() * sizeof(decltype(list_numbers_)::value_type);
}

void CellIndex::ForEachRun(const Cells& cells, const auto& visit) const {
  auto near = runs_.begin();
  for (std::size_t at = 0; at + 1 < cells.size(); at += 2) {
    near = std::ranges::upper_bound(near, runs_.end(), cells[at] - longest_run_, {}, &Run::first);
    for (auto run = near; run != runs_.end() && run->first < cells[at + 1]; ++run) {
      if (run->end() <= cells[at]) continue;
      Run cut = *run;
      cut.first = std::max(run->first, cells[at]);
      cut.place += cut.first - run->first;
      cut.count = std::min(run->end(), cells[at + 1]) - cut.first;
      if (!visit(cut)) return;
    }
  }
}

Excerpt CellIndex::Extract(const Cells& cells, std::uint64_t most_bytes,
                           std::optional<std::uint64_t>& rest) const {
  Excerpt excerpt;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> entries;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> lists;
  std::uint64_t bytes = 0;
  std::int64_t last = 0;
  ForEachRun(cells, [&](const Run& run) {
    Exert(2);
    if (std::exchange(last, run.first) != run.first && bytes > most_bytes) {
      rest = run.first;
      return false;
    }
    const auto [number, is_new] = lists.try_emplace(run.list, excerpt.lists.size());
    if (is_new) {
      Excerpt::List list = lists_[run.list];
      for (Excerpt::Use& use : list.uses) {
        const auto [entry, is_first] = entries.try_emplace(use.entry, excerpt.entries.size());
        if (is_first) {
          excerpt.entries.push_back(entries_[use.entry]);
          bytes += sizeof(TableEntry) + entries_[use.entry].arrays.size();
        }
        use.entry = entry->second;
      }
      bytes += sizeof list + list.uses.size() * sizeof(Excerpt::Use);
      excerpt.lists.emplace_back().first = std::move(list);
    }
    excerpt.lists[number->second].second.push_back(
        {static_cast<std::uint64_t>(run.first), run.count, run.place});
    bytes += sizeof run;
    return true;
  });
  if (!rest) return excerpt;
  for (auto& [list, runs] : excerpt.lists) {
    runs.back().count = std::min<std::uint64_t>(runs.back().count, *rest - runs.back().first);
  }
  return excerpt;
}

Excerpt CellIndex::ExtractAll() const {
  std::optional<std::uint64_t> rest;
  return Extract(Cells({0, kCellLimit - 1}), UINT64_MAX, rest);
}

bool CellIndex::Collide(std::span<const Run> sharers) const {
  // Along the list's axis, a box has the range of its arrays instead.
  std::vector<geometry::BoxIndex::Range> ranges(entries_.front().box.count.size());
  geometry::BoxIndex boxes(ranges.size());
  std::vector<geometry::Choice> arrays;
  bool collide = false;
  for (const Run& run : sharers) {
    for (const Excerpt::Use& use : lists_[run.list].uses) {
      const TableEntry& entry = entries_[use.entry];
      for (std::size_t axis = 0; axis < ranges.size(); ++axis) {
        ranges[axis] = {entry.box.start[axis], entry.box.start[axis] + entry.box.count[axis]};
      }
      ranges[entry.axis] = {static_cast<std::uint64_t>(entry.arrays[0]),
                            static_cast<std::uint64_t>(entry.arrays.values().back() + 1)};
      arrays.push_back(geometry::Choice::Of(entry.arrays));
      boxes.ForEachMeeting(ranges, [&](std::size_t other) {
        collide = collide || Meet(arrays[other], arrays.back()).in_first.count > 0;
      });
      if (collide) return true;
      boxes.Add(ranges);
    }
  }
  return false;
}

// The runs that hold a cell are looked at together, just before the first of them ends.
std::optional<std::int64_t> CellIndex::FindOverlap() const {
  constexpr std::size_t kMostRemembered = 4096;
  boost::unordered_flat_set<Digest> apart;
  std::vector<std::uint32_t> lists;
  std::vector<Run> open;
  const auto collide = [&] {
    if (open.size() < 2) return false;
    lists.clear();
    for (const Run& run : open) lists.push_back(run.list);
    std::ranges::sort(lists);
    if (apart.size() == kMostRemembered) apart.clear();
    return apart.insert(DigestOf(std::as_bytes(std::span(lists)))).second && Collide(open);
  };
  std::int64_t first_end = INT64_MAX;
  for (const Run& run : runs_) {
    if (first_end <= run.first) {
      if (collide()) return open.back().first;
      std::erase_if(open, [&](const Run& earlier) { return earlier.end() <= run.first; });
      first_end = open.empty() ? INT64_MAX : std::ranges::min(open, {}, &Run::end).end();
    }
    open.push_back(run);
    first_end = std::min(first_end, run.end());
  }
  return collide() ? std::optional(open.back().first) : std::nullopt;
}

}  // namespace sluice::directory
