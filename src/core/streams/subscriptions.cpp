#include "core/streams/subscriptions.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/admission/line.h"
#include "core/budget/loan.h"
#include "core/budget/metadata.h"
#include "core/budget/metadata_room.h"
#include "core/steps/buffers.h"
#include "core/streams/give_ups.h"
#include "core/streams/news.h"
#include "core/streams/skips.h"
#include "core/streams/workers.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostLeaversNoted = 64;

bool Wants(const Subscriber& subscriber, const Buffer& buffer) {
  const Subscription& terms = subscriber.terms;
  const auto asked_for = [&](const ArraySpec& array) {
    return std::ranges::binary_search(terms.arrays, array.name);
  };
  return buffer.step >= subscriber.first && buffer.step % terms.every == 0 &&
         (terms.arrays.empty() || std::ranges::any_of(buffer.declaration().arrays, asked_for));
}

bool NobodyAnswersFor(const Stream& stream, const Buffer& buffer) {
  const auto covers = [&](const Subscriber& one) { return one.first <= buffer.step; };
  return buffer.groups.empty() && !buffer.declaration().keep_newest &&
         std::ranges::none_of(std::views::values(stream.subscriptions.groups), covers);
}

std::size_t AddGroup(const State& state, Buffer& buffer, const std::string& name,
                     std::uint32_t ranks) {
  buffer.groups.push_back({.released = {std::vector<bool>(ranks)}, .subscriber = name});
  buffer.groups.back().since = state.index;
  return buffer.groups.size() - 1;
}

void RemoveGroup(Buffer& buffer, std::size_t place) {
  EndPinsOf(buffer, buffer.groups[place].subscriber, 0, kMaxRanks);
  buffer.groups.erase(buffer.groups.begin() + static_cast<std::ptrdiff_t>(place));
}

// Makes the step's groups agree with one subscription.
void Deal(const State& state, Buffer& buffer, const std::string& name, const Subscriber& subscriber,
          bool missed) {
  const Subscription& terms = subscriber.terms;
  std::optional<std::size_t> place = FindGroup(buffer, name);
  if (!place) {
    if (!Wants(subscriber, buffer)) return;
    place = AddGroup(state, buffer, name, terms.ranks);
    // So that an import does not take it for one that is due.
    if (missed) buffer.groups.back().released.AddAll();
  }
  GroupProgress& group = buffer.groups[*place];
  if (group.subscriber.empty() || group.released.full()) return;
  if (!Wants(subscriber, buffer) && !group.begun()) return RemoveGroup(buffer, *place);
  group.may_skip = terms.max_lag.has_value();
  if (group.released.members.size() == terms.ranks) return;
  // Each rank has another part of the step now, so none has read its own.
  group.released = {std::vector<bool>(terms.ranks)};
  group.since = state.index;
  EndPinsOf(buffer, name, terms.ranks, kMaxRanks);
}

// For the live steps, after the group has joined, changed its terms or left.
void DealAgain(State& state, Stream& stream, const std::string& name) {
  const auto found = stream.subscriptions.groups.find(name);
  for (const auto& [step, generation] : std::map(stream.live)) {
    Buffer& buffer = state.buffers.at(generation);
    const std::optional<std::size_t> had = FindGroup(buffer, name);
    if (found != stream.subscriptions.groups.end()) {
      const bool missed = step < found->second.terms_from && !buffer.awaits_subscriber;
      Deal(state, buffer, name, found->second, missed);
    } else if (had && !buffer.groups[*had].subscriber.empty()) {
      RemoveGroup(buffer, *had);
    }
    const bool awaited = std::exchange(buffer.awaits_subscriber, NobodyAnswersFor(stream, buffer));
    if (!had && !FindGroup(buffer, name) && awaited == buffer.awaits_subscriber) continue;
    ApplyRetirements(stream, buffer);
    state.Reckon(buffer);
    state.Touch(buffer);
    FreeIfReleased(state, buffer);
  }
  SkipPastMaxLag(state, stream);
  UpdateLine(state, stream);
}

