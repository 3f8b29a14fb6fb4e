// Getting from an open step.
#include <algorithm>

#include "base/codec.h"
#include "client/carriers/fetch.h"
#include "client/lists/listed_get.h"
#include "client/pieces/converted_get.h"
#include "client/pieces/enclosed_get.h"
#include "client/pieces/every.h"
#include "client/pieces/shared_values.h"
#include "client/reading/reading.h"
#include "transfer/jobs/whereabouts.h"

namespace sluice::client {

Steps<void> Reading::Get(Tries& tries, StepPtr step, std::vector<Target> pieces) {
  tries.Concern(step->reader->stream, step->pin.step);
  std::optional<MemoryTurn> turn;
  if (step->listed_cut) {
    auto reached = turn.emplace(loop_, listed_gets_, tries, pieces).Await();
    co_await reached;
  }
  auto getting = GetInTurn(tries, std::move(step), std::move(pieces));
  co_return co_await getting;
}

Steps<void> Reading::GetInTurn(Tries& tries, StepPtr step, std::vector<Target> pieces) {
  Result<std::vector<Numbered<Target>>> boxes = CheckPieces(*step->schema, pieces);
  if (!boxes) co_return Fail(boxes.error());
  for (ConvertedGet converted(*step->schema, *boxes); !converted.done();) {
    auto getting = GetInTurn(tries, step, converted.NextBatch());
    const Status got = co_await getting;
    if (!got) co_return got;
    const auto deliver = [&] { return converted.Deliver(); };
    auto delivering = background_.Run(deliver, converted.UnitsToDeliver());
    const Status delivered = co_await delivering;
    if (!delivered) co_return delivered;
  }
  const bool wants_any = !boxes->empty();
  Status shared = GetShared(*step->schema, step->shared, *boxes);
  if (shared && wants_any && boxes->empty()) shared = co_await CheckNotDiscarded(tries, *step);
  if (!shared || boxes->empty()) co_return shared;
  const auto is_box = [](const Numbered<Target>& each) { return IsBox(*each.piece); };
  if (!step->listed_cut && std::ranges::all_of(*boxes, is_box)) {
    co_return co_await GetBoxes(tries, step, *boxes);
  }

  const Result<std::shared_ptr<KnownCut>> known = co_await CutFor(tries, *step, *boxes);
  if (!known) co_return Fail(known.error());
  const std::vector<Numbered<Target>> listed = TakeOut(
      *boxes, [&](const Numbered<Target>& each) { return ListedGet::Takes(**known, each); });
  Status got;
  if (!boxes->empty()) got = co_await GetBoxes(tries, step, *boxes);
  if (got && !listed.empty()) got = co_await GetListed(tries, step, *known, listed);
  co_return got;
}

Steps<void> Reading::GetInParts(Tries& tries, const StepPtr& step, Targets pieces,
                                std::size_t part_size) {
  Status got;
  while (got && !pieces.empty()) {
    std::vector<Target> part;
    for (; !pieces.empty() && part.size() < part_size; pieces = pieces.subspan(1)) {
      part.push_back(*pieces.front().piece);
    }
    auto getting = GetInTurn(tries, step, std::move(part));
    got = co_await getting;
  }
  co_return got;
}

Steps<void> Reading::GetBoxes(Tries& tries, const StepPtr& step, Targets pieces) {
  const Arranged<Target> targets = Arrange(pieces);
  if (targets.layout.size() > gateway_.max_request_items()) {
    co_return co_await GetInParts(tries, step, pieces, gateway_.max_request_items());
  }
  std::size_t part_size = 0;
  auto fetched = Fetch(
      liaison_, carrier_, tries, step->reader->stream, step->reader->consumer.group, step->index,
      [&] { return PrepareBoxes(tries, *step, targets, part_size); },
      [&](transfer::Whereabouts& found) { return FollowRepair(*step, targets.layout, {}, found); });
  const Status got = co_await fetched;
  if (part_size == 0) co_return got;
  co_return co_await GetInParts(tries, step, pieces, part_size);
}

Steps<transfer::GetJob> Reading::PrepareBoxes(Tries& tries, StepState& step,
                                              const Arranged<Target>& targets,
                                              std::size_t& part_size) {
  // About as many as a reader can keep for its next step. They take some 300 MB to carry out.
  constexpr std::size_t kMostMatches = 512 * kKiB;
  PastPlans& past_plans = step.reader->past_plans;
  const auto past = past_plans.Find(*step.schema, targets.layout);
  auto located = Locate(tries, step, targets.layout, past->layouts, kMostMatches);
  Result<core::Plan> plan = co_await located;
  if (!plan) co_return Fail(plan.error());
  if (plan->rest) {
    for (const core::Patch& patch : std::span(targets.layout).first(plan->rest->wanted)) {
      part_size += patch.arrays;
    }
    part_size = DivideUp(part_size, 4);
    co_return Fail(Code::kTooLarge, "the get must be planned in parts");
  }
  if (!std::exchange(step.read, true)) past_plans.NoteFirstGet(targets.layout, *plan);
  const Matches matches = plan->as_before ? past->Reuse() : plan->matches;
  auto preparing =
      background_.Run([&] { return PrepareGet(*step.schema, targets, *plan, matches); });
  Result<transfer::GetJob> job = co_await preparing;
  if (job) past_plans.Keep(*step.schema, targets.layout, std::move(*plan), job->bytes());
  if (job && GetEnclosed(*job, step.enclosed)) job->parts.clear();
  co_return job;
}

Steps<void> Reading::GetListed(Tries& tries, const StepPtr& step, std::shared_ptr<KnownCut> known,
                               Targets pieces) {
  auto planning = background_.Run([&] { return Result<ListedGet>(tl::in_place, known, pieces); });
  const Result<ListedGet> planned = co_await planning;
  if (!planned) co_return Fail(planned.error());
  lists_.Recount(*known);
  const ListedGet& get = *planned;
  if (get.boxes().size() > gateway_.max_request_items()) {
    co_return co_await GetInParts(tries, step, pieces, gateway_.max_request_items());
  }
  const MakeJob make_job = std::bind_front(&ListedGet::Prepare, &get);
  auto fetched = Fetch(
      liaison_, carrier_, tries, step->reader->stream, step->reader->consumer.group, step->index,
      [&] { return PrepareListed(tries, *step, get, make_job); },
      [&](transfer::Whereabouts& found) {
        return FollowRepair(*step, get.boxes(), get.layouts(), found);
      });
  const Status got = co_await fetched;
  if (!got) co_return got;
  const auto finish = [&] {
    get.Finish();
    return Status();
  };
  auto finishing = background_.Run(finish, get.UnitsToFinish());
  co_return co_await finishing;
}

Steps<transfer::GetJob> Reading::PrepareListed(Tries& tries, StepState& step, const ListedGet& get,
                                               const MakeJob& make_job) {
  Result<core::Plan> of_layouts;
  Result<core::Plan> of_boxes;
  if (!get.layouts().empty()) {
    const core::Layout listings = core::AllListings();
    auto located = Locate(tries, step, listings, get.layouts());
    of_layouts = co_await located;
    if (!of_layouts) co_return Fail(of_layouts.error());
    if (!of_layouts->as_before || of_layouts->puts.size() != get.layouts().size()) {
      co_return Fail(Code::kSystem, "a node sent a plan that lacks some of the step's puts");
    }
  }
  if (!get.boxes().empty()) {
    auto located = Locate(tries, step, get.boxes());
    of_boxes = co_await located;
    if (!of_boxes) co_return Fail(of_boxes.error());
  }
  auto preparing = background_.Run([&] { return make_job(*of_layouts, *of_boxes); });
  co_return co_await preparing;
}

Steps<void> Reading::FollowRepair(StepState& step, const core::Layout& boxes,
                                  std::span<const Digest> layouts,
                                  transfer::Whereabouts& whereabouts) {
  constexpr Duration kLeastRest = 1s;
  constexpr int kRestPerLook = 3;  // So large plans and busy gateways are asked less often.
  const auto is_gone = std::bind_front(&GatewayLink::IsGone, &gateway_);
  const core::Layout listings = layouts.empty() ? core::Layout() : core::AllListings();
  std::optional<std::uint64_t> sound_in;  // The version of the map.
  for (Duration rest = kLeastRest;;) {
    Alarm::Sleeper sleeper;
    liaison_.node_is_gone().Add(sleeper);
    co_await sleeper.woken;
    auto rested = io::Sleep(loop_, rest);
    co_await rested;
    if (sound_in == gateway_.map_version()) continue;
    sound_in = gateway_.map_version();
    const Instant began = loop_.Now();
    for (const core::Layout* layout : {&listings, &boxes}) {
      if (layout->empty() || !step.pinned) continue;
      Tries tries(loop_, liaison_.suspensions(), kDefaultTimeout);
      std::vector<Digest> only;
      if (layout == &listings) only.assign(layouts.begin(), layouts.end());
      auto located = Locate(tries, step, *layout, std::move(only));
      Result<core::Plan> plan = co_await located;
      if (!plan) co_return Fail(plan.error());
      for (Placement& placement : plan->puts) {
        if (std::ranges::any_of(placement.nodes, is_gone)) sound_in.reset();
        if (placement.Valid()) whereabouts.Note(std::move(placement));
      }
    }
    rest = kLeastRest + kRestPerLook * (loop_.Now() - began);
  }
}

Steps<CutPtr> Reading::CutOf(Tries& tries, StepState& step) {
  return lists_.CutOf(tries, step, LookupOf(tries, step));
}

Steps<CutPtr> Reading::CutFor(Tries& tries, StepState& step, Targets pieces) {
  return lists_.CutFor(tries, step, LookupOf(tries, step), pieces);
}

StepLists::Lookup Reading::LookupOf(Tries& tries, StepState& step) {
  const auto locate = [](Reading& reading, Tries& tries, StepState& step, core::Layout wanted,
                         std::vector<Digest> layouts) -> Steps<core::Plan> {
    co_return co_await reading.Locate(tries, step, wanted, std::move(layouts));
  };
  return {step.reader->stream, step.index,
          std::bind_front(locate, std::ref(*this), std::ref(tries), std::ref(step))};
}

}  // namespace sluice::client
