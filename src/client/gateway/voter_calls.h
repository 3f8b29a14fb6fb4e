// Renews a client's lease through all voters at once, while no gateway does: see wire/lifeline.h.
// Each call has a connection of its own, and takes none of a voter's places for clients.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/loop.h"
#include "wire/control_messages.h"
#include "wire/handshake.h"

namespace sluice::client {

// A copy of all that a renewal needs, so that any thread can make one.
struct WayToVoters {
  std::map<NodeId, ClusterMap::Node> voters;
  wire::Credentials credentials;
  Timeout spread{};
};

[[nodiscard]] Duration RandomPartOf(Duration spread, io::Loop& loop);

class VoterCalls {
 public:
  // `on_heard` is called when a renewal has reached a voter that has a leader.
  VoterCalls(io::Loop& loop, std::function<void()> on_heard)
      : loop_(loop), on_heard_(std::move(on_heard)) {}

  void NoteGatewaysAnswer(const wire::Pong& pong);
  // A neighbour's gateway has answered a renewal that was sent that long ago.
  void NoteSpokenFor(Duration ago);
  [[nodiscard]] const std::vector<NodeId>& voters() const { return lifeline_.voters; }
  [[nodiscard]] Timeout spread() const { return lifeline_.spread; }
  // `awake` is the time since the last call, less any in which this process did not run.
  [[nodiscard]] bool Due(Duration awake);
  [[nodiscard]] WayToVoters WayIn(const ClusterMap& map,
                                  const wire::Credentials& credentials) const;
  void Renew(const wire::Ping& ping, const WayToVoters& way);

 private:
  struct Call final : io::Receiver {
    explicit Call(VoterCalls& owner) : calls(owner) {}
    io::Landing OnHead(ByteView head, std::size_t body_bytes) override;
    void OnClosed(const Error& /*why*/) override { channel.reset(); }

    VoterCalls& calls;
    std::unique_ptr<io::Channel> channel;  // Until it has ended.
    Instant dialled_at;
  };

  void Learn(const wire::Pong& pong);
  void DropEndedCalls();

  io::Loop& loop_;
  std::function<void()> on_heard_;
  wire::Lifeline lifeline_;
  Duration until_missed_{};  // Of the gateway's next answer.
  Duration until_turn_{};    // Counts down once that has been missed.
  std::map<NodeId, Call> calls_;
};

}  // namespace sluice::client
