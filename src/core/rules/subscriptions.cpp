#include "core/rules/subscriptions.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/line.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/cluster/disk_copies.h"
#include "core/records/metadata.h"
#include "core/steps/group_ranks.h"
#include "core/steps/groups.h"
#include "core/steps/lifecycle.h"
#include "core/steps/skips.h"
#include "core/steps/waiting.h"
#include "core/steps/workers.h"
#include "core/streams/array_names.h"
#include "core/streams/gaps.h"
#include "core/streams/give_ups.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostLeaversNoted = 64;

// A rewind may have discarded every record of the steps that declare it.
bool WasInLastDeclaration(const Stream& stream, const std::string& name) {
  const auto group = stream.news.groups.find(name);
  return group != stream.news.groups.end() && group->second.declared_at != 0 &&
         group->second.declared_at == stream.newest.declared_at;
}

// The stream's end, if no live step is of that kind.
Step OldestThat(const State& state, const Stream& stream, const auto& is_of_kind) {
  for (const auto& [step, generation] : stream.steps.live) {
    if (is_of_kind(state.steps.at(generation))) return step;
  }
  return stream.End();
}

bool HoldsBack(const StagedStep& staged, const std::string& name) {
  const std::optional<std::size_t> place = FindGroup(staged, name);
  return place && !staged.holders.groups[*place].released.full();
}

bool HasRetirees(const Stream& stream, const std::string& name) {
  return std::ranges::count(stream.readers.retired, name, &Retiree::group) > 0;
}

Result<Subscriber> Joining(const StreamContext& context, const Subscription& terms) {
  const Stream& stream = context.stream;
  std::optional<Step> gap;
  const auto is_past_all_gaps = [&](Step step) {
    if (gap < step) gap = FirstReleasedFrom(stream, step, terms.every);
    return !gap;
  };
  const Step first =
      terms.first_step.value_or(OldestThat(context.state, stream, [&](const StagedStep& staged) {
        return staged.holders.awaits_subscriber ||
               (terms.from_oldest && is_past_all_gaps(staged.step));
      }));
  const std::optional<Step> gone = FirstReleasedFrom(stream, first, terms.every);
  if (gone && terms.first_step) {
    return Fail(Code::kAlreadyFreed,
                "{} was already released and freed; a subscription can begin at step {} or later",
                NameOf(context.name, *gone), stream.history.freed.End());
  }
  return Subscriber{terms, first, gone ? stream.history.freed.End() : first};
}

Subscriber Changing(const StreamContext& context, const std::string& name, Subscriber subscriber,
                    const Subscription& terms) {
  const Stream& stream = context.stream;
  const Subscription& before = subscriber.terms;
  Step from = OldestThat(context.state, stream,
                         [&](const StagedStep& staged) { return HoldsBack(staged, name); });
  const bool other_steps = terms.every != before.every || terms.arrays != before.arrays;
  if (other_steps && FirstReleasedFrom(stream, from, terms.every))
    from = stream.history.freed.End();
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
  bool awaited = false;
  for (const Generation generation : std::views::values(stream.steps.live)) {
    const StagedStep& staged = state.steps.at(generation);
    awaited = awaited || HoldsBack(staged, name) ||
              (staged.holders.awaits_subscriber && next.first <= staged.step);
    if (!Wants(next, staged)) continue;
    takes += SubscribedGroupMetadata(name, next.terms.ranks);
    if (staged.holders.awaits_subscriber) frees += AwaitedGroupMetadata();
    if (const std::optional<std::size_t> place = FindGroup(staged, name)) {
      frees += SubscribedGroupMetadata(name, staged.holders.groups[*place].released.members.size());
    }
  }
  if (MakeRoomForSubscription(state, stream, Excess(takes, frees), awaited)) return {};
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
  std::erase_if(stream.readers.retired,
                [&](const Retiree& retired) { return retired.group == name; });
}

