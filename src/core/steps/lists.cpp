#include "core/steps/lists.h"

#include <algorithm>

#include "core/budget/reckoning.h"
#include "core/cluster/room.h"
#include "core/steps/series.h"
#include "protocol/listing.h"

namespace sluice::core {
namespace {

// What all of a step's tables will take, going by its ranks so far or by its bytes so far. The
// first rank may be much larger or smaller than the rest, which misleads one of the two upwards.
std::uint64_t ForeseenTableBytes(const StagedStep& staged) {
  const std::uint64_t tables = staged.lists.table_bytes;
  const auto scaled = [&](std::uint64_t all, std::uint64_t so_far) {
    return static_cast<std::uint64_t>(std::min<__uint128_t>(
        static_cast<__uint128_t>(tables) * all / so_far, staged.expected_bytes));
  };
  return std::max(tables,
                  std::min(scaled(staged.declaration().participants, staged.contents.CountPuts()),
                           scaled(staged.expected_bytes, staged.contents.written_bytes)));
}

// A cut's name does not depend on how its puts were batched, so a series counts as its puts. That
// takes time, and is left until a step has lists.
Digest WithSeries(Digest sum, const StagedStep& staged, std::span<const Batches::Series> series) {
  for (const Batches::Series& each : series) {
    sum = CutWith(sum, SumOfPuts(staged.tiles().BoxesAt(staged.contents.puts[each.put].slot)));
  }
  return sum;
}

}  // namespace

Digest CutOf(const StagedStep& staged) {
  const Digest cut = CutWith(staged.declared, staged.lists.layouts);
  return staged.lists.table_bytes > 0 ? cut
                                      : WithSeries(cut, staged, staged.contents.batches.series);
}

std::optional<Digest> ListedCutOf(const StagedStep& staged) {
  return staged.lists.table_bytes > 0 ? std::optional(CutOf(staged)) : std::nullopt;
}

std::optional<Digest> UncheckedCut(const Stream& stream, const StagedStep& staged,
                                   const Commit& commit, std::optional<std::uint64_t> added) {
  if (!ListedCutOf(staged) && added.value_or(0) == 0) return std::nullopt;
  const Digest cut = added ? CutWith(CutOf(staged), commit.layout->digest) : CutOf(staged);
  if (commit.checked == cut || std::ranges::count(stream.lists.checked_cuts, cut) > 0)
    return std::nullopt;
  return cut;
}

void NoteLists(State& state, StagedStep& staged, const Digest& layout, std::uint64_t table_bytes) {
  StagedStep::Lists& lists = staged.lists;
  const std::span<const Batches::Series> series = staged.contents.batches.series;
  // A series with a table is named as it is stored, since readers keep their places in it.
  if (table_bytes > 0 || series.empty() || series.back().put + 1 < staged.contents.puts.size()) {
    lists.layouts = CutWith(lists.layouts, layout);
  } else if (lists.table_bytes > 0) {
    lists.layouts = WithSeries(lists.layouts, staged, series.last(1));
  }
  if (lists.table_bytes == 0 && table_bytes > 0)
    lists.layouts = WithSeries(lists.layouts, staged, series);
  lists.table_bytes += table_bytes;
  staged.contents.written_bytes -= table_bytes;
  if (lists.table_bytes <= lists.room) return;
  const std::int64_t before = ReservationFor(state, staged);
  lists.room = ForeseenTableBytes(staged);
  std::uint64_t& for_later_steps = state.streams.at(staged.stream).lists.table_bytes;
  for_later_steps = std::max(for_later_steps, lists.room);
  staged.room.reservation =
      staged.room.reservation.value_or(0) + (ReservationFor(state, staged) - before);
  ReckonPromise(state, staged);
  state.changes->room = true;  // It may not be free.
}

void RememberCut(Stream& stream, const StagedStep& staged, const Commit& commit) {
  stream.lists.table_bytes = staged.lists.table_bytes;
  const std::optional<Digest> cut = ListedCutOf(staged);
  if (!cut || commit.lists_lost) return;
  std::vector<Digest>& cuts = stream.lists.checked_cuts;
  std::erase(cuts, *cut);
  if (cuts.size() == kMostCheckedCuts) cuts.erase(cuts.begin());
  cuts.push_back(*cut);
}

}  // namespace sluice::core
