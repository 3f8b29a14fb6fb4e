#include "core/steps/lists.h"

#include <algorithm>

#include "core/admission/room.h"
#include "protocol/listing.h"

namespace sluice::core {
namespace {

// What all of a step's tables will take, going by its ranks so far or by its bytes so far. The
// first rank may be much larger or smaller than the rest, which misleads one of the two upwards.
std::uint64_t ForeseenTableBytes(const Buffer& buffer) {
  const std::uint64_t tables = buffer.lists.table_bytes;
  const auto scaled = [&](std::uint64_t all, std::uint64_t so_far) {
    return static_cast<std::uint64_t>(std::min<__uint128_t>(
        static_cast<__uint128_t>(tables) * all / so_far, buffer.expected_bytes));
  };
  return std::max(tables, std::min(scaled(buffer.declaration().participants, buffer.puts.size()),
                                   scaled(buffer.expected_bytes, buffer.written_bytes)));
}

}  // namespace

Digest CutOf(const Buffer& buffer) { return CutWith(buffer.declared, buffer.lists.layouts); }

std::optional<Digest> ListedCutOf(const Buffer& buffer) {
  return buffer.lists.table_bytes > 0 ? std::optional(CutOf(buffer)) : std::nullopt;
}

std::optional<Digest> UncheckedCut(const Stream& stream, const Buffer& buffer, const Commit& commit,
                                   std::optional<std::uint64_t> added) {
  if (!ListedCutOf(buffer) && added.value_or(0) == 0) return std::nullopt;
  const Digest cut = added ? CutWith(CutOf(buffer), commit.layout->digest) : CutOf(buffer);
  if (commit.checked == cut || std::ranges::count(stream.checked_cuts, cut) > 0)
    return std::nullopt;
  return cut;
}

void NoteLists(State& state, Buffer& buffer, const Digest& layout, std::uint64_t table_bytes) {
  Buffer::Lists& lists = buffer.lists;
  lists.layouts = CutWith(lists.layouts, layout);
  lists.table_bytes += table_bytes;
  buffer.written_bytes -= table_bytes;
  if (lists.table_bytes <= lists.room) return;
  const std::int64_t before = ReservationFor(state, buffer);
  lists.room = ForeseenTableBytes(buffer);
  std::uint64_t& for_later_steps = state.streams.at(buffer.stream).table_bytes;
  for_later_steps = std::max(for_later_steps, lists.room);
  buffer.reservation = buffer.reservation.value_or(0) + (ReservationFor(state, buffer) - before);
  state.ReckonPromise(buffer);
  state.changes->room = true;  // It may not be free.
}

void RememberCut(Stream& stream, const Buffer& buffer, const Commit& commit) {
  stream.table_bytes = buffer.lists.table_bytes;
  const std::optional<Digest> cut = ListedCutOf(buffer);
  if (!cut || commit.lists_lost) return;
  std::vector<Digest>& cuts = stream.checked_cuts;
  std::erase(cuts, *cut);
  if (cuts.size() == kMostCheckedCuts) cuts.erase(cuts.begin());
  cuts.push_back(*cut);
}

}  // namespace sluice::core
