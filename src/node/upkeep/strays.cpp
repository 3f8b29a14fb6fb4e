#include "node/upkeep/strays.h"

namespace sluice::node {
namespace {

// Fencing a put that has only paused costs it a retry, so that is done early only when room is
// short.
constexpr Duration kPatience = 60s;
constexpr Duration kPatienceWhenFull = 5s;
// A fragment that arrives within this long of the question, before or after, is a sign of life.
constexpr Duration kHearing = 2s;

}  // namespace

void Strays::OnChanges(const core::Changes& changes) {
  const Instant now = self_.loop.Now();
  for (const auto& [generation, put, still_arriving] : changes.uncommitted) {
    Stray& stray = strays_[generation][put];
    if (still_arriving) {
      stray.idle_since = now;
      stray.asked_at.reset();
    } else if (!stray.asked_at) {
      stray.asked_at = now;
    }
    if (still_arriving || !trickles_.Has(put)) continue;
    const core::StepCommand answer{generation, core::StillReceiving{put}};
    self_.loop.Post(lifetime_.Guard([this, answer] { proposer_.Propose(answer); }));
  }
}

void Strays::Review(const core::StagedStep& staged, const std::map<PutId, std::size_t>& uncommitted,
                    std::optional<Instant> refused_at) {
  if (uncommitted.empty()) return Forget(staged.generation);
  const Instant now = self_.loop.Now();
  const bool room_wanted =
      staged.state() != BufferState::kFilling || refused_at > now - kPatienceWhenFull;
  std::map<PutId, Stray>& strays = strays_[staged.generation];
  std::erase_if(strays, [&](const auto& stray) { return !uncommitted.contains(stray.first); });
  for (const auto& [put, fragments] : uncommitted) {
    Stray& stray = strays[put];
    if (std::exchange(stray.fragments, fragments) != fragments) {
      stray.grown_at = stray.idle_since = now;
    }
    Review(staged.generation, put, stray, room_wanted ? kPatienceWhenFull : kPatience);
  }
}

void Strays::Review(Generation generation, PutId put, Stray& stray, Duration patience) {
  const Instant now = self_.loop.Now();
  const Duration idle = now - stray.idle_since;
  if (!stray.asked_at) {
    if (idle < patience - kHearing || !stray.asks.Due(now, kHearing)) return;
    proposer_.Propose(core::StepCommand{generation, core::AskAfterPut{put}});
  } else if (stray.grown_at + kHearing >= *stray.asked_at) {
    stray.asked_at.reset();
    proposer_.Propose(core::StepCommand{generation, core::StillReceiving{put}});
  } else if (idle >= patience && now - *stray.asked_at >= kHearing) {
    stray.idle_since = now;
    proposer_.Propose(core::StepCommand{generation, core::Fence{put}});
  }
}

}  // namespace sluice::node
