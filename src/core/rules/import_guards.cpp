#include "core/rules/import_guards.h"

#include <algorithm>

#include "base/text.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"

namespace sluice::core {
namespace {

// Each of these completes "stream S ...", if it finds a promise that the import would break.
using Breach = std::optional<std::string>;

// Its groups were not known here when it was rewound, so none was noted as owed the news.
Breach UntoldRewind(const Stream& stream, const Stream& record) {
  const Attempt brought = stream.origin ? AttemptOf(stream.origin->epoch) : 0;
  if (brought >= stream.epochs.attempt || stream.news.groups_lost_in) return std::nullopt;
  const Step first = FirstDiscardedSince(stream, brought);
  for (const auto& [name, exported] : record.news.groups) {
    const auto here = stream.news.groups.find(name);
    const bool is_told = here != stream.news.groups.end() && here->second.IsOwedNews();
    if (exported.reached <= first || is_told) continue;
    return fmt::format(
        "was rewound to step {} before the import, so group {} would not be told to discard what "
        "it has read from there on",
        first, Quoted(name));
  }
  return std::nullopt;
}

// Exports of one attempt share a source, and the stream took its news only from the first.
bool HasLaterGiveUp(const Stream& stream, const Stream& record) {
  const Attempt brought = AttemptOf(stream.origin.value().epoch);
  const Step end =
      brought < stream.epochs.attempt ? FirstDiscardedSince(stream, brought) : kMaxStep + 1;
  return std::ranges::any_of(std::views::keys(record.give_ups.newest), [&](const auto& given_up) {
    const Step step = given_up.first;
    return step < end && record.history.freed.Has(step) && !stream.history.freed.Has(step);
  });
}

// Only that writer keeps the stream from taking the record, with the numbers that it has used.
Breach EarlyWriter(const Stream& stream, const Stream& record) {
  const bool is_new = stream.End() == 0 && stream.epochs.attempt == 0 && !stream.origin;
  if (!is_new || stream.Finished() || record.history.freed.empty()) return std::nullopt;
  return "has a writer from before the import, which could put steps again that have been read";
}

Breach MissedStep(const Stream& stream, const Stream& record, bool is_repeat) {
  for (const auto& [name, exported] : record.subscriptions.groups) {
    const auto here = stream.subscriptions.groups.find(name);
    const bool is_here = here != stream.subscriptions.groups.end();
    if (exported.terms.max_lag || HasLeftHere(stream.subscriptions.left, name) ||
        (is_here && is_repeat) || (is_here && here->second.terms.first_step)) {
      continue;
    }
    const Step end = is_here ? here->second.terms_from : kMaxStep + 1;
    for (auto step = FirstReleasedFrom(stream, exported.terms_from); step && *step < end;
         step = FirstReleasedFrom(stream, *step + 1)) {
      if (*step % exported.terms.every != 0) continue;
      return fmt::format("has freed step {} before the import, and its subscriber {} is due that",
                         *step, Quoted(name));
    }
  }
  return std::nullopt;
}

// An earlier import brought the step, and its first cluster has gone on since.
Breach EndedElsewhere(const StreamContext& context, const ImportStream& import,
                      const Stream& record) {
  const Stream& stream = context.stream;
  const auto rewound_from = [&](Attempt attempt) {
    return attempt < record.epochs.attempt ? FirstDiscardedSince(record, attempt) : kMaxStep + 1;
  };
  const auto is_saved = [&](Step step) { return std::ranges::binary_search(import.steps, step); };
  const auto breach = [](Step step) {
    return fmt::format(
        "got step {} from an earlier export, and this one has released, aborted or rewound it",
        step);
  };
  for (const auto& [step, generation] : stream.steps.live) {
    const auto& origin = context.state.steps.at(generation).origin;
    if (!origin || is_saved(step)) continue;
    if (record.history.freed.Has(step) || rewound_from(origin->attempt) <= step) {
      return breach(step);
    }
  }
  if (!stream.origin) return std::nullopt;
  const auto read = FirstReleasedFrom(stream, rewound_from(AttemptOf(stream.origin->epoch)));
  return read && stream.origin->steps.Has(*read) ? Breach(breach(*read)) : std::nullopt;
}

}  // namespace

Status CheckPromisesKept(const StreamContext& context, const ImportStream& import,
                         const Stream& record) {
  const Stream& stream = context.stream;
  const bool has_news = stream.origin && stream.origin->source == import.source;
  const bool is_repeat = has_news || stream.news.learnt_from == import.source;
  Breach breach;
  if (has_news ? HasLaterGiveUp(stream, record) : OwesNews(record)) {
    breach =
        "has been used in this cluster, so its consumers could not be told of a rewind, a loss or "
        "a give-up in the export";
  }
  if (!breach && !is_repeat) breach = UntoldRewind(stream, record);
  if (!breach) breach = EarlyWriter(stream, record);
  if (!breach) breach = MissedStep(stream, record, is_repeat);
  if (!breach) breach = EndedElsewhere(context, import, record);
  if (!breach) return {};
  return Fail(Code::kConflict,
              "stream {} {}; import it where it is new, before any rewind or put, or give "
              "--skip-gaps to accept that",
              Quoted(context.name), *breach);
}

}  // namespace sluice::core