// As the newest step that still has a record, and declares it, has it.
const ConsumerGroup* FindDeclared(const State& state, const Stream& stream,
                                  const std::string& name) {
  for (const auto& [steps, buffers] : {std::pair(&stream.live, &state.buffers),
                                       std::pair(&stream.remembered, &state.remembered)}) {
    for (const Generation generation : *steps | std::views::reverse | std::views::values) {
      const Declaration& declaration = buffers->at(generation).declaration();
      if (const auto place = FindGroup(declaration, name)) return &declaration.consumers[*place];
    }
  }
  return nullptr;
}

// The first from `step` on that a consumer could have read.
std::optional<Step> FirstReleasedFrom(const Stream& stream, Step step) {
  std::optional<Step> freed = stream.freed.FirstFrom(step);
  while (freed && (stream.aborted.contains(*freed) || stream.given_up.contains(*freed))) {
    freed = stream.freed.FirstFrom(*freed + 1);
  }
  return freed;
}

// The stream's end, if no live step is of that kind.
Step OldestThat(const State& state, const Stream& stream, const auto& is_of_kind) {
  for (const auto& [step, generation] : stream.live) {
    if (is_of_kind(state.buffers.at(generation))) return step;
  }
  return stream.End();
}

bool HoldsBack(const Buffer& buffer, const std::string& name) {
  const std::optional<std::size_t> place = FindGroup(buffer, name);
  return place && !buffer.groups[*place].released.full();
}

bool HasRetirees(const Stream& stream, const std::string& name) {
  return std::ranges::count(stream.retired, name, &Retiree::group) > 0;
}

Result<Subscriber> Joining(const StreamContext& context, const Subscription& terms) {
  const Stream& stream = context.stream;
  const Step first =
      terms.first_step.value_or(OldestThat(context.state, stream, [&](const Buffer& buffer) {
        return buffer.awaits_subscriber ||
               (terms.from_oldest && !FirstReleasedFrom(stream, buffer.step));
      }));
  const std::optional<Step> gone = FirstReleasedFrom(stream, first);
  if (gone && terms.first_step) {
    return Fail(Code::kAlreadyFreed,
                "{} was already released and freed; a subscription can begin at step {} or later",
                NameOf(context.name, *gone), stream.freed.End());
  }
  return Subscriber{terms, first, gone ? stream.freed.End() : first};
}

Subscriber Changing(const StreamContext& context, const std::string& name, Subscriber subscriber,
                    const Subscription& terms) {
  const Stream& stream = context.stream;
  const Subscription& before = subscriber.terms;
  Step from = OldestThat(context.state, stream,
                         [&](const Buffer& buffer) { return HoldsBack(buffer, name); });
  const bool other_steps = terms.every != before.every || terms.arrays != before.arrays;
  if (other_steps && FirstReleasedFrom(stream, from)) from = stream.freed.End();
  subscriber.terms_from = std::max(subscriber.terms_from, from);
  subscriber.terms = terms;
  return subscriber;
}

// A declaration's word on a group is the model's, which no reader may weaken.
Status CheckAgrees(const StreamContext& context, const ConsumerGroup& declared,
                   const Subscription& terms) {
  if (declared.ranks == terms.ranks && terms.every == 1 && terms.arrays.empty() && !terms.max_lag) {
    return {};
  }
  return Fail(Code::kConflict,
              "the steps of stream {} declare group {} themselves, with {} ranks that take each "
              "step; subscribe under another name, and retire that group if it is not to read",
              Quoted(context.name), Quoted(declared.name), declared.ranks);
}

