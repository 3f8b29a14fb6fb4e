#include "dataset/joining.h"

#include <algorithm>

#include "base/text.h"
#include "client/archive_calls.h"
#include "dataset/cluster_name.h"
#include "dataset/region.h"
#include "protocol/declaration.h"

namespace sluice::dataset {

namespace {

tl::unexpected<Error> Refusal(const Sources& sources, Code code, std::string_view why) {
  return Fail(code, "the archive {} cannot be joined with stream {}: {}", Quoted(sources.archive),
              Quoted(sources.stream), why);
}

// Fails wherever `sluice archive` would take rows back, or stop. See archive/series/ruling.h.
// Gives the step before which the archive knows that the stream has lost nothing.
Result<Step> CheckRowsStand(const Sources& sources, const ArchivedRows& archive,
                            const Client& client, Timeout timeout, const wire::StreamImage& image) {
  if (archive.rows.empty()) return 0;
  const client::ArchiveCalls calls(client);
  const Result<core::Life> life = calls.LifeOf(sources.stream, timeout);
  if (!life) return Fail(life.error());
  const Result<std::string> cluster = AskClusterName(client, timeout);
  if (!cluster) return Fail(cluster.error());
  const bool has_followed = archive.cluster == *cluster && archive.life == *life;

  // The rewinds of a new stream spare an earlier run's rows, unless an import has linked the two.
  const core::Attempt attempt = core::AttemptOf(image.epoch);
  const std::optional<core::Epoch> origin =
      image.origin_epoch ? image.origin_epoch : image.earlier_origin;
  const core::Attempt seen = origin ? std::min(core::AttemptOf(*origin), archive.attempt) : attempt;

  // So many of the first rows are not known to be this stream's, though it may have put them anew.
  const auto noted = [&](const char* key) { return archive.log.value(key, std::uint64_t{}); };
  const bool is_same = has_followed && noted("era") == core::EraOf(image.epoch);
  const std::size_t earlier = std::min(
      is_same ? std::max(noted("unproven"), noted("restored")) : UINT64_MAX, archive.rows.size());
  const Step written =
      std::max(image.written_from.value_or(kMaxStep), has_followed ? noted("agrees_to") : 0);

  const auto now = calls.Read(
      {.stream = sources.stream, .only = written, .consumed_from = written, .rewinds_since = seen},
      timeout);
  if (!now) return Fail(now.error());
  if (has_followed ? archive.attempt != attempt
                   : now->first_discarded.value_or(UINT64_MAX) <= archive.rows.back().step) {
    return Refusal(sources, Code::kNotYet, "`sluice archive` has yet to follow a rewind");
  }
  Step first = now->first_consumed.value_or(UINT64_MAX);
  for (const wire::StepImage& step : image.steps) {
    if (step.step >= written && step.has_puts && !step.is_imported &&
        (step.complete || step.put_in == image.epoch)) {
      first = std::min(first, step.step);
    }
  }
  if (earlier == 0 || first > archive.rows[earlier - 1].step)
    return is_same ? noted("spared_before") : 0;
  return Refusal(sources, Code::kConflict,
                 fmt::format("a model has put step {}, and they differ from there on, since the "
                             "archive has another run's or job's steps. If the model was meant to "
                             "restart there, run `sluice archive` with --replace",
                             first));
}

}  // namespace

Status CheckNoneLost(const Sources& sources, const wire::StreamImage& image,
                     std::span<const Step> shown) {
  const bool is_joined = !sources.archive.empty();
  for (const auto& [first, last, is_sure] : image.losses) {
    // What comes before a stream's first live step is not looked for.
    const bool is_bounded = !shown.empty() && !(is_joined && is_sure);
    const Step from = std::max(first, is_bounded ? shown.front() : sources.first_step);
    Step to = std::min(last, sources.last_step);
    if (!is_sure && !is_joined && !shown.empty()) to = std::min(to, shown.back());
    auto next = std::ranges::lower_bound(shown, from);
    Step lost = from;
    for (; next != shown.end() && *next <= to && (*next == lost || !is_sure); ++next)
      lost = *next + 1;
    if (lost > to) continue;
    return Fail({Code::kDataLost,
                 fmt::format("{} was lost{}, and nothing has replaced it. Open the steps before "
                             "and after by themselves, with first_step and last_step{}",
                             core::NameOf(sources.stream, lost), is_sure ? "" : " if it was put",
                             is_joined ? ", or the archive alone" : ""),
                 lost});
  }
  return {};
}

Result<Listing> List(const Sources& sources, const Client& client, const LiveRows& live,
                     Timeout timeout) {
  // A worker opens one step after another, of a backlog that may be deep.
  const bool is_one = sources.first_step == sources.last_step && sources.archive.empty();
  Result<wire::StreamImage> image = client::ArchiveCalls(client).Read(
      {.stream = sources.stream,
       .only = is_one ? std::optional(sources.first_step) : std::nullopt,
       .with_losses = !is_one},
      timeout);
  if (!image) return Fail(image.error());
  Listing listing{std::move(*image)};
  std::vector<std::optional<OpenStep>> opened(listing.image.steps.size());
  const auto open = [&](std::size_t place) -> Status {
    const wire::StepImage& step = listing.image.steps[place];
    if (!step.complete || step.step < sources.first_step || step.step > sources.last_step)
      return {};
    Result<OpenStep> found = live.Open(step.step, step.fingerprint);
    if (!found) return IsGone(found.error()) ? Status() : Fail(found.error());
    opened[place] = *std::move(found);
    return {};
  };
  return InParallel(opened.size(), open).map([&] {
    for (std::optional<OpenStep>& step : opened) {
      if (step) listing.steps.push_back(*std::move(step));
    }
    return std::move(listing);
  });
}

Status Join(const Sources& sources, const ArchivedRows& archive, const Client& client,
            Timeout timeout, Listing& listing) {
  const auto refuse = [&](Code code, std::string_view why) { return Refusal(sources, code, why); };
  if (archive.shown.stream != sources.stream)
    return refuse(Code::kConflict, "it is that of stream " + Quoted(archive.shown.stream));
  if (!archive.shown.takes_all || archive.has_missed)
    return refuse(Code::kConflict, "it does not have every step unreduced, so open each by itself");
  const Result<Step> spared = CheckRowsStand(sources, archive, client, timeout, listing.image);
  if (!spared) return Fail(spared.error());
  for (wire::LostSteps& lost : listing.image.losses) {
    if (!lost.is_sure) lost.first = std::max(lost.first, *spared);
  }
  const client::ArchiveCalls calls(client);
  const Step end = archive.rows.empty() ? 0 : archive.rows.back().step + 1;
  for (const OpenStep& step : listing.steps) {
    const auto row = std::ranges::lower_bound(archive.rows, step.step(), {}, &ArchivedRow::step);
    if (step.step() < end && row->fingerprint != step.fingerprint())
      return refuse(Code::kConflict, fmt::format("they differ in step {}", step.step()));
  }
  std::erase_if(listing.steps, [&](const OpenStep& step) { return step.step() < end; });

  // A step that was freed before the listing is in an archive that follows the stream.
  const auto was_there = [&](Step number) {
    const auto& listed = listing.image.steps;
    const auto step = std::ranges::lower_bound(listed, number, {}, &wire::StepImage::step);
    return std::ranges::binary_search(listing.steps, number, {}, &OpenStep::step) ||
           (step != listed.end() && step->step == number && !step->complete);
  };
  for (Step from = std::max(end, sources.first_step);;) {
    const auto now =
        calls.Read({.stream = sources.stream, .only = from, .consumed_from = from}, timeout);
    if (!now) return Fail(now.error());
    if (now->epoch != listing.image.epoch) return refuse(Code::kNotYet, "it was rewound meanwhile");
    const Step consumed = now->first_consumed.value_or(listing.image.end);
    if (consumed >= listing.image.end || consumed > sources.last_step) return {};
    if (!was_there(consumed))
      return refuse(Code::kConflict, fmt::format("neither of them has step {}", consumed));
    from = consumed + 1;
  }
}

}  // namespace sluice::dataset
