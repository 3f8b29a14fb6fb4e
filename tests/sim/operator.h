// Looks after the cluster through the client's calls alone, and believes what it is told.
#pragma once

#include "sim/caller.h"

namespace sluice::sim {

class Operator {
 public:
  Operator(const Stage& stage, FakeLoop& loop) : caller_(stage, loop, "operator") {}

  Script AwaitProtection();
  Script AwaitUp(NodeId node);
  Script AwaitStatus(std::string what, std::function<bool(const ClusterStatus&)> good);
  // One try, which may be refused.
  Script Drain(NodeId node);
  // Until the node has been declared dead, and so can be removed.
  Script Remove(NodeId node);
  Script Forget();
  Script AcceptLoss();
  // It waits for any other node that is silent.
  Script GoOnWithout(std::set<std::uint32_t> gone);
  Script Rewind(std::string stream, Step first);
  Script Abort(std::string stream, Step step);
  Script Retire(std::string stream, core::Retiree who);

  // What was last asked for in vain.
  [[nodiscard]] const std::string& awaiting() const { return awaiting_; }

 private:
  using Order = client::Session::Steps<void> (client::Session::*)(client::Tries&);

  // These two try until the answer is final.
  io::Coroutine<Status> Insist(const char* what, Order order);
  io::Coroutine<Status> Administer(const char* what, std::string stream,
                                   wire::StreamCommand::Action action);
  io::Coroutine<Status> Dismiss(NodeId node, bool drain);

  Caller caller_;
  LossAtStake loss_seen_ = LossAtStake::kNothing;  // In the last status,
  std::uint64_t faults_seen_ = 0;                  // and how many there had been by then.
  std::string awaiting_;
};

}  // namespace sluice::sim
