// Statistics are planned, retried and rebuilt as gets are, but the nodes answer with summaries.
#include <algorithm>

#include "base/text.h"
#include "client/carriers/fetch.h"
#include "client/lists/listed_get.h"
#include "client/pieces/shared_values.h"
#include "client/reading/reading.h"
#include "geometry/box.h"
#include "packing/marks.h"
#include "summary/scan.h"
#include "summary/total.h"

namespace sluice::client {
namespace {

// It has no memory.
Result<Target> PieceFor(const ArraySpec& array, const Region& region) {
  if (IsComplex(array.dtype) || array.dtype == DType::kText) {
    return Fail(Code::kInvalidArgument, "array {} is {}, so it has no statistics",
                Quoted(array.name), IsComplex(array.dtype) ? "complex" : "text");
  }
  const Box box = region.box.value_or(geometry::Whole(array.shape));
  return CheckInside(box, array).map([&] { return Target{array.name, box, array.dtype}; });
}

Status AddShared(const StepState& step, const Numbered<Target>& wanted, summary::Total& total) {
  if (!step.shared.contains(wanted.array)) return {};
  Target piece = *wanted.piece;
  Bytes values(geometry::Elements(piece.box.count) * SizeOf(piece.dtype));
  piece.data = values.data();
  std::vector<Numbered<Target>> pieces{{wanted.array, &piece}};
  return GetShared(*step.schema, step.shared, pieces).map([&] { total.AddValues(values); });
}

}  // namespace

Steps<std::vector<Statistics>> Reading::GetStatistics(Tries& tries, StepPtr step,
                                                      std::vector<Region> regions) {
  tries.Concern(step->reader->stream, step->pin.step);
  // A region has a part for each put that it meets, and so many take some 50 MB.
  constexpr std::size_t kMostParts = 128 * kKiB;
  const std::size_t at_once = std::clamp<std::size_t>(
      kMostParts / step->schema->declaration().participants, 1, gateway_.max_request_items());
  std::vector<Statistics> found(regions.size());
  for (std::size_t done = 0; done < regions.size(); done += at_once) {
    const std::size_t count = std::min(at_once, regions.size() - done);
    auto summarizing = Summarize(tries, *step, std::span(regions).subspan(done, count),
                                 std::span(found).subspan(done, count));
    const Status summarized = co_await summarizing;
    if (!summarized) co_return Fail(summarized.error());
  }
  co_return found;
}

Steps<void> Reading::Summarize(Tries& tries, StepState& step, std::span<const Region> regions,
                               std::span<Statistics> found) {
  std::vector<Target> pieces(regions.size());
  std::vector<Numbered<Target>> stored;
  std::vector<summary::Total> at_first;
  for (std::size_t at = 0; at < regions.size(); ++at) {
    const Result<std::uint32_t> number = step.schema->Find(regions[at].array);
    if (!number) co_return Fail(number.error());
    const ArraySpec& array = step.schema->declaration().arrays[*number];
    Result<Target> piece = PieceFor(array, regions[at]);
    if (!piece) co_return Fail(piece.error());
    const Numbered<Target> wanted{*number, &(pieces[at] = *std::move(piece))};
    summary::Total& total = at_first.emplace_back(array, regions[at].skips_marks);
    if (!summary::CanScan(total.elements())) {
      co_return Fail(Code::kInvalidArgument,
                     "array {} names more missing values than the {} that statistics can leave "
                     "out: get its values instead",
                     Quoted(array.name), packing::kMostMarks);
    }
    if (geometry::Elements(wanted.piece->box.count) == 0) continue;
    if (!array.shared) stored.push_back(wanted);
    if (Status added = AddShared(step, wanted, total); !added) co_return added;
  }
  std::ranges::stable_sort(stored, {}, &Numbered<Target>::array);

  std::vector<summary::Total> totals = at_first;
  Status got;
  if (stored.empty()) {
    got = co_await CheckNotDiscarded(tries, step);
  } else {
    const Result<CutPtr> known = co_await CutFor(tries, step, stored);
    if (!known) co_return Fail(known.error());
    auto planning =
        background_.Run([&] { return Result<ListedGet>(tl::in_place, *known, stored); });
    const Result<ListedGet> get = co_await planning;
    if (!get) co_return Fail(get.error());
    lists_.Recount(**known);
    const MakeJob afresh = [&](const core::Plan& of_layouts, const core::Plan& of_boxes) {
      totals = at_first;
      return get->PrepareTotals(of_layouts, of_boxes, [&](const Target& piece) {
        return &totals[&piece - pieces.data()];
      });
    };
    auto fetched =
        Fetch(liaison_, carrier_, tries, step.reader->stream, step.reader->consumer.group,
              step.index, [&] { return PrepareListed(tries, step, *get, afresh); });
    got = co_await fetched;
  }
  if (got) std::ranges::transform(totals, found.begin(), &summary::Total::Finish);
  co_return got;
}

}  // namespace sluice::client
