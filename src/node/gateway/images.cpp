#include "node/gateway/images.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "core/budget/dormancy.h"
#include "core/catalogs/catalog_rules.h"
#include "core/recovery/lineage.h"
#include "core/recovery/salvage.h"
#include "core/rules/dormant_moves.h"
#include "core/steps/losses.h"
#include "core/steps/verdicts.h"
#include "core/steps/workers.h"
#include "core/streams/beginnings.h"
#include "core/streams/doubt.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "core/streams/origin.h"
#include "core/streams/portable.h"

namespace sluice::node {
namespace {

static_assert(wire::kRecordFormat == core::kLedgerFormat);

wire::StepImage ImageOf(const core::State& state, const core::Stream& stream,
                        const core::StagedStep& staged) {
  return {.step = staged.step,
          .put_in = staged.epoch,
          .generation = staged.generation,
          .fingerprint = staged.fingerprint,
          .has_room = staged.has_room(),
          .has_puts = core::HasAcknowledgedPut(staged),
          .complete = staged.complete(),
          .written_bytes = staged.contents.written_bytes,
          .is_imported = staged.origin.has_value(),
          .awaits_subscriber = staged.holders.awaits_subscriber,
          .is_of_origin = staged.origin && core::ComesByImport(stream, staged.step),
          .is_lost = staged.storage.lost || core::CatalogIsLost(state, staged),
          .is_in_doubt = core::IsInDoubt(state, staged)};
}

std::optional<Step> FirstConsumed(const core::EndedSteps& history, Step from) {
  std::optional<Step> step = history.freed.FirstFrom(from);
  while (step && (history.aborted.contains(*step) || history.given_up.contains(*step)))
    step = history.freed.FirstFrom(*step + 1);
  return step;
}

std::vector<wire::LostSteps> LossesOf(const core::Stream& stream) {
  std::vector<wire::LostSteps> losses;
  for (const core::StepSet* gaps : {&stream.gaps.passed, &stream.gaps.ahead}) {
    for (auto step = gaps->FirstFrom(0); step; step = gaps->FirstFrom(losses.back().last + 1))
      losses.push_back({*step, gaps->FirstAbsentFrom(*step) - 1, true});
  }
  if (!stream.loss || stream.loss->is_of_gaps) return losses;
  const core::Loss& loss = *stream.loss;
  for (auto step = loss.dropped.FirstFrom(loss.first); step;
       step = loss.dropped.FirstFrom(*step + 1)) {
    if (!core::WasLost(stream, *step)) continue;
    if (losses.empty() || losses.back().last + 1 != *step) losses.push_back({*step, *step, true});
    losses.back().last = *step;
  }
  const Step end = std::min(loss.resumed_at.value_or(kMaxStep + 1), kMaxStep + 1);
  const bool may_be_more = !loss.was_closed || loss.lacks_list;
  if (may_be_more && loss.first < end && core::WasLost(stream, end - 1))
    losses.push_back({loss.first, end - 1, false});
  return losses;
}

wire::StreamImage ImageOf(const core::State& state, const core::Stream& stream,
                          const wire::ReadStream& request) {
  wire::StreamImage image{stream.epoch(), core::LandmarkOf(state),
                          core::HasPassed(state, request.seen)};
  if (request.only && stream.origin && stream.origin->steps.Has(*request.only)) {
    image.import_source = stream.origin->source;
    image.imported_to = stream.origin->imported_to;
  }
  image.end = stream.End();
  if (request.consumed_from)
    image.first_consumed = FirstConsumed(stream.history, *request.consumed_from);
  if (request.with_losses) image.losses = LossesOf(stream);
  if (request.rewinds_since && *request.rewinds_since < stream.epochs.attempt)
    image.first_discarded = core::FirstDiscardedSince(stream, *request.rewinds_since);
  image.mark = stream.mark;
  image.has_reader_in_mpi_job = stream.readers.in_mpi_job;
  image.parting_note = stream.parting_note;
  image.index = state.index;
  image.attempt_at_salvage = stream.epochs.attempt_at_era;
  image.awaits_writer = core::AwaitsWriter(stream);
  if (core::TookRecordInThisEra(stream)) {
    image.origin_epoch = stream.origin.value().epoch;
    image.origin_source = stream.origin.value().source;
  } else if (stream.origin) {
    image.earlier_origin = stream.origin->epoch;
    image.earlier_source = stream.origin->source;
  }
  Step read_to = stream.news.dropped_groups_reached;
  for (const auto& [name, group] : stream.news.groups) read_to = std::max(read_to, group.reached);
  if (read_to <= kMaxStep) image.read_to = read_to;
  image.lost_to_observers = core::LostToObservers(stream);
  image.written_from = stream.beginning.written_from;
  if (!stream.epochs.rewinds.empty()) image.rewound_by = stream.epochs.rewinds.back().token;
  if (request.only) {
    image.lasting_note = stream.lasting_note;
    const core::StagedStep* staged = state.FindLive(stream, *request.only);
    if (staged != nullptr) image.steps.push_back(ImageOf(state, stream, *staged));
    if (staged == nullptr) staged = state.FindRemembered(stream, *request.only);
    if (staged != nullptr) {
      image.declared = staged->declared;
    } else if (stream.history.freed.Has(*request.only) &&
               !stream.history.aborted.contains(*request.only) &&
               !stream.history.given_up.contains(*request.only)) {
      image.declared = Digest{};
    }
    return image;
  }
  if (!stream.Unknown()) image.record = core::PortableRecord(stream);
  if (stream.epochs.unvouched_in) {
    std::ranges::copy(std::views::keys(state.given_up), std::back_inserter(image.given_up));
  }
  image.has_learnt = stream.news.learnt_from.has_value();
  image.owed_end = stream.beginning.owed_end;
  for (const auto& [group, claim] : stream.claims) image.claims.push_back({group, claim});
  image.has_live_writer = stream.HasLiveWriter();
  const core::RollCall& call = stream.roll_call;
  image.calls_writers = call.is_under_way();
  image.writers_are_silent =
      !call.any_runs.value_or(true) && stream.late.written_at < call.called_at;
  for (const Generation generation : std::views::values(stream.steps.live)) {
    const core::StagedStep& staged = state.steps.at(generation);
    wire::StepImage& step = image.steps.emplace_back(ImageOf(state, stream, staged));
    for (const core::GroupProgress& group : staged.holders.groups) {
      step.releases.push_back({group.released.Members(), group.gave_up, group.subscriber});
      core::DescribeDeliveries(state, staged, staged.GroupName(step.releases.size() - 1),
                               step.releases.back());
      if (!group.subscriber.empty() ||
          group.released.members.size() !=
              staged.declaration().consumers[step.releases.size() - 1].ranks)
        step.releases.back().subscriber_ranks = group.released.members.size();
    }
  }
  return image;
}

wire::StreamImage ListsOfStreams(const core::State& state, const wire::ReadStream& request) {
  if (request.dormant_page) return {.dormant = core::UnnamedDormant(state, *request.dormant_page)};
  const auto awake = std::views::keys(state.streams);
  const auto pages = std::views::keys(state.dormant.pages);
  return {.unlisted = core::NamedDormant(state),
          .awake = {awake.begin(), awake.end()},
          .dormant_pages = {pages.begin(), pages.end()},
          .quotas_sized_for = state.quotas_sized_for};
}

}  // namespace

wire::StreamImage ImageOf(const core::State& state, const wire::ReadStream& request) {
  if (request.stream.empty()) return ListsOfStreams(state, request);
  if (const core::Stream* stream = state.FindStream(request.stream)) {
    return ImageOf(state, *stream, request);
  }
  return ImageOf(state, core::Recall(state, request.stream), request);
}

}  // namespace sluice::node
