#include "client/administration/administration.h"

#include <algorithm>

#include "base/text.h"
#include "protocol/subscription_commands.h"

namespace sluice::client {
namespace {

Status CheckNotNeeded(const ClusterStatus& status, std::uint32_t id) {
  if (!status.has_quorum) return Fail(Code::kUnavailable, "{}", status.awaiting);
  const auto node = std::ranges::find(status.nodes, id, &NodeStatus::id);
  if (node == status.nodes.end()) return {};
  if (node->up) {
    return Fail(Code::kInvalidArgument, "node {} answers, so it is not dead; drain it instead", id);
  }
  const auto needs_it = [&](const BufferStatus& step) {
    return step.stranded && !IsOnlyKept(step) && std::ranges::count(step.absent_nodes, id) > 0;
  };
  const auto first = std::ranges::find_if(status.buffers, needs_it);
  if (first == status.buffers.end()) return {};
  const auto more = std::ranges::count_if(status.buffers, needs_it) - 1;
  return Fail(Code::kConflict,
              "node {} may have the last copy of part of step {} of {}{}, so it was not removed: "
              "start it or the other nodes that `sluice status` names, or abort the steps. "
              "`sluice remove --discard` gives them up",
              id, first->step, Quoted(first->stream),
              more > 0 ? fmt::format(" and of {} more", more) : "");
}

}  // namespace

Steps<void> Administration::Administer(Tries& tries, const std::string& stream,
                                       wire::StreamCommand::Action action) {
  return WithoutValue(Order(tries, stream, std::move(action)));
}

Steps<core::Attempt> Administration::Rewind(Tries& tries, std::string stream, Step first,
                                            bool spares_steps) {
  auto ordering =
      Order(tries, std::move(stream),
            wire::Rewind{.first = first, .spares_steps = spares_steps, .may_leap = true});
  const Result<core::Epoch> begun = co_await ordering;
  co_return begun.map(core::AttemptOf);
}

Steps<core::Epoch> Administration::Order(Tries& tries, std::string stream,
                                         wire::StreamCommand::Action action) {
  tries.Concern(stream);
  auto* const rewind = std::get_if<wire::Rewind>(&action);
  if (rewind != nullptr && rewind->token == Token{}) rewind->token = liaison_.Draw<Token>();
  const bool writes = rewind == nullptr && !std::holds_alternative<wire::Retire>(action);
  auto deciding = liaison_.Decide(tries, liaison_.SyncOf(stream), [&](const wire::Outcome& now) {
    std::visit(
        [&](auto& held) {
          if constexpr (requires { held.as_of; }) held.as_of = now.index;
        },
        action);
    const Result<core::Epoch> epoch =
        writes ? liaison_.EpochToWriteIn(stream, now.epoch) : now.epoch;
    return epoch.map([&](core::Epoch in) { return wire::StreamCommand{stream, in, action}; });
  });
  const Result<wire::Outcome> decided = co_await deciding;
  co_return decided.map([](const wire::Outcome& outcome) { return outcome.epoch; });
}

Steps<Step> Administration::Subscribe(Tries& tries, std::string stream, std::string group,
                                      Subscription terms) {
  return Join(tries, std::move(stream), {std::move(group), std::move(terms)});
}

Steps<Step> Administration::JoinWorkers(Tries& tries, std::string stream, std::string group) {
  return Join(tries, std::move(stream),
              {.group = std::move(group), .terms = {}, .as_worker = true});
}

Steps<Step> Administration::Join(Tries& tries, std::string stream, wire::JoinStream join) {
  tries.Concern(stream);
  const Status valid = core::CheckSubscription(join.group, join.terms);
  if (!valid) co_return Fail(valid.error());
  auto deciding = liaison_.Decide(tries, liaison_.SyncOf(stream), [&](const wire::Outcome& now) {
    join.as_of = now.index;
    return wire::StreamCommand{stream, now.epoch, join};
  });
  const Result<wire::Outcome> decided = co_await deciding;
  co_return decided.map([](const wire::Outcome& outcome) { return outcome.first_step; });
}

Steps<void> Administration::Unsubscribe(Tries& tries, const std::string& stream,
                                        std::string group) {
  tries.Concern(stream);
  return WithoutValue(liaison_.Decide(
      tries, liaison_.SyncOf(stream), [stream, group = std::move(group)](const wire::Outcome& now) {
        return wire::StreamCommand{stream, now.epoch, wire::LeaveStream{group, now.index}};
      }));
}

Steps<void> Administration::ForgetStreams(Tries& tries) {
  return WithoutValue(liaison_.Decide(tries, wire::Barrier{}, [](const wire::Outcome& now) {
    return wire::ForgetStreams{now.index};
  }));
}

Steps<void> Administration::SetQuota(Tries& tries, wire::SetQuota set) {
  return WithoutValue(
      liaison_.Decide(tries, wire::Barrier{}, [set = std::move(set)](const wire::Outcome& now) {
        return wire::SetQuota{set.streams, set.quota, now.index, set.sized_for};
      }));
}

Steps<void> Administration::Dismiss(Tries& tries, std::uint32_t node, bool drain) {
  return WithoutValue(liaison_.Decide(tries, wire::Barrier{},
                                      [this, node, drain](const auto&) -> wire::Request::What {
                                        if (drain) return wire::Drain{node, gateway_.map_version()};
                                        return wire::Remove{node, gateway_.map_version()};
                                      }));
}

Steps<void> Administration::RemoveUnlessNeeded(Tries& tries, std::uint32_t node) {
  for (;;) {
    auto surveyed = GetStatus(tries);
    const Result<ClusterStatus> status = co_await surveyed;
    if (!status) co_return Fail(status.error());
    const Status spare = CheckNotNeeded(*status, node);
    if (spare) break;
    if (!IsRetryable(spare.error().code)) co_return spare;
    const bool again = co_await tries.Retry(spare.error());
    if (!again) co_return spare;
  }
  auto dismissed = Dismiss(tries, node, /*drain=*/false);
  co_return co_await dismissed;
}

}  // namespace sluice::client
