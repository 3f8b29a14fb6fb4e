#include "client/lists/routes.h"

#include <cstring>

#include "base/effort.h"
#include "client/pieces/sorted_list.h"
#include "geometry/box.h"

namespace sluice::client {
namespace {

using geometry::Spread;

// From a cache line up, each run is as well written straight to its place.
constexpr std::uint64_t kMostShuffledRunBytes = kCacheLineBytes / 2;
// A shuffle takes scratch memory for one row.
constexpr std::uint64_t kMostShuffledRowBytes = 32 * kMiB;

struct Met {
  std::uint32_t holding = 0;
  geometry::Overlap overlap;  // Of the holding, and what is wanted.
};

// A slice would keep the whole of an unpacked list in memory.
void OwnPicks(geometry::Spreads& spreads) {
  for (Spread& spread : spreads) {
    const std::span<const std::int64_t> picks = spread.places.picks.values();
    Exert(picks.size() / 4);
    if (!picks.empty()) spread.places.picks = geometry::Picks({picks.begin(), picks.end()});
  }
}

std::uint64_t BytesToKeep(const geometry::Strided& pattern) {
  std::uint64_t bytes = 0;
  for (const auto& axis : pattern.axes) bytes += sizeof axis + axis.picks.values().size_bytes();
  return bytes;
}

// A piece's memory as rows, along which the writers' lists pick runs.
struct Rows {
  std::size_t spread = 0;  // The one of each overlap that runs along a row.
  std::uint64_t run_bytes = 0;
  std::uint64_t row_bytes = 0;
};

// Nothing unless a shuffle is possible, and worth its extra pass.
std::optional<Rows> RowsToShuffle(const Cut& cut, const Cut::Family& family, const Target& piece,
                                  const geometry::Selection& wanted, std::span<const Met> all) {
  if (all.size() < 2) return std::nullopt;
  const Cut::Portion& first = cut.PortionOf(family.holdings[all.front().holding]);
  const geometry::Overlap& usual = all.front().overlap;
  Rows rows;
  while (rows.spread + 1 < usual.in_first.size() &&
         usual.in_first[rows.spread + 1].axis <= first.axis) {
    ++rows.spread;
  }
  const std::span<const std::uint64_t> count = piece.box.count;
  const std::size_t row_axis = usual.in_second[rows.spread].axis;
  const std::size_t run_axis = rows.spread + 1 < usual.in_second.size()
                                   ? usual.in_second[rows.spread + 1].axis
                                   : count.size();
  const std::span<const std::int64_t> strides = piece.strides;
  const auto row = geometry::Strided::Of(
      count.subspan(row_axis), strides.last(strides.empty() ? 0 : count.size() - row_axis),
      SizeOf(piece.dtype));
  rows.row_bytes = row.bytes();
  rows.run_bytes = geometry::Elements(count.subspan(run_axis)) * SizeOf(piece.dtype);
  const bool list_in_way =
      piece.list && piece.axis >= row_axis && (piece.axis >= run_axis || piece.list.sorted().skips);
  if (!row.axes.empty() || list_in_way || rows.run_bytes > kMostShuffledRunBytes ||
      rows.row_bytes > kMostShuffledRowBytes) {
    return std::nullopt;
  }
  std::uint64_t across = wanted.elements();  // What is wanted at one point of a row.
  for (std::size_t axis = row_axis; axis < run_axis; ++axis) {
    across /= wanted.axes[axis].indices.count;
  }
  bool scattered = false;
  std::uint64_t landing = 0;
  for (const auto& [holding, overlap] : all) {
    const Cut::Portion& portion = cut.PortionOf(family.holdings[holding]);
    if (portion.axis != first.axis || portion.axes != first.axes) return std::nullopt;
    const geometry::Choice& along = overlap.in_second[rows.spread].places;
    if (overlap.elements != across * along.count) return std::nullopt;
    scattered = scattered || !along.picks.empty();
    landing += along.count;
  }
  // Lists that overlap would land past the row's end. Only a faulty writer lets such a step open.
  const bool fits = landing * rows.run_bytes <= rows.row_bytes;
  return scattered && fits ? std::optional(rows) : std::nullopt;
}

// Also changes where `all` go, to side by side.
Shuffle PlanShuffle(const Rows& rows, std::span<Met> all) {
  const auto run = static_cast<std::int64_t>(rows.run_bytes);
  std::int64_t landed = 0;
  for (const Met& met : all) {
    landed += static_cast<std::int64_t>(met.overlap.in_second[rows.spread].places.count);
  }
  Exert(rows.row_bytes / rows.run_bytes);
  std::vector<std::int64_t> order(rows.row_bytes / rows.run_bytes, landed);
  landed = 0;
  for (Met& met : all) {
    Spread& along = met.overlap.in_second[rows.spread];
    const Spread side_by_side{{landed, along.places.count}, run};
    for (std::uint64_t at = 0; at < along.places.count; ++at) {
      order[along.places[at] * along.stride / run] = landed++;
    }
    along = side_by_side;
  }
  Shuffle shuffle{.rows = geometry::PatternOf({all.front().overlap.in_second.data(), rows.spread},
                                              rows.row_bytes),
                  .row_bytes = rows.row_bytes,
                  .landed_bytes = landed * rows.run_bytes,
                  .order = {.run_bytes = rows.run_bytes}};
  const std::uint64_t runs = order.size();
  shuffle.order.offset = order.front() * run;
  shuffle.order.axes.push_back({runs, run, geometry::Picks(std::move(order))});
  return shuffle;
}

}  // namespace

void Shuffle::Apply(std::byte* base, ByteView fill, Bytes& scratch) const {
  scratch.resize(std::max(scratch.size(), landed_bytes + order.run_bytes));
  for (std::size_t at = 0; !fill.empty() && at < order.run_bytes; at += fill.size()) {
    std::ranges::copy(fill, &scratch[landed_bytes + at]);
  }
  const std::uint64_t bytes = rows.bytes();
  for (std::uint64_t position = 0; position < bytes; position += row_bytes) {
    Exert(row_bytes / 16);
    std::byte* row = base + rows.OffsetOf(position);
    std::memcpy(scratch.data(), row, landed_bytes);
    geometry::Gather(scratch.data(), order, 0, {row, row_bytes});
  }
}

std::vector<std::shared_ptr<const Routes>> PlanRoutes(const Cut& cut, const Cut::Family& family,
                                                      std::span<const Wanted> wanted) {
  const ArraySpec& array = cut.array(family.first_array);
  std::vector<geometry::Selection> selections;
  for (const Wanted& each : wanted) selections.push_back(SelectionOf(*each.piece, array.shape));
  std::vector<std::vector<Met>> met(wanted.size());
  for (std::uint32_t holding = 0; holding < family.holdings.size(); ++holding) {
    const geometry::Selection held = cut.SelectionOf(family.holdings[holding]);
    for (std::size_t each = 0; each < wanted.size(); ++each) {
      std::optional<geometry::Overlap> overlap = Meet(held, selections[each]);
      if (!overlap) continue;
      OwnPicks(overlap->in_first);
      OwnPicks(overlap->in_second);
      met[each].push_back({holding, std::move(*overlap)});
    }
  }

  std::vector<std::shared_ptr<const Routes>> plans;
  for (std::size_t each = 0; each < wanted.size(); ++each) {
    Routes plan;
    const std::optional<Rows> rows =
        wanted[each].may_shuffle
            ? RowsToShuffle(cut, family, *wanted[each].piece, selections[each], met[each])
            : std::nullopt;
    if (rows) {
      plan.shuffle = PlanShuffle(*rows, met[each]);
      plan.bytes += BytesToKeep(plan.shuffle->order);
    }
    for (const auto& [holding, overlap] : std::exchange(met[each], {})) {
      const Routes::Route& route = plan.routes.emplace_back(
          Routes::Route{holding, PatternOf(overlap.in_first, SizeOf(array.dtype)),
                        PatternOf(overlap.in_second, SizeOf(array.dtype))});
      plan.elements += overlap.elements;
      plan.bytes += sizeof route + BytesToKeep(route.source) + BytesToKeep(route.target);
    }
    plans.push_back(std::make_shared<const Routes>(std::move(plan)));
  }
  return plans;
}

}  // namespace sluice::client
