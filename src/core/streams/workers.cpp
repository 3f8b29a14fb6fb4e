#include "core/streams/workers.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/text.h"
#include "core/steps/buffers.h"
#include "core/steps/verdicts.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostRedeliveriesNoted = 256;
constexpr std::uint32_t kMostDoublings = 7;

Workers* WorkersOf(Stream& stream, const std::string& group) {
  const auto found = stream.subscriptions.groups.find(group);
  if (found == stream.subscriptions.groups.end()) return nullptr;
  std::optional<Workers>& workers = found->second.workers;
  return workers ? &*workers : nullptr;
}

auto* FindClaim(auto* workers, Step step) {
  return workers != nullptr && workers->claims.contains(step) ? &workers->claims.at(step) : nullptr;
}

// A group of workers has at most one pin on a step.
const auto* PinOfGroup(const Buffer& buffer, const std::string& group) {
  const auto pin = buffer.pins.lower_bound({{group, 0}, {}});
  return pin != buffer.pins.end() && pin->first.first == Consumer{group, 0} ? &*pin : nullptr;
}

// Workers that ask together would all go for the oldest, and only one would win in each round. So
// one chooses among twice as many steps after each race that it has lost.
const Buffer* Spread(const State& state, const Stream& stream, const Applicant& applicant,
                     const Buffer& oldest, const std::set<Step>& taken) {
  const std::size_t choices = std::size_t{1} << std::min(applicant.races_lost, kMostDoublings);
  std::vector<const Buffer*> free{&oldest};
  for (auto live = stream.live.upper_bound(oldest.step);
       live != stream.live.end() && free.size() < choices && oldest.complete(); ++live) {
    const Buffer& buffer = state.buffers.at(live->second);
    const std::optional<std::size_t> group = FindGroup(buffer, applicant.consumer.group);
    if (group && buffer.groups[*group].released.Lacks(0) && buffer.complete() &&
        buffer.catalog.present() && !taken.contains(buffer.step)) {
      free.push_back(&buffer);
    }
  }
  return free[static_cast<std::uint64_t>(applicant.token) % free.size()];
}

tl::unexpected<Error> WentToAnother(const std::string& step, const std::string& group) {
  return Fail(Code::kConflict, "{} has gone to another worker of group {}; go on to the next step",
              step, Quoted(group));
}

}  // namespace

const Workers* FindWorkers(const Stream& stream, const std::string& group) {
  const auto found = stream.subscriptions.groups.find(group);
  if (found == stream.subscriptions.groups.end()) return nullptr;
  const std::optional<Workers>& workers = found->second.workers;
  return workers ? &*workers : nullptr;
}

