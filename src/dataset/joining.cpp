#include "dataset/joining.h"

#include <algorithm>

#include "base/text.h"
#include "client/archive_calls.h"
#include "dataset/region.h"

namespace sluice::dataset {

Result<Listing> List(const Sources& sources, const Client& client, const LiveRows& live,
                     Timeout timeout) {
  // A worker opens one step after another, of a backlog that may be deep.
  const bool is_one = sources.first_step == sources.last_step && sources.archive.empty();
  Result<wire::StreamImage> image = client::ArchiveCalls(client).Read(
      {sources.stream, is_one ? std::optional(sources.first_step) : std::nullopt}, timeout);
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
  const auto refuse = [&](Code code, std::string_view why) {
    return Fail(code, "the archive {} cannot be joined with stream {}: {}", Quoted(sources.archive),
                Quoted(sources.stream), why);
  };
  if (archive.shown.stream != sources.stream)
    return refuse(Code::kConflict, "it is that of stream " + Quoted(archive.shown.stream));
  if (!archive.shown.takes_all || archive.has_missed)
    return refuse(Code::kConflict, "it does not have every step unreduced, so open each by itself");
  const client::ArchiveCalls calls(client);
  const Result<core::Life> life = calls.LifeOf(sources.stream, timeout);
  if (!life) return Fail(life.error());
  if (!archive.rows.empty() && archive.cluster.starts_with(client.cluster_id()) &&
      archive.life == *life && archive.attempt != core::AttemptOf(listing.image.epoch)) {
    return refuse(Code::kNotYet, "`sluice archive` has yet to follow a rewind");
  }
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
