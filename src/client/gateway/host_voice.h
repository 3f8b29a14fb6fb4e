// A crowded host renews its idle clients' leases with one ping. See journal/one-voice.md.
//
// At each tick, a client that has nothing to say leaves word that it runs. Now and then one of them
// takes all such words to its own gateway, and marks them once that has answered. Nobody is
// elected, and nobody relies on it: a client whose mark is late pings for itself.
#pragma once

#include <vector>

#include "io/loop.h"
#include "wire/handshake.h"

namespace sluice::client {

// A longer ping would wait for the gateway's memory.
inline constexpr std::size_t kMostSpokenFor = 160;

class HostVoice {
 public:
  HostVoice(io::Loop& loop, const wire::Credentials& credentials, SessionId own);

  void LeaveWord();
  // For a client that now has more to say than its word did.
  void TakeWordBack();
  // When the last ping for this client was sent that a node with a leader has answered.
  // `view` sums up what it knows of the cluster. It has no mark if the speaker knew otherwise.
  [[nodiscard]] Instant SpokenForAt(std::uint64_t view) const;

  // Whether one that is spoken for, and last pinged then, is to try its own way to its gateway.
  [[nodiscard]] bool OwesOwnPing(Instant pinged_at) const;
  // The host may be cut off from other nodes too, so all try theirs now.
  void NoteSilentGateway();

  // Those for whom this client is to ping now. None if it is not its turn, or they are few.
  [[nodiscard]] std::vector<SessionId> TakeWords();
  // A node with a leader has answered that ping.
  void NoteAnswered(std::uint64_t view);
  void NoteUnanswered() { taken_.clear(); }

 private:
  struct Slot;
  struct Memory;

  [[nodiscard]] bool HasSlot() const;

  io::Loop& loop_;
  SessionId own_;
  std::unique_ptr<io::Neighbours> neighbours_;
  Memory& memory_;
  Slot* slot_ = nullptr;
  std::vector<std::pair<Slot*, SessionId>> taken_;
  Instant taken_at_;
};

}  // namespace sluice::client
