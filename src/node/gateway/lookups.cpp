#include "node/gateway/lookups.h"

#include "base/text.h"
#include "core/admission/deal_pace.h"
#include "core/budget/dormancy.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/recovery/salvage.h"
#include "core/recovery/withheld_steps.h"
#include "core/rules/imports.h"
#include "core/rules/subscriptions.h"
#include "core/steps/fixed_arrays.h"
#include "core/steps/group_ranks.h"
#include "core/steps/lists.h"
#include "core/steps/losses.h"
#include "core/steps/repeats.h"
#include "core/steps/runs.h"
#include "core/steps/series.h"
#include "core/steps/skips.h"
#include "core/steps/suspects.h"
#include "core/steps/verdicts.h"
#include "core/steps/workers.h"
#include "core/streams/attempts.h"
#include "core/streams/early_pins.h"
#include "core/streams/give_ups.h"
#include "core/streams/news.h"
#include "core/streams/order.h"
#include "core/streams/origin.h"
#include "core/streams/read_marks.h"
#include "core/streams/roster.h"
#include "core/windows/backlog.h"
#include "core/windows/promise.h"
#include "core/windows/thrift.h"
#include "node/gateway/images.h"
#include "node/gateway/plan_room.h"
#include "protocol/declaration.h"

namespace sluice::node {
namespace {

bool HasHeardOfLoss(const core::Stream& stream, const wire::Open& open) {
  const std::optional<Step> heard = core::UnlessOutdated(stream, open.lost_from, open.gaps_told);
  return stream.loss && stream.loss->ToldBy(heard, open.pin.consumer.group);
}

void MentionDoubt(const core::State& state, const core::Stream& stream, Error& loss) {
  const auto& live = stream.steps.live;
  // An import's record wakes the readers before its steps say whether they are.
  const auto due = stream.origin ? stream.origin->steps.FirstFrom(0) : std::nullopt;
  if (live.empty() && stream.loss && due && core::ComesByImport(stream, *due) &&
      !stream.history.freed.Has(*due)) {
    loss.message +=
        ". The steps that an import has yet to bring may be in doubt, which `sluice import` says "
        "of each";
  }
  if (live.empty() || !core::IsInDoubt(state, state.steps.at(live.begin()->second))) return;
  loss.message += fmt::format(
      ". The steps that the other nodes had, from {} on, can be read but are in doubt: the lost "
      "voters may have released, aborted or rewound them",
      live.begin()->first);
}

// The group's news goes to one worker only. The others hear before they take such a step, since an
// open that failed afterwards would count as a delivery. A script's cannot call again, so for it
// the group's confirmation stands.
Status CheckWorkerKnowsOfDoubt(const core::State& state, const core::Stream& stream,
                               const wire::Open& open, const core::StagedStep& staged) {
  const core::Consumer& consumer = open.pin.consumer;
  if (!stream.loss || !core::IsInDoubt(state, staged) ||
      !core::LossTellsOfDoubt(state, staged, consumer.group) || HasHeardOfLoss(stream, open) ||
      (open.of_script && core::KnowsOfLoss(*stream.loss, consumer))) {
    return {};
  }
  return Fail({Code::kDataLost,
               fmt::format("{} is in doubt, since the ledger's lost voters may have released, "
                           "aborted or rewound it. To take such steps anyway, call again with this "
                           "worker, or run `sluice forget`",
                           staged.Name()),
               stream.loss->FirstFor(consumer.group)});
}

// Searches a stream, also one that is dormant or to which nothing has happened.
template <class Search>
Result<const core::StagedStep*> WithStream(const core::State& state, const std::string& name,
                                           Search search) {
  if (Status served = core::CheckServed(state, name); !served) return Fail(served.error());
  if (const core::Stream* stream = state.FindStream(name)) return search(*stream);
  return search(core::Recall(state, name));
}

// The same for a step that is to be opened.
template <class Search>
Result<const core::StagedStep*> SearchToOpen(const core::State& state, const std::string& name,
                                             Search search) {
  return WithStream(state, name, [&](const core::Stream& stream) {
    return search(stream).and_then([&](const core::StagedStep* staged) {
      return core::CheckNotSuspected(state, stream, *staged).map([&] { return staged; });
    });
  });
}

// The same on behalf of a caller in `epoch`; `step` is as for CheckEpoch.
template <class Search>
Result<const core::StagedStep*> SearchStream(const core::State& state, const std::string& name,
                                             core::Epoch epoch, std::optional<core::Life> life,
                                             std::optional<Step> step, Search search) {
  return WithStream(state, name, [&](const core::Stream& stream) {
    if (step) epoch = core::EpochForStep(state, stream, epoch, *step);
    return core::CheckLife(name, stream, epoch, life)
        .and_then([&] { return core::CheckEpoch(name, stream, epoch, step); })
        .and_then([&] { return search(stream); });
  });
}

bool HasPut(const core::StagedStep& staged, const wire::Outline& put) {
  const std::optional<core::Tiling::Tile> tile = staged.tiles().Find(put.layout);
  return tile && staged.PutAt(tile->slot);
}

// The ledger will find that the put is a repeat, or refuse it, whatever its bytes are.
bool NeedsNoBytes(const core::StagedStep& staged, const wire::Outline& put) {
  return HasPut(staged, put) || put.bytes > staged.expected_bytes - staged.contents.written_bytes;
}

// The same for a put in a series. That takes a search, so only a put that would be held up asks.
bool RepeatsSeries(const core::StagedStep& staged, const wire::Begin& begin) {
  return begin.outline && core::HasInSeries(staged, begin.participant, begin.outline->layout);
}

// Then it is for the ledger to judge. That has no clock, so a seal that is to wait does so here.
bool MayAddNothing(const core::StagedStep& staged, const wire::Begin& begin,
                   const core::Putter& putter, const core::Objection& objection) {
  if (staged.repeats.awaited || (putter.unnamed_script && core::IsMixed(staged))) return true;
  if (begin.seals && objection.patience > Timeout()) return false;
  if (begin.outline) return NeedsNoBytes(staged, *begin.outline) || RepeatsSeries(staged, begin);
  if (!begin.declare.declaration)
    return std::ranges::count(staged.contents.puts, putter.rank, &core::Put::participant) > 0;
  return !begin.seals && std::ranges::all_of(begin.shared, [&](std::uint32_t array) {
    return staged.contents.shared.contains(array);
  });
}

// Whether the writer must hear what its rank has put, before it can know how to cut its put.
bool ListsPuts(const core::StagedStep& staged, const wire::Begin& begin) {
  const Rank rank = begin.participant;
  return staged.declared_at <= begin.lists_if_declared_by &&
         std::ranges::any_of(staged.declaration().arrays, &ArraySpec::fixed) &&
         (core::HasSealed(staged, rank) ||
          std::ranges::count(staged.contents.puts, rank, &core::Put::participant) > 0);
}

// Whether the ranks' first puts would all be granted in the same way.
bool GrantsAlike(const core::Stream& stream, const core::StagedStep& staged) {
  if (staged.fill.late || core::OutrunsReservation(staged)) return false;
  Rank leased = 0;
  for (const auto& [first, page] : stream.writers.leases.pages) {
    for (const core::Leases::Entry& entry : page.entries)
      leased += entry.token != Token{} && first + entry.place < staged.declaration().participants;
  }
  return leased == staged.declaration().participants;
}

wire::RankPuts PutsOf(const core::StagedStep& staged, Rank rank) {
  wire::RankPuts puts{core::HasSealed(staged, rank), core::LayoutsOf(staged, rank)};
  const std::optional<core::FixedParts>& parts = staged.contents.fixed_parts;
  if (parts || puts.layouts.empty()) puts.fixed.emplace();
  if (!parts) return puts;
  for (const auto& [put, sum] : parts->puts) {
    if (staged.contents.puts[put].participant == rank)
      puts.fixed->emplace(core::LayoutAt(staged, put).low, sum);
  }
  return puts;
}

}  // namespace

Result<const core::StagedStep*> Lookups::StagedStepFor(const wire::Begin& begin) const {
  return SearchStream(state_, begin.stream, begin.epoch, begin.life, {},
                      [&](const core::Stream& stream) {
                        return core::StepToWrite(state_, begin.stream, stream, begin.declare.step);
                      });
}

std::optional<core::Objection> Lookups::ObjectionTo(const wire::Begin& begin) const {
  std::optional<core::Objection> objection;
  const Rank rank = begin.participant;
  const Step step = begin.declare.step;
  const auto judge = [&](const core::Stream& stream) -> Result<const core::StagedStep*> {
    const core::StagedStep* const staged = state_.FindLive(stream, step);
    core::Putter putter = core::ActingIn(staged, core::PutterOf(stream, rank, begin.author));
    putter.only_fixed = begin.only_fixed && !begin.seals;
    if (Status owns = core::CheckOwner(begin.stream, stream, rank, begin.author.tenure); !owns) {
      objection = {std::move(owns.error())};
    } else if (staged != nullptr ? staged->epoch == begin.epoch && staged->sealed.Lacks(rank)
                                 : !stream.history.freed.Has(step)) {
      // Without its lease, only the commit tells the writer's run.
      if (begin.author.tenure != 0 && putter.opened_at == 0) return staged;
      objection = core::ObjectionTo(state_, stream, step, putter);
      if (objection && staged != nullptr &&
          (MayAddNothing(*staged, begin, putter, *objection) || ListsPuts(*staged, begin))) {
        objection.reset();
      }
    }
    return staged;
  };
  // A writer of another epoch is refused for that.
  std::ignore = SearchStream(state_, begin.stream, begin.epoch, begin.life, {}, judge);
  return objection;
}

Result<const core::StagedStep*> Lookups::StagedStepFor(const wire::Open& open,
                                                       std::uint32_t races_lost) const {
  const core::Consumer& consumer = open.pin.consumer;
  return SearchToOpen(state_, open.stream, [&](const core::Stream& stream) {
    Status told = core::CheckHeard(open.stream, stream, open.epoch, consumer);
    if (!told && (core::LostNothingSince(state_, stream, open.epoch) ||
                  core::PastLeap(stream.epochs, open.epoch) != open.epoch)) {
      told.error().step.reset();
    }
    if (core::PredatesImport(stream, open.epoch, consumer, open.worker)) {
      told = Fail(Code::kDataLost, "the stream was imported");
    }
    // A loss is told before the rewinds that followed it.
    if (open.next_after && !HasHeardOfLoss(stream, open) &&
        (told || told.error().code == Code::kRewound)) {
      told = core::CheckNoGap(open.stream, stream, consumer).and_then([&] { return told; });
    }
    if (!told && told.error().code == Code::kDataLost) MentionDoubt(state_, stream, told.error());
    // An old job must not take the news that is due to the new one.
    if (!told && told.error().step) {
      told = core::CheckMayTakeNews(open.stream, stream, consumer.group, open.ranks).and_then([&] {
        return told;
      });
    }
    told = core::CheckStatedRanks(open.stream, stream, consumer.group, open.ranks).and_then([&] {
      return told;
    });
    told =
        core::CheckLife(open.stream, stream, open.epoch, open.life).and_then([&] { return told; });
    const bool is_worker = open.role != wire::ReaderRole::kRank && open.next_after;
    if (told) told = core::CheckRole(open.stream, stream, consumer.group, is_worker);
    if (told && open.seen_marks && open.next_after) {
      told = core::CheckMarksSeen(stream, consumer, *open.seen_marks, *open.next_after);
    }
    if (told && open.of_script && open.next_after && !is_worker) {
      told = core::CheckScriptNotDisplaced(open.stream, stream, consumer);
    }
    Result<const core::StagedStep*> found = told.and_then([&] {
      if (is_worker) {
        return core::NextToTake(state_, open.stream, stream,
                                {consumer, open.pin.token, open.pin.session, *open.next_after,
                                 open.known_incomplete, open.role == wire::ReaderRole::kWorker,
                                 races_lost, &open.dropped, open.limits, open.doubted});
      }
      return open.next_after
                 ? core::NextToRead(state_, open.stream, stream, consumer, *open.next_after,
                                    open.known_incomplete, !open.resumes)
                 : core::StepToRead(state_, open.stream, stream, open.pin.step, consumer);
    });
    if (!told) return found;
    if (found && is_worker) {
      found = CheckWorkerKnowsOfDoubt(state_, stream, open, **found).map([&] { return *found; });
      if (!found) return found;
    }
    // What Next passes over may have been released by a job of another size.
    const Step next = found ? (*found)->step : kMaxStep;
    return core::CheckDealtToReader(state_, stream, consumer.group, open.ranks,
                                    open.next_after ? 0 : open.pin.step,
                                    open.next_after ? next : open.pin.step, open.began_at)
        .and_then([&] {
          const bool ends = open.next_after && !found && found.error().code == Code::kEndOfStream;
          return ends ? core::CheckNotReplaced(state_, open.stream, stream, consumer.group,
                                               open.ranks)
                      : Status();
        })
        .and_then([&] { return found; });
  });
}

std::optional<std::pair<Generation, Duration>> Lookups::RoomAwaitedBy(
    const wire::Open& open) const {
  // Other groups that free a step in this time are only slower, and flash would slow them more.
  constexpr Duration kPatienceWithOtherGroups = 3s;
  const core::Stream* stream = state_.FindStream(open.stream);
  if (stream == nullptr || !stream->room.in_line.value) return std::nullopt;
  const Generation awaited = *stream->room.in_line.value;
  const core::StagedStep& oldest = *core::OldestInWindow(state_, *stream);
  if (state_.steps.at(awaited).step > open.pin.step || oldest.step >= open.pin.step) {
    return std::nullopt;
  }
  if (core::StepToRead(state_, open.stream, *stream, oldest.step, open.pin.consumer)) {
    return std::pair(awaited, Duration());
  }
  const auto group = core::FindGroup(oldest, open.pin.consumer.group);
  if (group && !oldest.holders.groups[*group].released.full()) return std::nullopt;
  return std::pair(awaited, kPatienceWithOtherGroups);
}

std::optional<Step> Lookups::GivenUpBeforeRewind(const wire::Open& open) const {
  if (!open.next_after || open.known_incomplete.empty()) return std::nullopt;
  const core::Stream* const stream = state_.FindStream(open.stream);
  if (stream == nullptr || stream->epochs.rewinds.empty()) return std::nullopt;
  for (const Step step : open.known_incomplete) {
    if (step >= stream->epochs.rewinds.back().first) break;
    if (core::IsUntold(*stream, step, open.pin.consumer)) return step;
  }
  return std::nullopt;
}

// The newest are left, since a late release of one is judged by the reader's note of its open.
std::vector<Step> Lookups::EndedAmong(const wire::Open& open,
                                      const core::StagedStep& staged) const {
  constexpr std::size_t kLeft = 64;
  std::vector<Step> ended;
  if (!open.next_after || open.next_after->size() < 2 * kLeft) return ended;
  const core::StepSet& freed = StreamOf(staged).history.freed;
  const auto& live = StreamOf(staged).steps.live;
  std::ranges::copy_if(*open.next_after, std::back_inserter(ended),
                       [&](Step step) { return !live.contains(step) && freed.Has(step); });
  ended.resize(ended.size() - std::min(ended.size(), kLeft));
  return ended;
}

bool Lookups::KnowsOfDoubt(const wire::Open& open, const core::StagedStep& staged) const {
  const core::Stream& stream = StreamOf(staged);
  return stream.loss && core::LossTellsOfDoubt(state_, staged, open.pin.consumer.group) &&
         (open.next_after || HasHeardOfLoss(stream, open) ||
          core::KnowsOfLoss(*stream.loss, open.pin.consumer));
}

std::uint32_t Lookups::DeliveryFor(const wire::Open& open, const core::StagedStep& staged) const {
  if (open.role == wire::ReaderRole::kRank) return 1;
  return core::DeliveriesOf(state_, staged, open.pin.consumer.group);
}

std::optional<Step> Lookups::StepToPinEarly(const wire::Open& open) const {
  const core::Stream* stream = state_.FindStream(open.stream);
  if (stream == nullptr || !core::MayPinEarly(state_, *stream, open.pin.consumer)) return {};
  return open.next_after ? core::LikelyNextStep(*stream) : open.pin.step;
}

Status Lookups::CheckLoss(Generation generation) const {
  const core::StagedStep* staged = state_.FindStep(generation);
  if (staged == nullptr) return Fail(Code::kAlreadyFreed, "the step ended while it was being read");
  return core::CheckNoCopiesLeft(state_, *staged);
}

Result<const core::StagedStep*> Lookups::StagedStepFor(const wire::Observe& observe) const {
  return SearchToOpen(state_, observe.stream, [&](const core::Stream& stream) {
    const auto after = observe.life == stream.life ? observe.after : std::nullopt;
    return observe.step ? core::StepToRead(state_, observe.stream, stream, *observe.step, {})
                        : core::NewestToObserve(state_, observe.stream, stream, after);
  });
}

Result<const core::StagedStep*> Lookups::StagedStepFor(const wire::Locate& locate) const {
  const wire::Pin& pin = locate.pin;
  return SearchStream(state_, locate.stream, locate.epoch, locate.life, pin.step,
                      [&](const auto& stream) {
                        return core::StepToRead(state_, locate.stream, stream, pin.step,
                                                pin.consumer);
                      })
      .map_error([&](Error error) {
        const core::Stream* const stream = state_.FindStream(locate.stream);
        if (error.code == Code::kDataLost && stream != nullptr)
          MentionDoubt(state_, *stream, error);
        return error;
      });
}

std::uint64_t Lookups::FingerprintOf(Generation generation) const {
  if (const core::StagedStep* const live = FindLive(generation)) return live->fingerprint;
  const auto freed = state_.remembered.find(generation);
  return freed != state_.remembered.end() ? freed->second.fingerprint : 0;
}

std::optional<wire::Reply::What> Lookups::GrantFor(const core::StagedStep& staged,
                                                   const wire::Begin& begin) const {
  // Only an importer has its declaration.
  if (staged.origin && !begin.declare.declaration) return core::WasImported(staged);
  if (Status known = core::CheckParticipant(staged, begin.participant); !known) {
    return std::move(known.error());
  }
  if (ListsPuts(staged, begin)) {
    wire::Grant listing{.repeat_only = true, .rank_puts = PutsOf(staged, begin.participant)};
    if (!begin.declare.declaration) listing.declaration = staged.declaration();
    return listing;
  }
  const bool closed = staged.sealed.Has(begin.participant) || staged.epoch != begin.epoch;
  wire::Grant grant{
      .repeat_only = closed || (begin.outline && NeedsNoBytes(staged, *begin.outline)),
      .generation = staged.generation,
      .index = state_.index,
      .may_be_repeat = !begin.outline && !staged.contents.puts.empty(),
      .fingerprint = staged.fingerprint};
  Status fits;
  if (!grant.repeat_only && begin.outline) {
    fits = core::CheckStillFits(state_, staged, begin.outline->bytes, begin.unrefused);
  }
  const bool waits = core::PutsWait(staged);
  if (!grant.repeat_only && (!fits || waits)) grant.repeat_only = RepeatsSeries(staged, begin);
  if (!grant.repeat_only && !fits) {
    if (!IsRetryable(fits.error().code)) return std::move(fits.error());
    return wire::Grant{.refusal = std::move(fits.error())};  // Waiting alone would not help.
  }
  // A step that has expired is woken first, also by a repeat of a rank that has yet to seal.
  const bool wakes =
      staged.fill.expired ||
      (staged.fill.late && core::IsBackFromLateness(StreamOf(staged), staged, begin.participant));
  if (!closed && (waits ? !grant.repeat_only : wakes)) return std::nullopt;
  grant.lease_dropped = !grant.repeat_only && begin.author.tenure != 0 &&
                        core::LacksLease(StreamOf(staged), begin.participant);
  grant.backlogged = !grant.repeat_only && !begin.parcel && core::JoinsBacklog(state_, staged);
  if (!grant.repeat_only && !begin.parcel) {
    grant.cut_finely =
        core::MustCutFinely(state_, staged, begin.outline ? begin.outline->bytes : 0);
    grant.use_shunned = MustUseEveryHost();
  }
  grant.counted_fixed = core::HasCountedFixed(StreamOf(staged));
  if (begin.for_host && !grant.repeat_only && GrantsAlike(StreamOf(staged), staged))
    grant.common_since = staged.declared_at;
  if (!begin.declare.declaration) grant.declaration = staged.declaration();
  return grant;
}

bool Lookups::MustUseEveryHost() const {
  const std::pair now(state_.index, state_.outcomes_hash);
  if (std::exchange(every_host_at_, now) != now) every_host_ = core::MustUseEveryHost(state_);
  return every_host_;
}

core::Waits& Lookups::waits() const {
  const std::pair now(state_.index, state_.outcomes_hash);
  if (std::exchange(waits_at_, now) == now && waits_) return *waits_;
  if (!core::HasManyStreams(state_)) return waits_.emplace(state_);
  if (holders_at_ == 0 || state_.index - holders_at_ > core::EntriesPerDeal(state_)) {
    holders_ = core::Waits(state_).Holders();
    holders_at_ = state_.index;
  }
  return waits_.emplace(core::Waits::Roughly(state_, holders_));
}

bool Lookups::IsFinished(const std::string& name) const {
  const core::Stream* stream = state_.FindStream(name);
  return stream == nullptr || stream->Finished();
}

Error Lookups::NoRoom(const core::StagedStep& staged) const {
  return {Code::kBackpressure, fmt::format("{} has no room yet: {}; try again later", staged.Name(),
                                           waits().Of(staged).words)};
}

wire::Opened Lookups::OpenedOf(const core::StagedStep& staged, const Digest& known_declaration,
                               const core::Layout& expected) const {
  wire::Opened opened{.step = staged.step,
                      .index = state_.index,
                      .declaration = {core::ShownDigest(staged)},
                      .listed_cut = core::ListedCutOf(staged),
                      .put_in = staged.epoch,
                      .epoch = state_.streams.at(staged.stream).epoch(),
                      .generation = staged.generation,
                      .shared = staged.contents.shared,
                      .fingerprint = staged.fingerprint,
                      .life = StreamOf(staged).life,
                      .vouched_since = state_.vouched_since,
                      .fixed_sum = staged.contents.fixed_sum};
  if (core::IsInDoubt(state_, staged)) opened.doubted_since = core::DoubtedSince(state_);
  if (opened.declaration.digest == known_declaration && !expected.empty() &&
      core::Matches(expected, staged.declaration())) {
    // All of a step's readers are answered at once, and the reader may not want it.
    opened.plan = core::PlanFor(staged, expected, {}, {.size = 2 * kLeastPage});
    if (opened.plan->rest) opened.plan.reset();
  }
  return opened;
}

bool Lookups::HasLongDeclaration(const core::StagedStep& staged) const {
  // The ledger counts several times its length.
  return state_.declarations.at(staged.pooled_as()).metadata_bytes > 16 * kKiB;
}

std::optional<Declaration> Lookups::DeclarationOf(const wire::Opened& opened) const {
  const core::StagedStep* staged = FindLive(opened.generation);
  if (staged == nullptr || !staged->catalog.present() ||
      core::ShownDigest(*staged) != opened.declaration.digest)
    return {};
  return core::ShownDeclaration(*staged);
}

Error Lookups::WhyUnfinished(const core::StagedStep& staged) const {
  return core::WhyUnfinished(state_, staged, waits());
}

std::size_t Lookups::CountSteps(const std::string& name) const {
  const core::Stream* const stream = state_.FindStream(name);
  return stream != nullptr ? stream->steps.live.size() : 0;
}

std::size_t Lookups::LinesOfImage(const wire::ReadStream& read) const {
  if (read.only) return 1;
  if (!read.stream.empty()) return CountSteps(read.stream);
  constexpr std::uint64_t kDormantBytesPerLine = kKiB;
  return state_.streams.size() + core::MetadataOf(state_.dormant) / kDormantBytesPerLine;
}

wire::StreamImage Lookups::ImageOf(const wire::ReadStream& read) const {
  return node::ImageOf(state_, read);
}

wire::StepList Lookups::SkippedSteps(const wire::ListSteps& list) const {
  const core::Stream* stream = state_.FindStream(list.stream);
  return {{},
          stream != nullptr ? core::SkippedSince(*stream, list.group)
                            : core::SkippedSince(core::Recall(state_, list.stream), list.group)};
}

wire::StepList Lookups::CompleteSteps(const std::string& name) const {
  wire::StepList steps;
  if (const core::Stream* stream = state_.FindStream(name)) {
    for (const auto& [step, generation] : stream->steps.live) {
      if (!stream->steps.unfinished.contains(step)) steps.complete.push_back(step);
    }
  }
  return steps;
}

}  // namespace sluice::node
