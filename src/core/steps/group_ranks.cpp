#include "core/steps/group_ranks.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/metadata_room.h"
#include "core/budget/reckoning.h"
#include "core/cluster/disk_copies.h"
#include "core/records/metadata.h"
#include "core/steps/lifecycle.h"
#include "core/streams/holders.h"
#include "core/streams/origin.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// The size in which the group still holds the step, if that is not `ranks`.
std::optional<std::size_t> OtherSize(const StagedStep& staged, const std::string& group,
                                     std::uint32_t ranks) {
  const std::optional<std::size_t> place = FindGroup(staged, group);
  if (!place || !StillHolds(staged.holders.groups[*place])) return std::nullopt;
  const std::size_t dealt = staged.holders.groups[*place].released.members.size();
  return dealt != ranks ? std::optional(dealt) : std::nullopt;
}

std::uint32_t OnlySizeOf(const Stream& stream, const std::string& group) {
  const auto noted = stream.news.groups.find(group);
  return noted != stream.news.groups.end() ? noted->second.size : GroupSizes::kNone;
}

// One that is known only because a rank took its news may have any number of others.
bool HasSize(const Group& group) {
  return group.size != GroupSizes::kNone || group.latest_ranks != 0 || group.declared_at != 0;
}

Status FailAsReplaced(const std::string& name, const std::string& group, std::uint32_t present,
                      std::uint32_t stated) {
  return Fail(Code::kConflict,
              "group {} of stream {} has gone on with ranks={}, so a job of {} has not had all of "
              "its steps",
              Quoted(group), Quoted(name), present, stated);
}

// The stream's newest step is then known only from its record.
bool AwaitsImportedSteps(const Stream& stream) {
  return TookRecordInThisEra(stream) && stream.origin.value().epoch == stream.epoch() &&
         stream.End() < stream.origin.value().steps.End();
}

// The first from `first` to `last` that the group holds in another size than the `stated` one.
const StagedStep* FirstOfOtherSize(const State& state, const Stream& stream,
                                   const std::string& group, std::uint32_t stated, Step first,
                                   Step last) {
  if (stated == 0 || stated == kReadsWholeSteps || stated == OnlySizeOf(stream, group))
    return nullptr;
  const OwedSteps& owed = stream.steps.owed.value;
  for (auto step = owed.FirstFrom(group, first); step && *step <= last;
       step = owed.FirstFrom(group, *step + 1)) {
    const StagedStep* const staged = state.FindLive(stream, *step);
    if (OtherSize(*staged, group, stated)) return staged;
  }
  return nullptr;
}

}  // namespace

const ConsumerGroup* FindDeclared(const State& state, const Stream& stream,
                                  const std::string& group) {
  const ConsumerGroup* newest = nullptr;
  Step newest_step = 0;
  for (const auto& [steps, records] : {std::pair(&stream.steps.live, &state.steps),
                                       std::pair(&stream.steps.remembered, &state.remembered)}) {
    for (const auto& [step, generation] : std::views::reverse(*steps)) {
      if (step < newest_step) break;
      const Declaration& declaration = records->at(generation).declaration();
      if (const auto place = FindGroup(declaration, group)) {
        newest = &declaration.consumers[*place];
        newest_step = step;
        break;
      }
    }
  }
  return newest;
}

std::uint32_t PresentRanks(const State& state, const Stream& stream, const std::string& group) {
  const auto& subscribers = stream.subscriptions.groups;
  const std::uint32_t ranks = subscribers.contains(group) ? subscribers.at(group).terms.ranks : 0;
  const auto noted = stream.news.groups.find(group);
  if (ranks == 0 && AwaitsImportedSteps(stream) && noted != stream.news.groups.end() &&
      noted->second.latest_ranks != 0) {
    return noted->second.latest_ranks;
  }
  const ConsumerGroup* const declared = FindDeclared(state, stream, group);
  return std::max(ranks, declared != nullptr ? declared->ranks : 0);
}

void NoteLatestRanks(Stream& stream, const std::string& group, std::uint32_t ranks) {
  const auto noted = stream.news.groups.find(group);
  const bool is_noted = noted != stream.news.groups.end();
  if (is_noted && HasSize(noted->second)
          ? noted->second.LatestRanks() != ranks
          : stream.subscriptions.sizes.MayHaveHadOther(group, ranks)) {
    std::set<Retiree>& retired = stream.readers.retired;
    retired.erase(retired.lower_bound({group, 0}), retired.upper_bound({group, kMaxRanks}));
  }
  if (is_noted) noted->second.latest_ranks = ranks;
  // It is about to return with that record.
  if (const auto left = stream.news.leavers.find(group); left != stream.news.leavers.end()) {
    left->second.latest_ranks = ranks;
  }
}

void SetRanks(State& state, StagedStep& staged, std::size_t place, std::uint32_t ranks) {
  GroupProgress& group = staged.holders.groups[place];
  if (group.released.members.size() == ranks) return;
  group.released = {std::vector<bool>(ranks)};
  group.retired = 0;
  group.since = state.index;
  Stream& stream = state.streams.at(staged.stream);
  NoteDealt(stream, staged, place);
  if (group.may_skip && stream.subscriptions.groups.contains(group.subscriber)) {
    stream.subscriptions.groups.at(group.subscriber).lag.had.erase(staged.step);
  }
  EndPinsOf(staged, staged.GroupName(place), ranks, kMaxRanks);
}

