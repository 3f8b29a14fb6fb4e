// Between a client and its gateway, which may be any node.
#pragma once

#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "protocol/history_commands.h"
#include "sluice/cluster_status.h"
#include "wire/commands.h"
#include "wire/export_messages.h"
#include "wire/history_messages.h"
#include "wire/hold_up.h"
#include "wire/lifeline.h"
#include "wire/put_messages.h"
#include "wire/read_messages.h"
#include "wire/shunning.h"

namespace sluice::wire {

// What a client has left for a neighbour to say. The fields are as a Ping's.
struct Word {
  SessionId session{};
  std::vector<std::pair<Token, Step>> putting{};
  std::vector<HoldUp> held_up{};
  std::optional<std::vector<Token>> pins{};
};

// Renews the session's lease.
struct Ping {
  using Growable = void;
  SessionId session{};
  // Writers that are not late for a step, or for later ones: see client/writing/attendance.h.
  std::vector<std::pair<Token, Step>> putting;
  bool attached = false;  // A node of the cluster has taken it as a client before.
  core::Landmark seen{};  // The furthest. A gateway heeds only a connection's first.
  std::vector<HoldUp> held_up{};
  bool bare = false;  // It only renews the lease, and says nothing of the writers.
  std::optional<std::vector<Token>> pins{};  // All that the client has, or is asking for.
  bool in_crowd = false;                     // It learns from its neighbours which nodes are slow.
  // From its host's clients, and from itself a moment ago: see client/gateway/host_voice.h.
  std::vector<Word> words{};
  // Its host's clients that live, though their loops stand still. Their renewals are bare.
  std::vector<SessionId> late{};
};
struct Pong {
  using Growable = void;
  bool healthy = false;  // In touch with the leader.
  Timeout slack{};       // How much longer than usual a healthy node may be silent.
  bool busy = false;     // A new client would be served better by another node.
  Lifeline lifeline{};
  std::string awaiting{};  // Which folders the cluster waits for, if that is why it has no leader.
  // A request that has begun to wait for room, and why. Such a Pong is sent unasked, since the
  // answer at the request's deadline may stand too long in a busy link's queue.
  std::optional<std::pair<std::uint64_t, Error>> held{};
};

// Has the id of the request that the client no longer wants. No reply.
struct Cancel {};

// Answered by a ClusterStatus.
struct Survey {
  bool hasty = false;  // For a person's eyes: it may take a pause of half a second for a fault.
};
// Likewise. The cluster is to go on without these nodes or their folders, if it waits for no
// others, and that costs no more than `at_most`.
struct AcceptLoss {
  std::set<NodeId> nodes;
  LossAtStake at_most = LossAtStake::kEveryStep;
  std::set<NodeId> gone{};  // For good, says the operator. Silent, they may then be any number.
};

struct Request {
  using Growable = void;
  // Commands are answered by an Outcome.
  using What =
      std::variant<Ping, Cancel, StreamCommand, Begin, Open, Locate, Survey, Barrier, Drain, Remove,
                   Disown, Inspect, Observe, ListSteps, ForgetStreams, ReadStream, CheckLoss,
                   AcceptLoss, SetQuota, ReadHistory, ListStreams, ImportDormant>;
  std::uint64_t id = 0;
  Timeout patience{};  // After this long, the gateway answers with what it is waiting for.
  What what;
};

// A changed ClusterMap is sent, with id 0, ahead of any reply that could depend on it, and a
// changed Shunning at once. For a client in a crowd, that too waits for a reply, unless it is about
// silent nodes. An Error with id 0 refuses the client, which then hangs up.
struct Reply {
  using Growable = void;
  using What =
      std::variant<Pong, Error, Outcome, Grant, Opened, core::Plan, ClusterStatus, ClusterMap,
                   Shunning, StepList, StreamImage, StreamHistory, StreamListing>;
  std::uint64_t id = 0;
  What what;
  core::Landmark landmark{};  // As of the answer to a request.
};

}  // namespace sluice::wire
