#include "core/steps/lists.h"

#include <algorithm>

#include "core/admission/room.h"

namespace sluice::core {
namespace {

Digest Sum(const Digest& a, const Digest& b) { return {a.low + b.low, a.high + b.high}; }

Digest CutOf(const Buffer& buffer) { return Sum(buffer.declared, buffer.lists.layouts); }

}  // namespace

std::optional<Digest> ListedCutOf(const Buffer& buffer) {
  return buffer.lists.table_bytes > 0 ? std::optional(CutOf(buffer)) : std::nullopt;
}

std::optional<Digest> UncheckedCut(const Stream& stream, const Buffer& buffer, const Commit& commit,
                                   std::optional<std::uint64_t> added) {
  if (!ListedCutOf(buffer) && added.value_or(0) == 0) return std::nullopt;
  const Digest cut = added ? Sum(CutOf(buffer), commit.layout->digest) : CutOf(buffer);
  if (commit.checked == cut || std::ranges::count(stream.checked_cuts, cut) > 0)
    return std::nullopt;
  return cut;
}

void NoteLists(State& state, Buffer& buffer, const Digest& layout, std::uint64_t table_bytes) {
  Buffer::Lists& lists = buffer.lists;
  lists.layouts = Sum(lists.layouts, layout);
  lists.table_bytes += table_bytes;
  buffer.written_bytes -= table_bytes;
  if (lists.table_bytes <= lists.room) return;
  const std::int64_t before = ReservationFor(state, buffer);
  lists.room = lists.table_bytes;
  buffer.reservation = buffer.reservation.value_or(0) + (ReservationFor(state, buffer) - before);
  state.ReckonPromise(buffer);
}

void RememberCut(Stream& stream, const Buffer& buffer) {
  stream.table_bytes = buffer.lists.table_bytes;
  const std::optional<Digest> cut = ListedCutOf(buffer);
  if (!cut) return;
  std::vector<Digest>& cuts = stream.checked_cuts;
  std::erase(cuts, *cut);
  if (cuts.size() == kMostCheckedCuts) cuts.erase(cuts.begin());
  cuts.push_back(*cut);
}

}  // namespace sluice::core
