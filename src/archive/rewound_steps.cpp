#include "archive/rewound_steps.h"

#include <algorithm>
#include <ranges>

#include "archive/receipts.h"
#include "core/streams/attempts.h"
#include "core/streams/news.h"

namespace sluice::archive {
namespace {

using Fate = Index::Rewound::Fate;

void SetRewoundApart(Index::Stream& saved, Step end, const core::Stream& record) {
  for (Index::Rewound& old : saved.rewound) {
    if (old.fate == Fate::kRestored && WasRewound(old.step, old.entry, record)) {
      old.fate = Fate::kAwaitsChoice;
    }
  }
  const auto set_apart = [&](const auto& numbered) {
    const auto& [step, entry] = numbered;
    // The last export saw it, so only the rewinds since then count.
    const Index::Entry seen{.attempt =
                                std::max(entry.attempt.value_or(0), saved.record.epochs.attempt)};
    if (!entry.fingerprint || !WasRewound(step, seen, record)) return false;
    // Release 0.2.0 did not say whether a step came after the rewinds. If so, this is its last
    // copy.
    if (!entry.attempt && seen.attempt == 0 && step >= end && record.loss &&
        record.loss->Covers(step)) {
      return false;
    }
    if (std::ranges::none_of(saved.rewound, [&](const Index::Rewound& old) {
          return old.step == numbered.first && old.entry.fingerprint == numbered.second.fingerprint;
        })) {
      saved.rewound.push_back({step, entry, entry.attempt.value_or(0)});
      saved.rewound.back().entry.attempt = seen.attempt;
    }
    return true;
  };
  std::erase_if(saved.released, [&](const auto& numbered) {
    return WasDiscarded(numbered.first, saved.record.epochs.attempt, record.epochs);
  });
  std::erase_if(saved.released, set_apart);
  std::erase_if(saved.steps, set_apart);
}

// Whether a writer has put steps where the rewind made room. An import puts steps in order, so the
// stream's last step tells.
bool IsReplaced(const Index::Stream& saved, const Index::Rewound& old,
                const wire::StreamImage& image, const core::Stream& record) {
  core::StepSet used = record.history.freed;
  for (const Step step : record.history.aborted) {
    if (OutlastedRestore(record, step)) used.Erase(step);
  }
  if (!image.steps.empty()) used.Add(image.steps.back().step);
  const Step end = std::min(image.end, used.End());
  if (end <= core::FirstDiscardedSince(record, old.entry.attempt.value_or(0))) return false;
  return std::ranges::none_of(saved.rewound, [&](const Index::Rewound& other) {
    return other.fate == Fate::kRestored && other.step + 1 == end;
  });
}

// The attempt that began with the first rewind of which WasDiscarded speaks.
std::optional<core::Attempt> FirstToDiscard(Step step, core::Attempt attempt,
                                            const core::Epochs& epochs) {
  for (const core::PastRewind& rewind : core::RewindsSince(epochs, attempt)) {
    if (rewind.first <= step && rewind.kind != core::RewindKind::kRestore)
      return core::AttemptBegunBy(epochs, rewind);
  }
  return std::nullopt;
}

}  // namespace

bool WasRewound(Step step, const Index::Entry& entry, const core::Stream& record) {
  const core::Attempt attempt = entry.attempt.value_or(0);
  return attempt < record.epochs.attempt && core::FirstDiscardedSince(record, attempt) <= step;
}

bool WasDiscarded(Step step, core::Attempt attempt, const core::Epochs& epochs) {
  return FirstToDiscard(step, attempt, epochs).has_value();
}

bool WasAbortedAndRewound(Step step, core::Attempt attempt, const core::Stream& record) {
  const std::optional<core::Attempt> began = FirstToDiscard(step, attempt, record.epochs);
  return began && std::ranges::count(record.history.rewound_aborts, std::pair(step, *began)) > 0;
}

bool OutlastedRestore(const core::Stream& record, Step step) {
  const auto rewinds = std::views::reverse(record.epochs.rewinds);
  const auto last = std::ranges::find_if(
      rewinds, [&](const core::PastRewind& rewind) { return rewind.first <= step; });
  return last != rewinds.end() && last->kind == core::RewindKind::kRestore &&
         record.history.aborted.contains(step);
}

std::optional<core::Attempt> ImportedAgainIn(const std::filesystem::path& folder,
                                             const std::string& name, const Index::Stream& saved,
                                             const Index::Rewound& old,
                                             const core::Stream& record) {
  const auto receipt =
      ReadReceipt(folder, {name, old.step, old.entry.fingerprint.value()}, saved.cluster);
  if (!receipt || WasRewound(old.step, {.attempt = receipt->attempt}, record)) return std::nullopt;
  return receipt->attempt;
}

void FollowRewinds(const std::filesystem::path& folder, const std::string& name,
                   Index::Stream& saved, const wire::StreamImage& image,
                   const core::Stream& record) {
  SetRewoundApart(saved, image.end, record);
  for (Index::Rewound& old : saved.rewound) {
    if (old.fate == Fate::kRestored) continue;
    const auto live = std::ranges::find(image.steps, old.step, &wire::StepImage::step);
    const auto attempt = live != image.steps.end() && live->fingerprint == old.entry.fingerprint
                             ? record.epochs.attempt
                             : ImportedAgainIn(folder, name, saved, old, record);
    if (!attempt) continue;
    old.fate = Fate::kRestored;
    old.entry.attempt = attempt;
    old.entry.seen_in.reset();  // So only a release shows that it has ended.
    saved.steps[old.step] = old.entry;
  }
  for (Index::Rewound& old : saved.rewound) {
    if (old.fate != Fate::kAwaitsChoice || !WasRewound(old.step, old.entry, record)) continue;
    if (IsReplaced(saved, old, image, record)) old.fate = Fate::kReplaced;
  }
  // Those that are restored serve only to tell an import's steps from a writer's.
  if (!FirstToRestore(saved)) {
    std::erase_if(saved.rewound, [](const auto& old) { return old.fate == Fate::kRestored; });
  }
}

std::optional<Step> FirstToRestore(const Index::Stream& saved, Step from) {
  std::optional<Step> first;
  for (const Index::Rewound& old : saved.rewound) {
    if (old.fate != Fate::kAwaitsChoice || old.step < from) continue;
    first = std::min(first.value_or(old.step), old.step);
  }
  return first;
}

Index::Entry DueAgain(const Index::Stream& saved, const Index::Entry& entry) {
  const auto declared = std::ranges::count(entry.releases, "", &core::GroupReleases::subscriber);
  return {.fingerprint = entry.fingerprint,
          .releases = std::vector<core::GroupReleases>(declared),
          .attempt = saved.record.epochs.attempt,
          .is_in_doubt = entry.is_in_doubt};
}

Error WouldMix(Step follows) {
  return {
      Code::kConflict,
      fmt::format("the stream was rewound, and step {0} was put since, so two attempts would be "
                  "mixed; rewind it to step {0} and export it first, or give --skip-gaps",
                  follows)};
}

Status TakeRewound(Index::Stream& saved, std::optional<core::Attempt> attempt, bool may_mix) {
  std::map<Step, Index::Entry> taken;
  std::set<core::Attempt> attempts;
  Step replaced_from = kMaxStep;
  for (const Index::Rewound& old : saved.rewound) {
    attempts.insert(old.put_in);
    if (attempt ? old.put_in != attempt : old.fate != Fate::kAwaitsChoice) continue;
    const auto other = saved.steps.find(old.step);
    if (!attempt && other != saved.steps.end() && other->second.fingerprint &&
        other->second.fingerprint != old.entry.fingerprint)
      continue;
    if (old.fate == Fate::kReplaced && WasRewound(old.step, old.entry, saved.record)) {
      const core::Attempt seen = old.entry.attempt.value_or(0);
      replaced_from = std::min(replaced_from, core::FirstDiscardedSince(saved.record, seen));
    }
    taken[old.step] = DueAgain(saved, old.entry);
  }
  if (taken.empty() && attempt) {
    // The folder may not have learnt of their rewind.
    const auto entries = std::views::values(saved.steps);
    if (std::ranges::count(entries, attempt, &Index::Entry::attempt) > 0) return {};
    return Fail(Code::kInvalidArgument, "it has no rewound step of attempt {}{}", *attempt,
                attempts.empty() ? "" : fmt::format(", only of {}", fmt::join(attempts, ", ")));
  }
  if (attempt) {
    const Step first = taken.begin()->first;
    saved.steps.erase(saved.steps.lower_bound(first), saved.steps.end());
    saved.released.erase(saved.released.lower_bound(first), saved.released.end());
    Step later = saved.record.history.freed.FirstFrom(replaced_from).value_or(first);
    const auto kept = saved.steps.lower_bound(replaced_from);
    if (kept != saved.steps.end()) later = std::min(later, kept->first);
    if (later < first && !may_mix) return Fail(WouldMix(later));
  }
  for (auto& [step, entry] : taken) saved.steps[step] = std::move(entry);
  return {};
}

}  // namespace sluice::archive