Status MakeRoomForSubscriber(StreamContext& context, const std::string& name,
                             const Subscriber& next, const Subscriber* before) {
  State& state = context.state;
  const Stream& stream = context.stream;
  if (before == nullptr && stream.subscriptions.groups.size() >= kMaxSubscriptions) {
    return Fail(Code::kTooLarge, "stream {} has {} subscriptions, which is the limit",
                Quoted(context.name), kMaxSubscriptions);
  }
  if (SubscribedGroupMetadata(name, next.terms.ranks) > OwnBudget(state) / 16) {
    return Fail(Code::kTooLarge,
                "the ledger has no room to track {} ranks of group {}; raise the nodes' --memory",
                next.terms.ranks, Quoted(name));
  }
  std::uint64_t takes = MetadataOf(next, name) + (before == nullptr ? GroupSizeMetadata() : 0);
  std::uint64_t frees = before != nullptr ? MetadataOf(*before, name) : 0;
  for (const Generation generation : std::views::values(stream.live)) {
    const Buffer& buffer = state.buffers.at(generation);
    if (!Wants(next, buffer)) continue;
    takes += SubscribedGroupMetadata(name, next.terms.ranks);
    if (buffer.awaits_subscriber) frees += AwaitedGroupMetadata();
    if (const std::optional<std::size_t> place = FindGroup(buffer, name)) {
      frees += SubscribedGroupMetadata(name, buffer.groups[*place].released.members.size());
    }
  }
  const std::uint64_t growth = Excess(takes, frees);
  const auto over = [&] { return Excess(state.metadata_bytes + growth, MetadataBudget(state)); };
  if (growth == 0) return {};
  while (over() > 0 && (ForgetSpare(state, stream) || Borrow(state, over(), 0))) {
  }
  if (over() == 0) return {};
  return Fail(Code::kBackpressure,
              "the ledger has no room for group {} of stream {}; release some steps, or raise the "
              "nodes' --memory",
              Quoted(name), Quoted(context.name));
}

// Ranks that are gone will never take their news.
void KeepOnlyRanks(Stream& stream, const std::string& name, std::uint32_t ranks) {
  ForgetNewsFromRank(stream, name, ranks);
  ForgetGiveUpsFromRank(stream, name, ranks);
}

void EndRetirements(Stream& stream, const std::string& name) {
  std::erase_if(stream.retired, [&](const Retiree& retired) { return retired.group == name; });
}

// For a group that has no subscription there.
bool WasDeclaredWithOtherRanks(const Stream& stream, const std::string& name, std::uint32_t ranks) {
  const auto group = stream.groups.find(name);
  return group != stream.groups.end() && group->second.ranks != ranks;
}

void NoteLeft(Subscriptions& subscriptions, const std::string& name, LogIndex now) {
  auto& left = subscriptions.left;
  left[name] = now;
  if (left.size() <= kMostLeaversNoted) return;
  const auto oldest =
      std::ranges::min_element(left, {}, [](const auto& one) { return one.second; });
  subscriptions.others_left_at = std::max(subscriptions.others_left_at, oldest->second);
  left.erase(oldest);
}

LogIndex& ChangedAt(Subscriptions& subscriptions, const std::string& name) {
  auto& [groups, left, others_left_at, sizes] = subscriptions;
  if (groups.contains(name)) return groups.at(name).changed_at;
  return left.contains(name) ? left.at(name) : others_left_at;
}

// A caller is told how the group stands. An earlier call that had failed must not change that
// later.
void Reaffirm(StreamContext& context, const std::string& name, LogIndex as_of) {
  LogIndex& changed_at = ChangedAt(context.stream.subscriptions, name);
  changed_at = std::max(changed_at, std::min(as_of, context.state.index));
}

Status CheckUnchangedSince(const StreamContext& context, const std::string& name, LogIndex as_of) {
  const LogIndex changed_at = ChangedAt(context.stream.subscriptions, name);
  // A stream that was dormant, or a salvaged one, no longer knows what has happened.
  if (std::max({changed_at, context.stream.recalled_at, context.state.era_began_at}) <= as_of) {
    return {};
  }
  return Fail(Code::kUnavailable, "group {} of stream {} changed during the call; try again",
              Quoted(name), Quoted(context.name));
}

}  // namespace

void FixGroups(State& state, Stream& stream, Buffer& buffer) {
  Subscriptions& subscriptions = stream.subscriptions;
  for (const ConsumerGroup& group : buffer.declaration().consumers) {
    buffer.groups.emplace_back().released.members.resize(group.ranks);
    if (const auto left = subscriptions.left.extract(group.name)) {
      subscriptions.others_left_at = std::max(subscriptions.others_left_at, left.mapped());
    }
  }
  for (const auto& [name, subscriber] : subscriptions.groups) {
    Deal(state, buffer, name, subscriber, /*missed=*/false);
  }
  buffer.groups.shrink_to_fit();
  buffer.awaits_subscriber = NobodyAnswersFor(stream, buffer);
  ApplyRetirements(stream, buffer);
}