Status DealToJob(State& state, Stream& stream, const std::string& group, std::uint32_t ranks) {
  if (ranks == 0 || ranks == OnlySizeOf(stream, group) ||
      ranks != PresentRanks(state, stream, group)) {
    return {};
  }
  std::vector<Generation> owed;
  std::uint64_t bytes = 0;
  for (const Generation generation : std::views::values(stream.steps.live)) {
    const StagedStep& staged = state.steps.at(generation);
    const std::optional<std::size_t> dealt = OtherSize(staged, group, ranks);
    if (!dealt || !FindGroup(staged.declaration(), group)) continue;
    owed.push_back(generation);
    bytes += AddedRanksMetadata(*dealt, ranks);
  }
  if (bytes > 0 && !MakeRoomForSubscription(state, stream, bytes, /*awaited=*/true)) {
    return Fail(Code::kBackpressure,
                "the ledger has no room yet to deal the backlog of group {} to {} ranks; release "
                "steps, or raise the nodes' --memory",
                Quoted(group), ranks);
  }
  if (owed.empty()) return {};
  // A reboot must not hand the backlog back to the job that had it before.
  MakeEntryDue(state, stream);
  NoteLatestRanks(stream, group, ranks);
  for (const Generation generation : owed) {
    StagedStep& staged = state.steps.at(generation);
    SetRanks(state, staged, FindGroup(staged, group).value(), ranks);
    ApplyRetirements(stream, staged);
    ReckonStep(state, staged);
    state.Touch(staged);
    FreeIfReleased(state, staged);
  }
  return {};
}

Status CheckStatedRanks(const std::string& name, const Stream& stream, const std::string& group,
                        std::uint32_t stated) {
  const auto found = stream.subscriptions.groups.find(group);
  const bool subscribes = found != stream.subscriptions.groups.end();
  if (stated == kReadsWholeSteps) stated = 1;
  if (stated != 0) {
    if (!subscribes || stated == found->second.terms.ranks) return {};
    return Fail(Code::kConflict,
                "group {} of stream {} now has ranks={}, and this caller has ranks={}; a job of "
                "another size must stop, or subscribe with its own and then open new readers",
                Quoted(group), Quoted(name), found->second.terms.ranks, stated);
  }
  if (OnlySizeOf(stream, group) != GroupSizes::kSeveral && !(subscribes && found->second.resized))
    return {};
  const std::string size = subscribes ? std::to_string(found->second.terms.ranks) : "N";
  return Fail(Code::kConflict,
              "group {0} of stream {1} has changed its number of ranks, so each caller must state "
              "its job's size. If that is {2}, add `--ranks {2}` to this command, or open a new "
              "reader with the option `ranks` set to {2}",
              Quoted(group), Quoted(name), size);
}

Status CheckDealtTo(const State& state, const Stream& stream, const std::string& group,
                    std::uint32_t stated, Step first, Step last) {
  const StagedStep* const staged = FirstOfOtherSize(state, stream, group, stated, first, last);
  if (staged == nullptr) return {};
  return Fail(Code::kConflict,
              "group {} has {} ranks for {}, so a job of {} cannot read or release it. A new "
              "reader of the size that was declared last, which is now ranks={}, takes over all "
              "that the group has yet to finish",
              Quoted(group), OtherSize(*staged, group, stated).value(), staged->Name(), stated,
              PresentRanks(state, stream, group));
}

Status CheckDealtToReader(const State& state, const Stream& stream, const std::string& group,
                          std::uint32_t stated, Step first, Step last, LogIndex began_at) {
  const StagedStep* const staged = FirstOfOtherSize(state, stream, group, stated, first, last);
  if (staged == nullptr) return {};
  Error error = CheckDealtTo(state, stream, group, stated, staged->step, staged->step).error();
  if (!FindGroup(staged->declaration(), group)) return Fail(std::move(error));
  if (stated == PresentRanks(state, stream, group)) {
    if (began_at != 0 || staged->origin) error.code = Code::kDataLost;
  } else if (began_at != 0 && stream.newest.declared_at <= began_at && !stream.closed()) {
    error.code = Code::kNotYet;
    error.message += "; if the model is about to declare this job's size, try again later";
  }
  return Fail(std::move(error));
}

Status CheckMayTakeNews(const std::string& name, const Stream& stream, const std::string& group,
                        std::uint32_t stated) {
  if (stated == 0 || stated == kReadsWholeSteps ||
      OnlySizeOf(stream, group) != GroupSizes::kSeveral) {
    return {};
  }
  const Group& noted = stream.news.groups.at(group);
  if (noted.read_with == 0 || stated == noted.read_with || stated == noted.LatestRanks()) return {};
  return FailAsReplaced(name, group, noted.read_with, stated);
}

Status CheckNotReplaced(const State& state, const std::string& name, const Stream& stream,
                        const std::string& group, std::uint32_t stated) {
  if (stated == kReadsWholeSteps || OnlySizeOf(stream, group) != GroupSizes::kSeveral ||
      stream.subscriptions.groups.contains(group)) {
    return {};
  }
  // A rewind may have discarded every step of the size that read last.
  if (stream.news.groups.at(group).read_with != 0)
    return CheckMayTakeNews(name, stream, group, stated);
  const std::uint32_t present = PresentRanks(state, stream, group);
  return present == 0 || present == stated ? Status()
                                           : FailAsReplaced(name, group, present, stated);
}

}  // namespace sluice::core
