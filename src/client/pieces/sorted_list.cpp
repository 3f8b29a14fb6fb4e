#include "client/pieces/sorted_list.h"

#include <boost/sort/spreadsort/integer_sort.hpp>

#include "base/codec.h"
#include "base/effort.h"
#include "directory/table_format.h"
#include "geometry/box.h"

namespace sluice {
namespace client {
namespace {

constexpr std::int64_t kIndexLimit = std::int64_t{1} << 62U;

struct Entry {
  std::int64_t index = 0;
  std::int64_t place = 0;
};

void Sort(std::vector<Entry> entries, SortedList& list) {
  boost::sort::spreadsort::integer_sort(
      entries.begin(), entries.end(),
      [](const Entry& entry, unsigned shift) { return entry.index >> shift; },
      [](const Entry& a, const Entry& b) { return a.index < b.index; });
  std::vector<std::int64_t> indices;
  std::vector<std::int64_t> places;
  std::vector<std::int64_t> repeats;
  std::vector<std::int64_t> originals;
  indices.reserve(entries.size());
  places.reserve(entries.size());
  for (const auto& [index, place] : entries) {
    if (indices.empty() || indices.back() != index) {
      indices.push_back(index);
      places.push_back(place);
      continue;
    }
    repeats.push_back(place);
    originals.push_back(places.back());
    list.repeated_index = list.repeated_index.value_or(index);
  }
  list.indices = geometry::Picks(std::move(indices));
  list.places = geometry::Picks(std::move(places));
  list.repeats = geometry::Picks(std::move(repeats));
  list.originals = geometry::Picks(std::move(originals));
}

}  // namespace

template <class P>
Status CheckListed(const P& piece, std::span<const std::uint64_t> shape) {
  const SortedList& list = piece.list.sorted();
  const Box& box = piece.box;
  const auto fail = [&](const std::string& why) {
    return Fail(Code::kInvalidArgument, "its shape is [{}], but {}", fmt::join(shape, ", "), why);
  };
  if (box.count.size() + list.axes != shape.size() + 1 || box.start.size() != box.count.size()) {
    return fail(fmt::format("the piece has {} axes, and its index list stands for {}",
                            box.count.size(), list.axes));
  }
  if (piece.axis >= box.count.size()) {
    return fail(fmt::format("the piece has no axis {} for its index list", piece.axis));
  }
  if (box.start[piece.axis] != 0 || box.count[piece.axis] != list.entries) {
    return Fail(Code::kInvalidArgument,
                "the index list has {0} entries, so the box must be 0:{0} along axis {1}, not {2}",
                list.entries, piece.axis, geometry::Describe(box));
  }
  const std::int64_t last = list.indices.empty() ? -1 : list.indices.values().back();
  if (std::cmp_greater_equal(last, geometry::Elements(shape.subspan(piece.axis, list.axes)))) {
    return fail(
        fmt::format("the list for axis {} has the index {}, counting from 0", piece.axis, last));
  }
  if (!directory::FitsList(box, piece.axis, list.axes, last, shape)) {
    return fail(fmt::format("the box {} is outside it", geometry::Describe(box)));
  }
  if (std::is_same_v<P, Source> && list.repeated_index) {
    return Fail(Code::kOverlap, "the list has the index {} twice; skip all entries for it but one",
                *list.repeated_index);
  }
  return {};
}

template <class P>
geometry::Selection SelectionOf(const P& piece, std::span<const std::uint64_t> shape) {
  std::optional<geometry::Selection::List> along;
  if (piece.list) {
    const SortedList& list = piece.list.sorted();
    along = {piece.axis, list.axes, geometry::Choice::Of(list.indices),
             geometry::Choice::Of(list.places)};
  }
  auto selection =
      geometry::Selection::Of(shape, piece.box, piece.strides, SizeOf(piece.dtype), along);
  selection.TakeEvery(piece.every);
  return selection;
}

void CopyRepeats(const Target& piece, const geometry::Selection& selection) {
  if (!piece.list || !piece.list.sorted().repeated_index) return;
  auto* const base = static_cast<std::byte*>(piece.data);
  const SortedList& list = piece.list.sorted();
  const auto pattern_at = [&](const geometry::Picks& places) {
    geometry::Spreads spreads = selection.spreads();
    spreads[piece.axis].places = geometry::Choice::Of(places);
    return PatternOf(spreads, SizeOf(piece.dtype));
  };
  const geometry::Strided from = pattern_at(list.originals);
  const geometry::Strided to = pattern_at(list.repeats);
  Bytes chunk(std::min(from.bytes(), 64 * kKiB));
  for (std::uint64_t done = 0; done < from.bytes(); done += chunk.size()) {
    const ByteSpan some = ByteSpan(chunk).first(std::min(chunk.size(), from.bytes() - done));
    Exert(some.size() / 16);
    geometry::Gather(base, from, done, some);
    geometry::Scatter(some, base, to, done);
  }
}

template Status CheckListed(const Source&, std::span<const std::uint64_t>);
template Status CheckListed(const Target&, std::span<const std::uint64_t>);
template geometry::Selection SelectionOf(const Source&, std::span<const std::uint64_t>);
template geometry::Selection SelectionOf(const Target&, std::span<const std::uint64_t>);

}  // namespace client

Result<IndexList> IndexList::Of(std::span<const std::int64_t> indices, std::uint32_t axes) {
  if (indices.size() > kMaxListEntries) {
    return Fail(Code::kTooLarge, "an index list has {} entries; the limit is {}", indices.size(),
                kMaxListEntries);
  }
  if (axes == 0 || axes > kMaxAxes) {
    return Fail(Code::kInvalidArgument, "an index list stands for 1 to {} axes, not {}", kMaxAxes,
                axes);
  }
  std::vector<client::Entry> entries;
  entries.reserve(indices.size());
  for (std::int64_t place = 0; place < std::ssize(indices); ++place) {
    const std::int64_t index = indices[place];
    if (index < kSkip || index >= client::kIndexLimit) {
      return Fail(Code::kInvalidArgument,
                  "entry {} of an index list is {}, which is neither an index nor -1, to skip it",
                  place, index);
    }
    if (index != kSkip) entries.push_back({index, place});
  }
  auto sorted = std::make_shared<client::SortedList>();
  sorted->entries = indices.size();
  sorted->axes = axes;
  sorted->skips = entries.size() < indices.size();
  client::Sort(std::move(entries), *sorted);
  sorted->packed = Encode(sorted->indices);
  sorted->name = DigestOf(sorted->packed);
  sorted->identity = DigestOf(std::as_bytes(indices));
  IndexList list;
  list.sorted_ = std::move(sorted);
  return list;
}

std::size_t IndexList::size() const { return sorted_ ? sorted_->entries : 0; }

}  // namespace sluice
