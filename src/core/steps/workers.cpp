#include "core/steps/workers.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/text.h"
#include "core/budget/reckoning.h"
#include "core/steps/lifecycle.h"
#include "core/steps/verdicts.h"
#include "core/streams/holders.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostRedeliveriesNoted = 256;
constexpr std::uint32_t kMostDoublings = 7;

auto* FindClaim(auto* workers, Step step) {
  return workers != nullptr && workers->claims.contains(step) ? &workers->claims.at(step) : nullptr;
}

// A group of workers has at most one pin on a step.
const auto* PinOfGroup(const StagedStep& staged, const std::string& group) {
  const auto pin = staged.opens.pins.lower_bound({{group, 0}, {}});
  return pin != staged.opens.pins.end() && pin->first.first == Consumer{group, 0} ? &*pin : nullptr;
}

std::uint32_t DeliveriesOf(const Claim& claim) { return claim.earlier + (claim.handed ? 1 : 0); }

bool IsKnownDelivered(const Claim* claim) {
  return claim != nullptr && (claim->handed || (claim->earlier > 0 && !claim->is_supposed));
}

// With both limits, an overrun only uses up a delivery.
bool HasReached(const Claim& claim, const WorkerLimits& limits) {
  if (claim.is_supposed && !claim.handed) return false;
  if (limits.deliveries > 0) return DeliveriesOf(claim) >= limits.deliveries;
  return claim.overran && limits.time > Timeout() && limits.time <= claim.limits.time;
}

tl::unexpected<Error> WasSetAside(const StagedStep& staged, const std::string& group,
                                  const Claim& claim, std::size_t others) {
  return Fail(
      {Code::kConflict,
       fmt::format("the stream was closed, but group {} has set {} aside{}: delivery {} "
                   "{}. Start a worker with wider limits, or release the step",
                   Quoted(group), staged.Name(),
                   others > 0 ? fmt::format(", and {} more", others) : "", DeliveriesOf(claim),
                   claim.overran ? "passed the time limit" : "ended without a release"),
       staged.step});
}

// Workers that ask together would all go for the oldest, and only one would win in each round. So
// one chooses among twice as many steps after each race that it has lost.
const StagedStep* Spread(const State& state, const Stream& stream, const Applicant& applicant,
                         const StagedStep& oldest, const std::set<Step>& taken) {
  const std::size_t choices = std::size_t{1} << std::min(applicant.races_lost, kMostDoublings);
  std::vector<const StagedStep*> free{&oldest};
  std::optional<Step> step = oldest.step;
  // The catalogs of a whole backlog may be away.
  for (std::size_t left = choices + taken.size();
       left > 0 && free.size() < choices && oldest.complete(); --left) {
    step = stream.steps.owed->FirstFrom(applicant.consumer.group, *step + 1);
    if (!step) break;
    const StagedStep& staged = *state.FindLive(stream, *step);
    if (staged.complete() && staged.catalog.present() && !taken.contains(staged.step)) {
      free.push_back(&staged);
    }
  }
  return free[static_cast<std::uint64_t>(applicant.token) % free.size()];
}

tl::unexpected<Error> WentToAnother(const std::string& step, const std::string& group) {
  return Fail(Code::kConflict, "{} has gone to another worker of group {}; go on to the next step",
              step, Quoted(group));
}

}  // namespace

void TurnIntoWorkers(State& state, Stream& stream, const std::string& group) {
  Workers& workers = stream.subscriptions.groups.at(group).workers.emplace();
  for (const auto& [step, generation] : stream.steps.live) {
    StagedStep& staged = state.steps.at(generation);
    const std::optional<std::size_t> place = FindGroup(staged, group);
    if (!place || staged.holders.groups[*place].released.full()) continue;
    if (staged.holders.groups[*place].begun()) workers.claims[step].earlier = 1;
    if (PinOfGroup(staged, group) == nullptr) continue;
    EndPinsOf(staged, group, 0, 1);
    ReckonStep(state, staged);
    state.Touch(staged);
  }
}

Status CheckRole(const std::string& name, const Stream& stream, const std::string& group,
                 bool is_worker) {
  if (is_worker == (FindWorkers(stream, group) != nullptr)) return {};
  if (is_worker) {
    return Fail(Code::kAborted,
                "the workers of group {} have no subscription to stream {} any more", Quoted(group),
                Quoted(name));
  }
  return Fail(Code::kInvalidArgument,
              "group {} of stream {} is a group of workers; open a worker, or use `sluice work`",
              Quoted(group), Quoted(name));
}

