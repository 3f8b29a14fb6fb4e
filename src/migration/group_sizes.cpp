// Release 0.5.0 noted only a group's largest size, and let releases of two sizes count together
// until one of their ranks restarted.
#include "core/budget/dormancy.h"
#include "core/budget/reckoning.h"
#include "core/steps/group_ranks.h"
#include "core/steps/lifecycle.h"
#include "core/streams/holders.h"
#include "migration/rules.h"

namespace sluice::migration {

void NoteGroupSizes(const old::core::Stream& was, core::Stream& stream) {
  // There, a group's record may show only the ranks that have confirmed their news.
  const bool may_be_partial = was.news.groups_lost_in || (was.origin && was.origin->source == 0);
  for (auto& [name, group] : stream.news.groups) {
    if (was.readers.resized.contains(name)) {
      group.size = core::GroupSizes::kSeveral;
    } else if (!may_be_partial || group.declared_at != 0) {
      group.size = group.ranks;
    }
  }
}

void VoidReleasesOfOtherSizes(const old::core::State& was, core::State& state) {
  for (auto& [name, stream] : state.streams) {
    for (const auto& [step, generation] : stream.steps.live) {
      core::StagedStep& staged = state.steps.at(generation);
      const auto& earlier = was.steps.at(static_cast<old::Generation>(generation)).holders;
      for (const auto& [place, releases] : earlier.released_earlier) {
        core::GroupProgress& group = staged.holders.groups[place];
        if (!releases.in_other_size || !core::StillHolds(group)) continue;
        for (const Rank rank : releases.in_other_size->Members()) group.released.Erase(rank);
      }
      for (std::size_t place = 0; place < staged.holders.groups.size(); ++place) {
        const auto noted = stream.news.groups.find(staged.GroupName(place));
        const core::GroupProgress& group = staged.holders.groups[place];
        if (noted == stream.news.groups.end() || !core::StillHolds(group)) continue;
        core::AddSize(noted->second.size, group.released.members.size());
      }
      if (earlier.released_earlier.empty()) continue;
      core::ApplyRetirements(stream, staged);
      core::ReckonStep(state, staged);
    }
    for (auto& [named, group] : stream.news.groups) {
      const std::uint32_t present = core::PresentRanks(state, stream, named);
      if (present != group.ranks) group.latest_ranks = present;
    }
    core::ReckonStream(state, name, stream);
  }
}

}  // namespace sluice::migration
