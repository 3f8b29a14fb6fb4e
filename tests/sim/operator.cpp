#include "sim/operator.h"

namespace sluice::sim {
namespace {

constexpr Duration kPollPeriod = 150ms;
constexpr Timeout kPatience = 5s;

std::string Summary(const ClusterStatus& status) {
  std::string text = status.has_quorum ? "quorum" : status.awaiting;
  if (!status.host_exposure.empty()) text += "; " + status.host_exposure;
  for (const NodeStatus& node : status.nodes) {
    text += fmt::format("; n{} {}{}{}", node.id, StateName(node.state), node.up ? "" : " silent",
                        node.leader  ? " leader"
                        : node.voter ? " voter"
                                     : "");
  }
  return text;
}

}  // namespace

Script Operator::AwaitProtection() {
  return AwaitStatus("protection", &ClusterStatus::is_protected);
}

Script Operator::AwaitUp(NodeId node) {
  return AwaitStatus(fmt::format("n{} up", node), [node](const ClusterStatus& status) {
    const auto found = std::ranges::find(status.nodes, node, &NodeStatus::id);
    return status.has_quorum && found != status.nodes.end() && found->state == NodeState::kUp;
  });
}

Script Operator::Drain(NodeId node) {
  const Status drained = co_await Dismiss(node, true);
  awaiting_ = fmt::format("n{} drained ({})", node, drained ? "draining" : drained.error().message);
  co_return {};
}

Script Operator::Forget() {
  const Status done = co_await Insist("forget", &client::Session::ForgetStreams);
  caller_.Expect(done);
  co_return {};
}

// A consent is refused if a fault hid the loss as it began, or has added to it. This operator then
// looks again. It consents to more than it had meant only if another fault has come meanwhile.
Script Operator::AcceptLoss() {
  constexpr int kMostRefusals = 2;
  const LossAtStake meant = loss_seen_;
  const std::uint64_t faults = faults_seen_;
  const auto has_verdict = [](const ClusterStatus& status) {
    return status.has_quorum || status.loss_at_stake != LossAtStake::kNothing;
  };
  for (int refusals = 0;; ++refusals) {
    const Status done = co_await Insist("accept loss", &client::Session::AcceptLoss);
    const bool refused = !done && done.error().code == Code::kConflict;
    if (refused) co_await AwaitStatus("what is at stake", has_verdict);
    const bool is_explained = loss_seen_ <= meant || faults_seen_ > faults;
    if (refused && is_explained && refusals < kMostRefusals) continue;
    caller_.Expect(done);
    co_return {};
  }
}

Script Operator::GoOnWithout(std::set<std::uint32_t> gone) {
  const auto give = [&](client::Tries& tries) {
    return caller_.session().GoOnWithout(tries, gone);
  };
  for (;;) {
    const Status done = co_await caller_.Try<void>("go on without", give, 3 * kPatience);
    if (!done) awaiting_ = fmt::format("a way on ({})", done.error().message);
    if (done || (done.error().code != Code::kConflict && !caller_.Again(done, false))) {
      caller_.Expect(done);
      co_return {};
    }
    co_await caller_.Sleep(kPollPeriod);
  }
}

io::Coroutine<Status> Operator::Insist(const char* what, Order order) {
  const auto give = [&](client::Tries& tries) { return (caller_.session().*order)(tries); };
  Status done;
  do {
    done = co_await caller_.Try<void>(what, give, kPatience);
  } while (caller_.Again(done, false));
  co_return done;
}

Script Operator::Remove(NodeId node) {
  while (true) {
    const Status removed = co_await Dismiss(node, false);
    if (removed) co_return {};
    awaiting_ = fmt::format("n{} removed ({})", node, removed.error().message);
    co_await caller_.Sleep(kPollPeriod);
  }
}

Script Operator::Rewind(std::string stream, Step first) {
  auto rewinding = Administer("rewind", stream, wire::Rewind{first});
  const Status rewound = co_await rewinding;
  // An earlier try may have got there first.
  if (rewound || rewound.error().code != Code::kRewound) caller_.Expect(rewound);
  co_return {};
}

Script Operator::Abort(std::string stream, Step step) {
  auto aborting = Administer("abort", stream, wire::Abort{step});
  const Status aborted = co_await aborting;
  caller_.Expect(aborted);
  co_return {};
}

Script Operator::Retire(std::string stream, core::Retiree who) {
  auto retiring = Administer("retire", stream, wire::Retire{who});
  const Status retired = co_await retiring;
  // A stream that has no step just now names no consumers.
  if (retired || retired.error().code != Code::kInvalidArgument) caller_.Expect(retired);
  co_return {};
}

io::Coroutine<Status> Operator::Administer(const char* what, std::string stream,
                                           wire::StreamCommand::Action action) {
  const auto ask = [&](client::Tries& tries) {
    return caller_.session().Administer(tries, stream, action);
  };
  co_await caller_.Connect();
  Status done;
  do {
    done = co_await caller_.Try<void>(what, ask, kPatience);
  } while (caller_.Again(done, false));
  co_return done;
}

Script Operator::AwaitStatus(std::string what, std::function<bool(const ClusterStatus&)> good) {
  const auto ask = [this](client::Tries& tries) { return caller_.session().GetStatus(tries); };
  co_await caller_.Connect();
  while (true) {
    const Result<ClusterStatus> status =
        co_await caller_.Try<ClusterStatus>("status", ask, kPatience);
    if (status) {
      loss_seen_ = status->loss_at_stake;
      faults_seen_ = caller_.stage().report.faults;
    }
    if (status && good(*status)) break;
    if (status || status.error().code != Code::kCancelled) {
      awaiting_ = fmt::format("{} ({})", what, status ? Summary(*status) : status.error().message);
    }
    co_await caller_.Sleep(kPollPeriod);
  }
  awaiting_.clear();
  co_return {};
}

io::Coroutine<Status> Operator::Dismiss(NodeId node, bool drain) {
  const auto dismiss = [this, node, drain](client::Tries& tries) {
    return caller_.session().Dismiss(tries, node, drain);
  };
  return caller_.Try<void>(drain ? "drain" : "remove", dismiss, kPatience);
}

}  // namespace sluice::sim