void KeepForSubscriber(State& state, Stream& stream, Buffer& buffer, const std::string& name) {
  const auto found = stream.subscriptions.groups.find(name);
  if (found == stream.subscriptions.groups.end() || FindGroup(buffer, name)) return;
  const std::size_t place = AddGroup(state, buffer, name, found->second.terms.ranks);
  buffer.groups[place].may_skip = found->second.terms.max_lag.has_value();
  buffer.awaits_subscriber = false;
  ApplyRetirements(stream, buffer);
  buffer.groups[place].contact = Contact::kHanded;
}

Status Apply(StreamContext& context, Subscribe& subscribe) {
  Stream& stream = context.stream;
  const std::string& name = subscribe.group;
  Subscription& terms = subscribe.terms;
  if (Status valid = CheckSubscription(name, terms); !valid) return valid;
  const std::set<std::string> arrays(terms.arrays.begin(), terms.arrays.end());
  terms.arrays = {arrays.begin(), arrays.end()};

  auto& groups = stream.subscriptions.groups;
  const Subscriber* const before = groups.contains(name) ? &groups.at(name) : nullptr;
  const bool has_workers = before != nullptr && before->workers;
  const bool gains_workers = subscribe.as_worker && !has_workers;
  if (before != nullptr && subscribe.as_worker) terms = before->terms;
  if ((has_workers || gains_workers) && terms.ranks != 1) {
    return Fail(Code::kConflict,
                "group {} of stream {} cannot have both workers and {} ranks; use another name",
                Quoted(name), Quoted(context.name), terms.ranks);
  }
  if (before != nullptr) {
    terms.first_step = before->terms.first_step;
    terms.from_oldest = before->terms.from_oldest;
    context.first_step = before->terms_from;
    if (terms == before->terms && !gains_workers && !HasRetirees(stream, name)) {
      Reaffirm(context, name, subscribe.as_of);
      return {};
    }
  }
  const ConsumerGroup* const declared = FindDeclared(context.state, stream, name);
  Status may = CheckUnchangedSince(context, name, subscribe.as_of);
  if (may && declared != nullptr) may = CheckAgrees(context, *declared, terms);
  if (!may) return may;
  Result<Subscriber> next =
      before != nullptr ? Changing(context, name, *before, terms) : Joining(context, terms);
  if (!next) return Fail(next.error());
  if (Status room = MakeRoomForSubscriber(context, name, *next, before); !room) return room;

  GroupSizes& sizes = stream.subscriptions.sizes;
  if (before != nullptr) {
    next->resized = before->resized || before->terms.ranks != terms.ranks;
  } else {
    // While steps declare the group, its readers go by the model's word, and need state nothing.
    next->resized = sizes.MayHaveHadOther(name, terms.ranks) ||
                    (declared == nullptr && WasDeclaredWithOtherRanks(stream, name, terms.ranks));
  }
  sizes.Note(name, next->resized ? GroupSizes::kSeveral : terms.ranks);
  if (declared == nullptr && (before == nullptr || before->terms.ranks != terms.ranks)) {
    KeepOnlyRanks(stream, name, terms.ranks);
  }
  if (HasRetirees(stream, name)) {
    // They count as having released every step so far.
    next->terms_from = std::max(next->terms_from, stream.End());
    EndRetirements(stream, name);
  }
  next->changed_at = context.state.index;
  context.first_step = next->terms_from;
  NoteSubscriber(stream, {name, terms.ranks}, next->first);
  stream.subscriptions.left.erase(name);
  groups[name] = *std::move(next);
  if (gains_workers) TurnIntoWorkers(context.state, stream, name);
  DealAgain(context.state, stream, name);
  context.Changed();
  return {};
}