Result<const StagedStep*> NextToTake(const State& state, const std::string& name,
                                     const Stream& stream, const Applicant& applicant) {
  const std::string& group = applicant.consumer.group;
  std::set<Step> taken = applicant.opened;
  const StagedStep* with_another = nullptr;
  const StagedStep* left = nullptr;
  std::vector<Step> set_aside;
  bool has_one = false;
  const std::map<Step, Claim>& claims = FindWorkers(stream, group)->claims;
  for (const auto& [step, claim] : claims) {
    const StagedStep& staged = *state.FindLive(stream, step);
    const auto* pin = PinOfGroup(staged, group);
    const bool dropped = applicant.dropped != nullptr && applicant.dropped->contains(step);
    if (pin == nullptr && dropped && left == nullptr) left = &staged;
    if (pin == nullptr && HasReached(claim, applicant.limits)) {
      taken.insert(set_aside.emplace_back(step));
    }
    if (pin == nullptr) continue;
    if (pin->first.second == applicant.token) {
      if (staged.complete()) return &staged;
      continue;
    }
    has_one = has_one || std::ranges::count(applicant.doubted, pin->first.second) > 0 ||
              (pin->second.session == applicant.session && taken.contains(step) && !dropped);
    taken.insert(step);
    with_another = &staged;
  }
  Result<const StagedStep*> oldest = NextToRead(state, name, stream, applicant.consumer, taken,
                                                applicant.told_incomplete, /*has_read=*/true);
  if (oldest) return Spread(state, stream, applicant, **oldest, taken);
  if (oldest.error().code != Code::kEndOfStream) return oldest;
  // Two that each had a step would wait for each other.
  if (with_another == nullptr || has_one || !applicant.stands_by) {
    if (!set_aside.empty()) {
      const Step first = set_aside.front();
      return WasSetAside(*state.FindLive(stream, first), group, claims.at(first),
                         set_aside.size() - 1);
    }
    if (left == nullptr) return oldest;
    return Fail({Code::kConflict,
                 fmt::format("the stream was closed, but this worker has dropped {}, and no other "
                             "of group {} has taken it; start another worker, or release the step",
                             left->Name(), Quoted(group)),
                 left->step});
  }
  return Fail(Code::kNotYet,
              "the stream was closed, but another worker of group {} has yet to release {}; try "
              "again later",
              Quoted(group), with_another->Name());
}

std::vector<Step> StepsSetAside(const State& state, const Stream& stream,
                                const std::string& group) {
  std::vector<Step> steps;
  const Workers* const workers = FindWorkers(stream, group);
  if (workers == nullptr) return steps;
  for (const auto& [step, claim] : workers->claims) {
    if (HasReached(claim, claim.limits) &&
        PinOfGroup(*state.FindLive(stream, step), group) == nullptr)
      steps.push_back(step);
  }
  return steps;
}

void RestoreLostClaim(State& state, Stream& stream, StagedStep& staged, const Pin& pin) {
  const std::string& group = pin.consumer.group;
  Claim* const claim = FindClaim(WorkersOf(stream, group), staged.step);
  if (claim == nullptr || claim->token == pin.token || pin.held_at <= claim->asked_at ||
      pin.held_at >= state.era_began_at) {
    return;
  }
  *claim = {.token = pin.token,
            .asked_at = pin.held_at,
            .taken_at = claim->taken_at,
            .earlier = DeliveriesOf(state, staged, group),
            .is_supposed = !IsKnownDelivered(claim)};
  EndPinsOf(staged, group, 0, 1);
  ReckonStep(state, staged);
  state.Touch(staged);
}

Status CheckMayPin(const Stream& stream, const StagedStep& staged, const Pin& pin) {
  const std::string& group = pin.consumer.group;
  const Claim* const claim = FindClaim(FindWorkers(stream, group), staged.step);
  if (claim == nullptr || claim->token == pin.token) return {};
  if (pin.takes && PinOfGroup(staged, group) == nullptr) return {};
  return WentToAnother(staged.Name(), group);
}

bool TryClaim(const State& state, Stream& stream, const StagedStep& staged, const Pin& pin) {
  Workers* const workers = WorkersOf(stream, pin.consumer.group);
  if (workers == nullptr) return true;
  Claim& claim = workers->claims[staged.step];
  if (claim.token != pin.token) {
    // Its open has lost a race for the step, and may have ended with another one.
    if (pin.as_of < claim.taken_at) return false;
    // One that does not take is a get's, whose claim went with a salvage.
    claim = {.token = pin.token,
             .taken_at = pin.takes ? state.index : 0,
             .earlier = DeliveriesOf(state, staged, pin.consumer.group),
             .limits = pin.limits,
             .is_supposed = !IsKnownDelivered(&claim)};
  }
  claim.asked_at = std::max(claim.asked_at, std::min(pin.as_of, state.index));
  claim.handed = claim.handed || staged.complete();
  return true;
}

void NoteHandedToWorker(Stream& stream, const StagedStep& staged, const std::string& group) {
  if (Claim* claim = FindClaim(WorkersOf(stream, group), staged.step)) claim->handed = true;
}

