// What was put of an open step's arrays, and what was not.
#include <algorithm>

#include "client/lists/coverage.h"
#include "client/reading/reading.h"
#include "geometry/box.h"

namespace sluice::client {

Steps<std::vector<Covering>> Reading::CoveringsFrom(Tries& tries, StepPtr step, std::uint32_t first,
                                                    std::size_t most, std::optional<Box> within) {
  tries.Concern(step->reader->stream, step->pin.step);
  const Declaration& declaration = step->schema->declaration();
  most = std::min<std::size_t>(most, gateway_.max_request_items());
  std::vector<Covering> coverings(std::min(most, declaration.arrays.size() - first));
  core::Layout wanted;
  for (std::uint32_t array = first; Covering & covering : coverings) {
    const ArraySpec& spec = declaration.arrays[covering.array = array++];
    const Box region = within.value_or(geometry::Whole(spec.shape));
    if (Status inside = CheckInside(region, spec); !inside) co_return Fail(inside.error());
    if (geometry::Elements(region.count) == 0 || step->shared.contains(covering.array)) {
      covering.boxes = {geometry::Whole(spec.shape)};
    } else {
      core::Append(wanted, covering.array, SizeOf(spec.dtype), region);
    }
  }
  if (wanted.empty()) {
    const Status there = co_await CheckNotDiscarded(tries, *step);
    co_return there.map([&] { return std::move(coverings); });
  }
  const Target target{.box = within.value_or(Box())};
  const std::array pieces{Numbered<Target>{first, &target}};
  auto finding = within ? CutFor(tries, *step, pieces) : CutOf(tries, *step);
  const Result<CutPtr> known = co_await finding;
  if (!known) co_return Fail(known.error());
  auto located = Locate(tries, *step, wanted);
  const Result<core::Plan> plan = co_await located;
  if (!plan) co_return Fail(plan.error());
  if (Status sound = CheckPlan(*step->schema, wanted, *plan, plan->matches); !sound)
    co_return Fail(sound.error());
  const auto of = [&](const core::Patch& patch) {
    return std::span(coverings).subspan(patch.first_array - first, patch.arrays);
  };
  for (const core::Patch& patch : wanted) {
    for (Covering& each : of(patch))
      each = {each.array, {}, {*known, &(*known)->cut}, (*known)->lost};
  }
  for (const auto& [index, put, stored] : plan->matches) {
    for (Covering& each : of(wanted[index])) {
      if (each.array - stored.first_array < stored.arrays) each.boxes.push_back(stored.box);
    }
  }
  co_return coverings;
}

Steps<std::vector<Box>> Reading::HolesWithin(Tries& tries, StepPtr step, std::string array,
                                             std::optional<Box> within) {
  tries.Concern(step->reader->stream, step->pin.step);
  const Result<std::uint32_t> number = step->schema->Find(array);
  if (!number) co_return Fail(number.error());
  auto asked = CoveringsFrom(tries, std::move(step), *number, 1, within);
  const Result<std::vector<Covering>> found = co_await asked;
  if (!found) co_return Fail(found.error());
  const Covering* const covering = &found->front();
  if (!covering->cut) co_return std::vector<Box>();
  auto finding = background_.Run([&]() -> Result<std::vector<Box>> {
    return HolesOf(*covering->cut, covering->array, covering->boxes, within);
  });
  Result<std::vector<Box>> holes = co_await finding;
  if (covering->lost && holes && !holes->empty()) co_return Fail(*covering->lost);
  co_return holes;
}

}  // namespace sluice::client