Status Apply(StreamContext& context, const Unsubscribe& unsubscribe) {
  Stream& stream = context.stream;
  Subscriptions& subscriptions = stream.subscriptions;
  const std::string& name = unsubscribe.group;
  if (Status named = CheckName("consumer group", name); !named) return named;
  const bool declared = FindDeclared(context.state, stream, name) != nullptr;
  if (!subscriptions.groups.contains(name)) {
    Reaffirm(context, name, unsubscribe.as_of);
    if (subscriptions.left.contains(name)) return {};
    // It may have left, and have been declared since.
    if (declared && subscriptions.others_left_at > unsubscribe.as_of) return {};
    return Fail(Code::kInvalidArgument, "group {} has no subscription to stream {}{}", Quoted(name),
                Quoted(context.name), declared ? ": its steps declare it, so retire it" : "");
  }
  if (Status may = CheckUnchangedSince(context, name, unsubscribe.as_of); !may) return may;

  subscriptions.groups.erase(name);
  NoteLeft(subscriptions, name, context.state.index);
  if (!declared) {
    KeepOnlyRanks(stream, name, 0);
    EndRetirements(stream, name);
  }
  DealAgain(context.state, stream, name);
  context.Changed();
  return {};
}

Status CheckNotLeft(const std::string& name, const Stream& stream, const std::string& group) {
  // One that steps declare too is still among the stream's groups.
  if (!stream.subscriptions.left.contains(group) || stream.groups.contains(group)) return {};
  return Fail(Code::kAborted, "group {} has unsubscribed from stream {}", Quoted(group),
              Quoted(name));
}

Status CheckStatedRanks(const std::string& name, const Stream& stream, const std::string& group,
                        std::uint32_t stated) {
  const auto found = stream.subscriptions.groups.find(group);
  if (found == stream.subscriptions.groups.end()) return {};
  const std::uint32_t ranks = found->second.terms.ranks;
  if (stated == ranks || (stated == 0 && !found->second.resized)) return {};
  if (stated != 0) {
    return Fail(Code::kConflict,
                "group {} of stream {} now has ranks={}, and this caller has ranks={}; a job of "
                "another size must stop, or subscribe with its own and then open new readers",
                Quoted(group), Quoted(name), ranks, stated);
  }
  return Fail(
      Code::kConflict,
      "group {0} of stream {1} has changed its number of ranks to {2}, so each caller must "
      "state its job's size. If that is {2}, add `--ranks {2}` to this command, or have this "
      "client subscribe with ranks={2} and the group's other terms before it opens its "
      "reader{3}. A job of another size must stop",
      Quoted(group), Quoted(name), ranks, ranks == 1 ? " (in ADIOS2, set Subscribe)" : "");
}

bool IsOfPresentJob(const StreamContext& context, const Release& release) {
  const auto passes = [&](std::uint32_t stated) {
    return CheckStatedRanks(context.name, context.stream, release.consumer.group, stated)
        .has_value();
  };
  if (release.ranks == 0) return passes(release.subscribed_ranks);
  // Steps may declare the group with another number than it subscribed with.
  const auto group = context.stream.groups.find(release.consumer.group);
  return passes(release.ranks) ||
         (group != context.stream.groups.end() && group->second.ranks == release.ranks);
}

Status CheckOfPresentRanks(const StreamContext& context, const Buffer& buffer,
                           const GroupProgress& group, const Release& release) {
  const auto& [name, rank] = release.consumer;
  const std::size_t ranks = group.released.members.size();
  if (release.ranks != 0 && release.ranks != ranks) {
    return Fail(Code::kConflict, "group {} has {} ranks for {}, so a job of {} cannot release it",
                Quoted(name), ranks, buffer.Name(), release.ranks);
  }
  if (release.ranks == 0) {
    Status stated = CheckStatedRanks(context.name, context.stream, name, release.subscribed_ranks);
    if (!stated) return stated;
  }
  const LogIndex seen_at = release.opened_at != 0 ? release.opened_at : release.as_of;
  if (group.subscriber.empty() || seen_at >= group.since) return {};
  return Fail(
      Code::kConflict,
      "group {} has subscribed anew, with {} ranks, since consumer {} opened {}: open it again",
      Quoted(name), ranks, rank, buffer.Name());
}

Status NoteRetirement(StreamContext& context, const Retire& retire) {
  const std::string& name = retire.who.group;
  const auto found = context.stream.subscriptions.groups.find(name);
  if (found == context.stream.subscriptions.groups.end()) return {};
  if (!context.stream.retired.contains(retire.who)) {
    if (Status may = CheckUnchangedSince(context, name, retire.as_of); !may) return may;
  }
  found->second.changed_at = context.state.index;
  return {};
}