// For a group that has no subscription there.
bool WasDeclaredWithOtherRanks(const Stream& stream, const std::string& name, std::uint32_t ranks) {
  const auto group = stream.news.groups.find(name);
  return group != stream.news.groups.end() && group->second.ranks != ranks;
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
  auto& [groups, left, others_left_at, sizes, waiting, arrays_had] = subscriptions;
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
  if (std::max({changed_at, context.stream.late.recalled_at, context.state.era_began_at}) <=
      as_of) {
    return {};
  }
  return Fail(Code::kUnavailable, "group {} of stream {} changed during the call; try again",
              Quoted(name), Quoted(context.name));
}

}  // namespace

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
    if (!subscribe.as_worker && terms == before->terms) groups.at(name).has_default_terms = false;
    if (terms == before->terms) groups.at(name).is_provisional &= subscribe.is_provisional;
    if (terms == before->terms && !gains_workers &&
        (subscribe.as_worker || !HasRetirees(stream, name))) {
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
  const bool ends_waits = before == nullptr && NamesItsStart(terms);
  if (before == nullptr && !ends_waits) {
    if (Status safe = CheckSparesWaiting(context.state, stream, name, *next); !safe) return safe;
  }
  if (Status room = MakeRoomForSubscriber(context, name, *next, before); !room) return room;

  GroupSizes& sizes = stream.subscriptions.sizes;
  if (before != nullptr) {
    next->has_default_terms &= subscribe.as_worker;
    next->is_provisional &= subscribe.is_provisional;
    next->resized = before->resized || before->terms.ranks != terms.ranks;
  } else {
    next->has_default_terms = subscribe.as_worker && terms == Subscription{};
    next->is_provisional = subscribe.is_provisional;
    next->has_rejoined = sizes.MayHaveHadOther(name, GroupSizes::kNone);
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
  if (before == nullptr && !terms.arrays.empty()) next->arrays_seen = ArraysSeen::kNoStepYet;
  if (before != nullptr && terms.arrays != before->terms.arrays) {
    next->arrays_seen = ArraysSeen::kNoStepYet;
  }
  next->changed_at = context.state.index;
  context.first_step = next->terms_from;
  // One that steps have named has had the word of each loss.
  if (!stream.news.groups.contains(name)) TellOfEarlierGaps(stream, name, next->first);
  NoteSubscriber(stream, {name, terms.ranks}, next->first);
  stream.subscriptions.left.erase(name);
  groups[name] = *std::move(next);
  if (gains_workers) TurnIntoWorkers(context.state, stream, name);
  DealAgain(context.state, stream, name, ends_waits);
  MakeEntryDue(context.state, stream);
  context.Changed();
  return {};
}

Status Apply(StreamContext& context, const Unsubscribe& unsubscribe) {
  Stream& stream = context.stream;
  Subscriptions& subscriptions = stream.subscriptions;
  const std::string& name = unsubscribe.group;
  if (Status named = CheckName("consumer group", name); !named) return named;
  const bool declared =
      WasInLastDeclaration(stream, name) || FindDeclared(context.state, stream, name) != nullptr;
  if (!subscriptions.groups.contains(name)) {
    Reaffirm(context, name, unsubscribe.as_of);
    if (subscriptions.left.contains(name)) return {};
    // It may have left, and have been declared since.
    const bool has_left = subscriptions.others_left_at > unsubscribe.as_of ||
                          subscriptions.sizes.MayHaveHadOther(name, GroupSizes::kNone);
    if (declared && has_left) return {};
    return Fail(Code::kInvalidArgument, "group {} has no subscription to stream {}{}", Quoted(name),
                Quoted(context.name), declared ? ": its steps declare it, so retire it" : "");
  }
  if (Status may = CheckUnchangedSince(context, name, unsubscribe.as_of); !may) return may;

  subscriptions.groups.erase(name);
  NoteLeft(subscriptions, name, context.state.index);
  if (stream.claims.contains(name)) stream.claims.at(name).binds = false;
  if (!declared) {
    KeepOnlyRanks(stream, name, 0);
    EndRetirements(stream, name);
  }
  DealAgain(context.state, stream, name);
  MakeEntryDue(context.state, stream);
  context.Changed();
  return {};
}

Status CheckOpenedSinceDealt(const StagedStep& staged, const GroupProgress& group,
                             const Release& release) {
  const auto& [name, rank] = release.consumer;
  const std::size_t ranks = group.released.members.size();
  const LogIndex seen_at = release.opened_at != 0 ? release.opened_at : release.as_of;
  if (group.subscriber.empty() || seen_at >= group.since) return {};
  return Fail(
      Code::kConflict,
      "group {} has subscribed anew, with {} ranks, since consumer {} opened {}: open it again",
      Quoted(name), ranks, rank, staged.Name());
}

Status NoteRetirement(StreamContext& context, const Retire& retire) {
  const std::string& name = retire.who.group;
  const auto found = context.stream.subscriptions.groups.find(name);
  if (found == context.stream.subscriptions.groups.end()) return {};
  if (!context.stream.readers.retired.contains(retire.who)) {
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

void ImportLeavers(Stream& stream, const Stream& record) {
  Subscriptions& here = stream.subscriptions;
  for (const auto& [name, left_at] : record.subscriptions.left) {
    if (!here.groups.contains(name) && here.left.size() < kMostLeaversNoted)
      here.left.emplace(name, left_at);
  }
}

void ImportSubscriptions(State& state, Stream& stream, const Stream& record, bool took_record) {
  const Subscriptions& portable = record.subscriptions;
  stream.subscriptions.sizes.NoteAll(portable.sizes);
  NoteArrayNames(stream, record);
  for (const auto& [name, here] : stream.subscriptions.groups) {
    if (!portable.groups.contains(name) &&
        WasDeclaredWithOtherRanks(record, name, here.terms.ranks)) {
      stream.subscriptions.sizes.Note(name, GroupSizes::kSeveral);
    }
  }
  if (took_record) {
    for (const auto& [name, here] : stream.subscriptions.groups) {
      EndRetirements(stream, name);
      NoteLatestRanks(stream, name, here.terms.ranks);
    }
  }
  for (const auto& [name, exported] : portable.groups) {
    if (HasLeftHere(stream.subscriptions.left, name)) continue;
    stream.subscriptions.left.erase(name);
    const auto [entry, is_new] = stream.subscriptions.groups.try_emplace(name, exported);
    Subscriber& subscriber = entry->second;
    subscriber.is_provisional &= exported.is_provisional;
    const bool takes_terms =
        std::exchange(subscriber.has_default_terms, false) && exported.terms.ranks == 1;
    if (takes_terms) subscriber.terms = exported.terms;
    // A reader that has started before the import is owed what it was in the other cluster.
    if (took_record) {
      subscriber.lag = exported.lag;
      if (subscriber.arrays_seen != ArraysSeen::kYes &&
          subscriber.terms.arrays == exported.terms.arrays) {
        subscriber.arrays_seen = exported.arrays_seen;
      }
      const Step stated =
          is_new || takes_terms ? kMaxStep : subscriber.terms.first_step.value_or(kMaxStep);
      subscriber.first = std::min(exported.first, stated);
      subscriber.terms_from = std::min(exported.terms_from, stated);
    }
    if (exported.workers && !subscriber.workers && subscriber.terms.ranks == 1 &&
        (took_record || !subscriber.has_rejoined)) {
      TurnIntoWorkers(state, stream, name);
    }
    if (!is_new && !takes_terms) continue;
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
      return HoldsBack(state.steps.at(generation), entry.first);
    };
    all.push_back({.group = entry.first,
                   .terms = subscriber.terms,
                   .first_step = subscriber.terms_from,
                   .held_steps = static_cast<std::uint64_t>(
                       std::ranges::count_if(std::views::values(stream.steps.live), held)),
                   .skipped_steps = subscriber.lag.skipped_steps,
                   .workers = subscriber.workers.has_value(),
                   .set_aside = StepsSetAside(state, stream, entry.first)});
  }
  return all;
}

}  // namespace sluice::core
