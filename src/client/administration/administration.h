// A session's calls that need no writer or reader: to streams, groups, quotas and the cluster.
#pragma once

#include <set>
#include <string>

#include "client/gateway/liaison.h"

namespace sluice::client {

class Administration {
 public:
  explicit Administration(Liaison& liaison) : liaison_(liaison) {}

  // administration.cpp. `action` is a Declare, CloseStream, Abort, Retire or Rewind; its token or
  // `as_of` is filled in here.
  Steps<void> Administer(Tries& tries, const std::string& stream,
                         wire::StreamCommand::Action action);
  Steps<core::Attempt> Rewind(Tries& tries, std::string stream, Step first,
                              bool spares_steps = false);
  Steps<Step> Join(Tries& tries, std::string stream, wire::JoinStream join);
  Steps<Step> Subscribe(Tries& tries, std::string stream, std::string group, Subscription terms);
  Steps<Step> JoinWorkers(Tries& tries, std::string stream, std::string group);
  Steps<void> Unsubscribe(Tries& tries, const std::string& stream, std::string group);
  Steps<void> ForgetStreams(Tries& tries);
  Steps<void> SetQuota(Tries& tries, wire::SetQuota set);
  Steps<void> Dismiss(Tries& tries, std::uint32_t node, bool drain);
  Steps<void> RemoveUnlessNeeded(Tries& tries, std::uint32_t node);
  Steps<ClusterStatus> GetStatus(Tries& tries) { return liaison_.GetStatus(tries); }
  Steps<ClusterStatus> Glance(Tries& tries) { return liaison_.GetStatus(tries, {.hasty = true}); }

  // accepting_loss.cpp
  Steps<void> AcceptLoss(Tries& tries);
  Steps<void> GoOnWithout(Tries& tries, std::set<std::uint32_t> gone);

  // for_archives.cpp
  Steps<wire::StreamImage> ReadStream(Tries& tries, wire::ReadStream request);
  Steps<wire::StreamHistory> ReadHistory(Tries& tries, wire::ReadHistory request);
  Steps<wire::StreamListing> ListStreams(Tries& tries, wire::ListStreams request);
  Steps<wire::Outcome> Import(Tries& tries, wire::StreamCommand command);
  Steps<wire::Outcome> Import(Tries& tries, wire::ImportDormant dormant);

 private:
  // Administer. It gives the epoch that the action ended or took effect in.
  Steps<core::Epoch> Order(Tries& tries, std::string stream, wire::StreamCommand::Action action);
  // GoOnWithout, up to the quorum.
  Steps<void> RegainQuorum(Tries& tries, std::set<std::uint32_t> gone);

  Liaison& liaison_;
  GatewayLink& gateway_ = liaison_.gateway();
};

}  // namespace sluice::client