bool IsOvertaken(const Stream& stream, const Unpin& unpin) {
  const Pin& pin = unpin.pin;
  const Claim* const claim = FindClaim(FindWorkers(stream, pin.consumer.group), pin.step);
  return claim != nullptr && claim->token == pin.token && claim->asked_at > pin.as_of;
}

void NoteOverrun(Stream& stream, const Pin& pin) {
  Claim* const claim = FindClaim(WorkersOf(stream, pin.consumer.group), pin.step);
  if (claim != nullptr && claim->token == pin.token) claim->overran = true;
}

void NoteUnseen(Stream& stream, Step step, const std::string& group, Token token) {
  Claim* const claim = FindClaim(WorkersOf(stream, group), step);
  if (claim != nullptr && claim->token == token) claim->handed = false;
}

Status CheckNotTaken(const State& state, const std::string& name, const Stream& stream,
                     const Release& release) {
  const std::string& group = release.consumer.group;
  const Workers* const workers = FindWorkers(stream, group);
  if (workers == nullptr) return {};
  bool taken = false;
  if (const Claim* claim = FindClaim(workers, release.step)) {
    const StagedStep& staged = *state.FindLive(stream, release.step);
    // An operator may end a step that keeps coming back, though some worker always has it.
    const bool overrules = release.blind && claim->earlier > 0;
    taken = release.opened_at != 0
                ? release.opened_at < claim->taken_at
                : !overrules && staged.complete() && PinOfGroup(staged, group) != nullptr;
  } else if (release.opened_at != 0) {
    const auto last = workers->redelivered.find(release.step);
    const bool is_known = last != workers->redelivered.end();
    taken = release.opened_at < (is_known ? last->second : workers->others_redelivered_at);
  }
  return taken ? WentToAnother(NameOf(name, release.step), group) : Status();
}

void EndClaim(Workers& workers, Step step) {
  const auto claim = workers.claims.extract(step);
  if (!claim || claim.mapped().earlier == 0) return;
  auto& noted = workers.redelivered;
  noted[step] = claim.mapped().taken_at;
  if (noted.size() <= kMostRedeliveriesNoted) return;
  const auto oldest =
      std::ranges::min_element(noted, {}, [](const auto& one) { return one.second; });
  workers.others_redelivered_at = std::max(workers.others_redelivered_at, oldest->second);
  noted.erase(oldest);
}

void ForgetDeliveriesFrom(Workers& workers, Step first) {
  workers.redelivered.erase(workers.redelivered.lower_bound(first), workers.redelivered.end());
}

std::uint32_t DeliveriesOf(const State& state, const StagedStep& staged, const std::string& group) {
  const Workers* const workers = FindWorkers(state.streams.at(staged.stream), group);
  if (workers == nullptr) {
    return staged.holders.groups[FindGroup(staged, group).value()].contact == Contact::kHanded ? 1
                                                                                               : 0;
  }
  const Claim* const found = FindClaim(workers, staged.step);
  const Claim claim = found != nullptr ? *found : Claim{};
  // The record of a delivery may be among the entries that a salvage lacks.
  const bool in_doubt = std::max(staged.declared_at, claim.taken_at) < state.era_began_at;
  return std::max(DeliveriesOf(claim), in_doubt ? 1U : 0U);
}

void DescribeDeliveries(const State& state, const StagedStep& staged, const std::string& group,
                        GroupReleases& progress) {
  progress.deliveries = DeliveriesOf(state, staged, group);
  const Workers* const workers = FindWorkers(state.streams.at(staged.stream), group);
  const Claim* const claim = FindClaim(workers, staged.step);
  progress.is_supposed = workers != nullptr && progress.deliveries > 0 && !IsKnownDelivered(claim);
  if (claim != nullptr) {
    progress.limits = claim->limits;
    progress.overran = claim->overran;
  }
}

void NoteEarlierDeliveries(const State& state, Stream& stream, const StagedStep& staged,
                           const std::string& group, const GroupReleases& progress) {
  Workers* const workers = WorkersOf(stream, group);
  // Workers may have gone on since the export, in the cluster that was lost.
  const std::uint32_t deliveries = std::max(progress.deliveries, state.may_lack_streams ? 1U : 0U);
  if (workers == nullptr || deliveries == 0) return;
  Claim& claim = workers->claims[staged.step];
  if (deliveries < DeliveriesOf(claim)) return;
  claim.is_supposed = (claim.earlier == 0 || claim.is_supposed) &&
                      (progress.deliveries == 0 || progress.is_supposed);
  claim.earlier = deliveries - (claim.handed ? 1 : 0);
  // A worker that has taken it here came later than any in the export.
  if (claim.token != Token{} || progress.deliveries == 0) return;
  claim.overran = progress.overran;
  claim.limits = progress.limits;
}

}  // namespace sluice::core
