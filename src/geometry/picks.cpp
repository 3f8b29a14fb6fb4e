#include "geometry/picks.h"

#include <algorithm>
#include <functional>

#include "base/codec.h"
#include "base/effort.h"

namespace sluice::geometry {
namespace {

constexpr std::uint64_t kIndexLimit = std::uint64_t{1} << 62U;

// `range` is consecutive.
SharedIndices MeetRange(const Choice& any, const Choice& range) {
  const std::uint64_t from = any.CountBelow(range.first);
  const std::uint64_t count =
      any.CountBelow(range.first + static_cast<std::int64_t>(range.count)) - from;
  SharedIndices shared{{static_cast<std::int64_t>(from), count}, any.Slice(from, count)};
  shared.in_second.first -= range.first;
  return shared;
}

// Searches the longer in steps that double, so a short list costs little against a long one.
SharedIndices MeetLists(const Choice& shorter, const Choice& longer) {
  Exert(shorter.count * 2);
  std::vector<std::int64_t> in_shorter;
  std::vector<std::int64_t> in_longer;
  const std::span<const std::int64_t> values = longer.picks.values();
  auto next = values.begin();
  for (std::uint64_t at = 0; at < shorter.count && next != values.end(); ++at) {
    const std::int64_t sought = shorter[at] - longer.first + values.front();
    std::ptrdiff_t reach = 1;
    for (; reach < values.end() - next && next[reach] < sought; reach *= 2) next += reach;
    next = std::lower_bound(next, next + std::min(reach, values.end() - next), sought);
    if (next == values.end() || *next != sought) continue;
    in_shorter.push_back(static_cast<std::int64_t>(at));
    in_longer.push_back(next - values.begin());
  }
  return {Choice::Of(Picks(std::move(in_shorter))), Choice::Of(Picks(std::move(in_longer)))};
}

// `even` has no picks.
SharedIndices MeetEven(const Choice& any, const Choice& even) {
  std::vector<std::int64_t> in_any;
  std::vector<std::int64_t> in_even;
  const std::uint64_t from = any.CountBelow(even.first);
  const std::uint64_t end = even.count == 0 ? from : any.CountBelow(even[even.count - 1] + 1);
  Exert(end - from);
  for (std::uint64_t at = from; at < end; ++at) {
    const std::int64_t distance = any[at] - even.first;
    if (distance % even.step != 0) continue;
    in_any.push_back(static_cast<std::int64_t>(at));
    in_even.push_back(distance / even.step);
  }
  return {Choice::Of(Picks(std::move(in_any))), Choice::Of(Picks(std::move(in_even)))};
}

SharedIndices Swapped(SharedIndices meeting) {
  return {std::move(meeting.in_second), std::move(meeting.in_first)};
}

}  // namespace

Picks::Picks(std::vector<std::int64_t> values)
    : Picks(values, std::ranges::adjacent_find(values, std::greater_equal()) == values.end()) {}

Picks::Picks(std::vector<std::int64_t>& values, bool ascends)
    : size_(values.size()), ascends_(ascends) {
  if (values.empty()) return;
  const auto held = std::make_shared<const std::vector<std::int64_t>>(std::move(values));
  first_ = {held, held->data()};
}

Picks Picks::Slice(std::size_t from, std::size_t count) const {
  Check(from + count <= size_, "a slice lies inside its picks");
  Picks slice = *this;
  slice.first_ = {std::move(slice.first_), first_.get() + from};
  slice.size_ = count;
  return slice;
}

std::size_t Picks::CountBelow(std::int64_t limit) const {
  return std::ranges::lower_bound(values(), limit) - values().begin();
}

Bytes Picks::Packed() const {
  if (empty()) return {};
  Check(ascends_ && values().front() >= 0, "only picks that ascend from 0 are packed");
  // A reader packs its picks for every request, so this writes the codec's varints in one pass.
  // Each takes a byte, and no more than one more for each 128 of its gap.
  const std::uint64_t most_bytes = std::min<std::uint64_t>(
      size_ * codec::kMaxVarintBytes, size_ + static_cast<std::uint64_t>(values().back()) / 0x80);
  Bytes packed(codec::kMaxVarintBytes + most_bytes);
  std::byte* out = packed.data();
  const auto write = [&](std::uint64_t number) {
    for (; number >= 0x80; number >>= 7U) *out++ = static_cast<std::byte>(number | 0x80U);
    *out++ = static_cast<std::byte>(number);
  };
  write(size_);
  std::int64_t next = 0;
  for (const std::int64_t pick : values()) write(pick - std::exchange(next, pick + 1));
  packed.resize(out - packed.data());
  return packed;
}

std::optional<Picks> Picks::Unpack(ByteView packed) {
  if (packed.empty()) return Picks();
  Exert(packed.size() / 2);
  codec::Reader reader(packed);
  std::vector<std::int64_t> values(reader.Length());
  std::uint64_t next = 0;
  for (std::int64_t& pick : values) {
    const auto gap = reader.Next<std::uint64_t>();
    if (gap >= kIndexLimit - next) return std::nullopt;
    pick = static_cast<std::int64_t>(next + gap);
    next += gap + 1;
  }
  if (!reader.Finished()) return std::nullopt;
  return Picks(values, /*ascends=*/true);
}

Choice Choice::Of(Picks picks, std::int64_t origin) {
  if (picks.empty()) return {};
  Choice choice{picks[0] - origin, picks.size()};
  const auto reach = static_cast<std::uint64_t>(picks.values().back() - picks[0]);
  const bool consecutive = choice.count == 1 || (picks.ascends() && reach == choice.count - 1);
  if (!consecutive) choice.picks = std::move(picks);
  return choice;
}

Choice Choice::Slice(std::uint64_t from, std::uint64_t length) const {
  if (picks.empty()) return {(*this)[from], length, {}, step};
  return Of(picks.Slice(from, length), picks[0] - first);
}

std::uint64_t Choice::CountBelow(std::int64_t limit) const {
  if (limit <= first) return 0;
  if (picks.empty()) return std::min<std::uint64_t>((limit - first - 1) / step + 1, count);
  return picks.CountBelow(limit - first + picks[0]);
}

SharedIndices Meet(const Choice& first, const Choice& second) {
  if (second.consecutive()) return MeetRange(first, second);
  if (first.consecutive()) return Swapped(MeetRange(second, first));
  if (second.picks.empty()) return MeetEven(first, second);
  if (first.picks.empty()) return Swapped(MeetEven(second, first));
  return first.count <= second.count ? MeetLists(first, second) : Swapped(MeetLists(second, first));
}

Choice Compose(const Choice& outer, const Choice& inner) {
  if (inner.count == 0) return {};
  if (inner.consecutive()) return outer.Slice(inner.first, inner.count);
  if (outer.consecutive()) return {outer.first + inner.first, inner.count, inner.picks, inner.step};
  Exert(inner.count / 2);
  std::vector<std::int64_t> values(inner.count);
  for (std::uint64_t at = 0; at < inner.count; ++at) values[at] = outer[inner[at]];
  return Choice::Of(Picks(std::move(values)));
}

}  // namespace sluice::geometry