void TurnIntoWorkers(State& state, Stream& stream, const std::string& group) {
  Workers& workers = stream.subscriptions.groups.at(group).workers.emplace();
  for (const auto& [step, generation] : stream.live) {
    Buffer& buffer = state.buffers.at(generation);
    const std::optional<std::size_t> place = FindGroup(buffer, group);
    if (!place || buffer.groups[*place].released.full()) continue;
    if (buffer.groups[*place].begun()) workers.claims[step].earlier = 1;
    if (PinOfGroup(buffer, group) == nullptr) continue;
    EndPinsOf(buffer, group, 0, 1);
    state.Reckon(buffer);
    state.Touch(buffer);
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

Result<const Buffer*> NextToTake(const State& state, const std::string& name, const Stream& stream,
                                 const Applicant& applicant) {
  const std::string& group = applicant.consumer.group;
  std::set<Step> taken = applicant.opened;
  const Buffer* with_another = nullptr;
  bool has_one = false;
  for (const Step step : std::views::keys(FindWorkers(stream, group)->claims)) {
    const Buffer& buffer = *state.FindLive(stream, step);
    const auto* pin = PinOfGroup(buffer, group);
    if (pin == nullptr) continue;
    if (pin->first.second == applicant.token) {
      if (buffer.complete()) return &buffer;
      continue;
    }
    has_one = has_one || (pin->second.session == applicant.session && taken.contains(step));
    taken.insert(step);
    with_another = &buffer;
  }
  Result<const Buffer*> oldest = NextToRead(state, name, stream, applicant.consumer, taken,
                                            applicant.told_incomplete, /*has_read=*/true);
  if (oldest) return Spread(state, stream, applicant, **oldest, taken);
  // Two that each had a step would wait for each other.
  if (oldest.error().code != Code::kEndOfStream || with_another == nullptr || has_one ||
      !applicant.stands_by) {
    return oldest;
  }
  return Fail(Code::kNotYet,
              "the stream was closed, but another worker of group {} has yet to release {}; try "
              "again later",
              Quoted(group), with_another->Name());
}

Status CheckMayPin(const Stream& stream, const Buffer& buffer, const Pin& pin) {
  const std::string& group = pin.consumer.group;
  const Claim* const claim = FindClaim(FindWorkers(stream, group), buffer.step);
  if (claim == nullptr || claim->token == pin.token) return {};
  if (pin.takes && PinOfGroup(buffer, group) == nullptr) return {};
  return WentToAnother(buffer.Name(), group);
}

bool TryClaim(const State& state, Stream& stream, const Buffer& buffer, const Pin& pin) {
  Workers* const workers = WorkersOf(stream, pin.consumer.group);
  if (workers == nullptr) return true;
  Claim& claim = workers->claims[buffer.step];
  if (claim.token != pin.token) {
    // Its open has lost a race for the step, and may have ended with another one.
    if (pin.as_of < claim.taken_at) return false;
    // One that does not take is a get's, whose claim went with a salvage.
    claim = {.token = pin.token,
             .taken_at = pin.takes ? state.index : 0,
             .earlier = DeliveriesOf(state, buffer, pin.consumer.group)};
  }
  claim.asked_at = std::max(claim.asked_at, std::min(pin.as_of, state.index));
  claim.handed = claim.handed || buffer.complete();
  return true;
}

void NoteHandedToWorker(Stream& stream, const Buffer& buffer, const std::string& group) {
  if (Claim* claim = FindClaim(WorkersOf(stream, group), buffer.step)) claim->handed = true;
}

bool IsOvertaken(const Stream& stream, const Unpin& unpin) {
  const Pin& pin = unpin.pin;
  const Claim* const claim = FindClaim(FindWorkers(stream, pin.consumer.group), pin.step);
  return claim != nullptr && claim->token == pin.token && claim->asked_at > pin.as_of;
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
    const Buffer& buffer = *state.FindLive(stream, release.step);
    taken = release.opened_at != 0 ? release.opened_at < claim->taken_at
                                   : buffer.complete() && PinOfGroup(buffer, group) != nullptr;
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

std::uint32_t DeliveriesOf(const State& state, const Buffer& buffer, const std::string& group) {
  const Workers* const workers = FindWorkers(state.streams.at(buffer.stream), group);
  if (workers == nullptr) {
    return buffer.groups[FindGroup(buffer, group).value()].contact == Contact::kHanded ? 1 : 0;
  }
  const Claim* const found = FindClaim(workers, buffer.step);
  const Claim claim = found != nullptr ? *found : Claim{};
  // The record of a delivery may be among the entries that a salvage lacks.
  const bool in_doubt = std::max(buffer.declared_at, claim.taken_at) < state.era_began_at;
  return std::max(claim.earlier + (claim.handed ? 1 : 0), in_doubt ? 1U : 0U);
}

void NoteEarlierDeliveries(const State& state, Stream& stream, const Buffer& buffer,
                           const std::string& group, std::uint32_t deliveries) {
  Workers* const workers = WorkersOf(stream, group);
  // Workers may have gone on since the export, in the cluster that was lost.
  if (state.may_lack_streams) deliveries = std::max(deliveries, 1U);
  if (workers == nullptr || deliveries == 0) return;
  workers->claims[buffer.step].earlier = deliveries;
}

}  // namespace sluice::core
