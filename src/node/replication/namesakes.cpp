#include "node/replication/namesakes.h"

#include <algorithm>
#include <ranges>

#include "core/membership/membership.h"

namespace sluice::node {
namespace {

// A link is checked each second.
constexpr Duration kHolderAnswersWithin = 2500ms;
// The last words of a process that has ended arrive together.
constexpr Duration kRunsBeside = 500ms;
constexpr Duration kStrangerIsRemembered = 60s;

}  // namespace

bool Namesakes::Hear(const wire::Introduce& caller, Instant now) {
  if (!strangers_.contains(caller.from) || caller.from >= state_.nodes.size() ||
      strangers_.at(caller.from).contains(caller.incarnation) ||
      core::IsStranger(state_.nodes[caller.from], caller.incarnation, caller.address,
                       caller.disk)) {
    return false;
  }
  NoteHolderHeard(caller.from, now);
  return true;
}

void Namesakes::HearAnswer(NodeId node, Incarnation incarnation, const Address& dialled,
                           Instant now) {
  if (strangers_.contains(node) && node < state_.nodes.size() &&
      !strangers_.at(node).contains(incarnation) && dialled == state_.nodes[node].info.control) {
    NoteHolderHeard(node, now);
  }
}

void Namesakes::NoteHolderHeard(NodeId node, Instant now) {
  for (Stranger& stranger : std::views::values(strangers_.at(node))) {
    stranger.holder_heard = {stranger.holder_heard ? stranger.holder_heard->first : now, now};
  }
}

Namesakes::Verdict Namesakes::Judge(const wire::Introduce& caller, Instant now) {
  if (caller.from >= state_.nodes.size()) return Verdict::kHeed;
  const core::Node& holder = state_.nodes[caller.from];
  if (!core::IsStranger(holder, caller.incarnation, caller.address, caller.disk)) {
    // Once it has joined, it is the holder.
    if (holder.info.incarnation == caller.incarnation && strangers_.contains(caller.from)) {
      strangers_.at(caller.from).erase(caller.incarnation);
    }
    return Verdict::kHeed;
  }
  const Stranger unmet{caller.address, holder.info.incarnation, now, now};
  Stranger& stranger = strangers_[caller.from].try_emplace(caller.incarnation, unmet).first->second;
  if (stranger.holder != unmet.holder) stranger = unmet;
  stranger.last_heard = now;
  const auto [first, last] =
      stranger.holder_heard.value_or(std::pair(stranger.first_heard, stranger.first_heard));
  if (now - last > kHolderAnswersWithin) return Verdict::kHeed;
  return last - first >= kRunsBeside ? Verdict::kTaken : Verdict::kAskHolder;
}

bool Namesakes::IsOfStranger(NodeId node, const Address& address) const {
  const auto found = strangers_.find(node);
  return found != strangers_.end() && node < state_.nodes.size() &&
         address != state_.nodes[node].info.control &&
         std::ranges::count(std::views::values(found->second), address, &Stranger::address) > 0;
}

void Namesakes::ForgetSilent(Instant now) {
  for (auto& strangers : std::views::values(strangers_)) {
    std::erase_if(strangers, [now](const auto& entry) {
      return now - entry.second.last_heard > kStrangerIsRemembered;
    });
  }
  std::erase_if(strangers_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace sluice::node