void RewindSubscriptions(Stream& stream, Step first) {
  for (Subscriber& subscriber : std::views::values(stream.subscriptions.groups)) {
    const Step from = std::max(first, subscriber.terms.first_step.value_or(0));
    subscriber.first = std::min(subscriber.first, from);
    subscriber.terms_from = std::min(subscriber.terms_from, from);
    ForgetSkipsFrom(subscriber.lag, first);
    if (subscriber.workers) ForgetDeliveriesFrom(*subscriber.workers, first);
  }
}

void ForgetWhenChanged(Subscriptions& subscriptions) {
  for (Subscriber& subscriber : std::views::values(subscriptions.groups)) subscriber.changed_at = 0;
  for (LogIndex& left_at : std::views::values(subscriptions.left)) left_at = 0;
  subscriptions.others_left_at = 0;
}

Subscriptions Portable(const Subscriptions& subscriptions) {
  Subscriptions portable{.groups = subscriptions.groups, .left = {}, .sizes = subscriptions.sizes};
  for (Subscriber& subscriber : std::views::values(portable.groups)) {
    subscriber.lag.held.clear();
    if (subscriber.workers) subscriber.workers = Workers{};
  }
  ForgetWhenChanged(portable);
  return portable;
}

bool IsSound(const Subscriptions& portable) {
  return std::ranges::all_of(portable.groups, [](const auto& entry) {
    const auto& [terms, first, terms_from, changed_at, lag, workers, resized] = entry.second;
    return CheckSubscription(entry.first, terms) && std::ranges::is_sorted(terms.arrays) &&
           first <= terms_from && lag.held.empty() && lag.untold.Sound() &&
           std::ranges::all_of(std::views::values(lag.told_with), &StepSet::Sound) &&
           (!workers || terms.ranks == 1);
  });
}

void ImportSubscriptions(State& state, Stream& stream, const Stream& record, bool took_record) {
  const Subscriptions& portable = record.subscriptions;
  stream.subscriptions.sizes.NoteAll(portable.sizes);
  for (const auto& [name, here] : stream.subscriptions.groups) {
    if (!portable.groups.contains(name) &&
        WasDeclaredWithOtherRanks(record, name, here.terms.ranks)) {
      stream.subscriptions.sizes.Note(name, GroupSizes::kSeveral);
    }
  }
  if (took_record) {
    for (const auto& [name, here] : stream.subscriptions.groups) EndRetirements(stream, name);
  }
  for (const auto& [name, exported] : portable.groups) {
    if (stream.subscriptions.left.contains(name)) continue;
    const auto [entry, is_new] = stream.subscriptions.groups.try_emplace(name, exported);
    Subscriber& subscriber = entry->second;
    // A reader that has started before the import is owed what it was in the other cluster.
    if (took_record) {
      subscriber.lag = exported.lag;
      subscriber.first = exported.first;
      subscriber.terms_from = exported.terms_from;
    }
    if (!is_new) continue;
    subscriber.changed_at = state.index;
    DealAgain(state, stream, name);
  }
  for (auto& [name, subscriber] : stream.subscriptions.groups) {
    subscriber.resized |= stream.subscriptions.sizes.MayHaveHadOther(name, subscriber.terms.ranks);
    NoteSubscriber(stream, {name, subscriber.terms.ranks}, subscriber.first);
  }
}

std::vector<SubscriptionStatus> StatusOfSubscriptions(const State& state, const Stream& stream) {
  std::vector<SubscriptionStatus> all;
  for (const auto& entry : stream.subscriptions.groups) {
    const Subscriber& subscriber = entry.second;
    const auto held = [&](Generation generation) {
      return HoldsBack(state.buffers.at(generation), entry.first);
    };
    all.push_back({.group = entry.first,
                   .terms = subscriber.terms,
                   .first_step = subscriber.terms_from,
                   .held_steps = static_cast<std::uint64_t>(
                       std::ranges::count_if(std::views::values(stream.live), held)),
                   .skipped_steps = subscriber.lag.skipped_steps,
                   .workers = subscriber.workers.has_value()});
  }
  return all;
}

}  // namespace sluice::core
