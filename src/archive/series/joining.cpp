#include "archive/series/joining.h"

#include <algorithm>

#include "archive/live_step.h"
#include "base/text.h"
#include "client/archive_calls.h"
#include "core/streams/portable.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

// After a loss or an import, the record does not say who has read.
bool HasBeenRead(const std::string& group, const StreamView& view) {
  const core::Stream& record = view.record;
  if (record.loss || record.news.groups_lost_in || view.image.origin_epoch) return false;
  const auto known = record.news.groups.find(group);
  return known != record.news.groups.end() && known->second.reached <= kMaxStep &&
         view.FirstUsedFrom(0).value_or(kNoStep) < known->second.reached;
}

// Empty if there is none.
std::string SignOfOtherProgram(const Catalog& catalog, const std::string& group,
                               const core::Subscriber& subscriber, const StreamView& view) {
  const Recipe& recipe = catalog.recipe;
  const Subscription& terms = subscriber.terms;
  if (subscriber.workers) return "has workers";
  if (terms.ranks != 1) return fmt::format("has {} ranks", terms.ranks);
  if (terms.max_lag) return "may skip steps";
  if (!terms.arrays.empty() && !std::ranges::equal(terms.arrays, recipe.arrays)) {
    return "takes other arrays";
  }
  if (view.ClaimOn(group).beat != 0 || group == FollowChoices().group) return "";
  if (terms.every != 1 && terms.every != recipe.every) return "takes other steps";
  return !catalog.has_begun && HasBeenRead(group, view) ? "has read steps that this folder lacks"
                                                        : "";
}

// It compares ages, so the hosts' clocks need not agree.
Result<std::set<Generation>> DeclaredSince(Instant then, const std::string& stream,
                                           const Client& client, Timeout patience) {
  const Duration age = std::chrono::steady_clock::now() - then;
  return client::ArchiveCalls(client)
      .History({stream}, patience)
      .map([&](const wire::StreamHistory& history) {
        std::set<Generation> recent;
        for (const wire::StepRecord& step : history.steps) {
          const bool is_dated = step.declared_us != 0 && step.declared_us <= history.now_us;
          if (is_dated && std::chrono::microseconds(history.now_us - step.declared_us) < age)
            recent.insert(step.generation);
        }
        return recent;
      });
}

}  // namespace

Status CheckGroupIsFree(const Catalog& catalog, const std::string& group, const StreamView& view) {
  const auto& groups = view.record.subscriptions.groups;
  if (!groups.contains(group)) return {};
  const std::string sign = SignOfOtherProgram(catalog, group, groups.at(group), view);
  if (sign.empty()) return {};
  return Fail(Code::kConflict,
              "group {} of stream {} {}, so it seems to be another program's, whose steps the "
              "archive would free. Give another --group, or --take-over if that program is done",
              Quoted(group), Quoted(catalog.recipe.stream), sign);
}

Status CheckTakesBacklog(const Recipe& recipe, const FollowChoices& choices, const StreamView& view,
                         const Client& client, Timeout patience) {
  const std::string& group = choices.group;
  if (view.record.subscriptions.groups.contains(group) ||
      std::ranges::none_of(view.image.steps, &wire::StepImage::awaits_subscriber))
    return {};
  const Result<std::set<Generation>> recent =
      DeclaredSince(choices.given_at, recipe.stream, client, patience);
  if (!recent) return Fail(recent.error());
  for (const wire::StepImage& step : view.image.steps) {
    if (!step.awaits_subscriber || recent->contains(step.generation)) continue;
    Result<bool> takes = recipe.Takes(step.step);
    if (*takes && step.complete && !recipe.arrays.empty()) {
      takes = Observe(client, {recipe.stream, step.step, step.fingerprint}, patience)
                  .map([&](const OpenStep& opened) {
                    return std::ranges::any_of(
                        opened.declaration().arrays,
                        [&](const ArraySpec& array) { return recipe.Takes(array); });
                  });
    }
    if (!takes && takes.error().code != Code::kRewound) return Fail(takes.error());
    if (takes.value_or(true)) continue;
    return Fail(FreesBacklog(recipe, group, step.step));
  }
  return {};
}

Result<core::StepSet> StepsDueToOthers(const std::string& stream, const std::string& group,
                                       const Client& client, Timeout patience) {
  const Result<wire::StreamImage> image = client::ArchiveCalls(client).Read({stream}, patience);
  if (!image) return Fail(image.error());
  return core::OpenRecord(image->record).map([&](const core::Stream& record) {
    const auto& groups = record.subscriptions.groups;
    const auto is_firm = [&](const core::GroupReleases& other) {
      return other.subscriber != group && groups.contains(other.subscriber) &&
             !groups.at(other.subscriber).terms.max_lag &&
             !groups.at(other.subscriber).is_provisional;
    };
    core::StepSet due;
    for (const wire::StepImage& step : image->steps) {
      if (std::ranges::any_of(step.releases, is_firm)) due.Add(step.step);
    }
    return due;
  });
}

Error FreesBacklog(const Recipe& recipe, const std::string& group, Step step) {
  return {Code::kConflict,
          fmt::format(
              "{} waits for its first reader, and an archive of {} would free it unread. If the "
              "options are right, first run `sluice subscribe --from-oldest` for the groups that "
              "want it, or else for group {}",
              core::NameOf(recipe.stream, step), recipe.Describe(), Quoted(group))};
}

}  // namespace sluice::archive
