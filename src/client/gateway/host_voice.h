// A crowded host renews its clients' leases with one ping. See journal/one-voice.md.
//
// At its ticks, each client leaves word of what its own ping would say. Now and then one of them
// takes all those words to its own gateway, or to the voters, and marks them once it is answered.
// Nobody is elected, and nobody relies on it: a client whose mark is late pings for itself.
#pragma once

#include <optional>
#include <vector>

#include "io/loop.h"
#include "io/queue_delay.h"
#include "wire/client_messages.h"
#include "wire/handshake.h"

namespace sluice::client {

class HostVoice {
  struct Slot;
  struct Memory;

 public:
  // For the keeper's thread, also while another runs the loop, and for one that begins a turn. It
  // must not outlive the voice. An empty one stands for a client that is alone.
  class ForKeeper {
   public:
    ForKeeper() = default;
    bool operator==(const ForKeeper&) const = default;

    // Both name the calling thread to the neighbours.
    void NoteKeeper() const;
    void NoteTurn() const;
    // For a turn that lasts. True if neighbours have passed the last word on, and are answered.
    bool LeaveWord(Instant now) const;
    // Whether it is this keeper's turn to call the voters, and for whom else.
    [[nodiscard]] bool TakeCall(Instant now, std::vector<SessionId>& late) const;
    void NoteVotersAnswered(const std::vector<SessionId>& late, Instant now) const;

   private:
    friend HostVoice;
    ForKeeper(const HostVoice& voice, Slot& slot) : voice_(&voice), slot_(&slot) {}

    [[nodiscard]] bool HasSlot() const;

    const HostVoice* voice_ = nullptr;
    Slot* slot_ = nullptr;
  };

  HostVoice(io::Loop& loop, const wire::Credentials& credentials, SessionId own);

  // At each tick. False while the host's clients are so few that they send less by themselves.
  [[nodiscard]] bool Attend();
  [[nodiscard]] bool WantsWord() const;
  void Leave(wire::Word word);
  // When a node with a leader last answered a ping that had this client's word.
  [[nodiscard]] Instant SpokenForAt() const;

  // `view` sums up what a client knows of the cluster, but for changes to `shunning` within a term.
  // This one has both from its gateway just now.
  void NoteView(std::uint64_t view, const wire::Shunning& shunning);
  // A later list than `own`, from a neighbour with the same view.
  [[nodiscard]] std::optional<wire::Shunning> NewsFor(std::uint64_t view,
                                                      const wire::Shunning& own) const;
  // The host may be cut off from other nodes too, so all try theirs now.
  void NoteSilentGateway();
  // Whether one that last pinged then may have missed news, or lost its own way to its gateway.
  [[nodiscard]] bool HasCauseToPing(Instant pinged_at, std::uint64_t view,
                                    const wire::Shunning& own) const;
  // Whether it is to try that way in any case.
  [[nodiscard]] bool OwesOwnPing(Instant pinged_at) const;
  // Whether it may ask its gateway for a sign of life, having waited that long for an answer, and
  // heard nothing for `unheard`. The clients share a budget, since where all wait, load is the
  // cause.
  [[nodiscard]] bool MayWatch(Duration waited, Duration unheard);

  // By the pings of all.
  [[nodiscard]] io::QueueDelay& delay();

  // The words for a ping that this client is to send now. None if it is not its turn.
  [[nodiscard]] std::vector<wire::Word> TakeWords();
  // For a ping that it sends anyway: those, and its own if nobody has taken that.
  void AddOwnWord(std::vector<wire::Word>& words);
  // A node with a leader answered that ping then.
  void NoteAnswered(Instant at);
  void NoteUnanswered() { taken_.clear(); }

  // The words for a call to the voters. Empty if a neighbour has just called them with this one's.
  [[nodiscard]] std::optional<std::vector<wire::Word>> TakeWordsForVoters();
  void NoteVotersAnswered();

  // Those for whom a ping that is sent now is to make bare renewals: see standstill.h. With
  // `again`, the last ones may lie in a silent gateway.
  [[nodiscard]] std::vector<SessionId> TakeLate(bool again);
  [[nodiscard]] ForKeeper for_keeper() const;

 private:
  using SpokenFor = std::vector<std::pair<Slot*, SessionId>>;

  [[nodiscard]] bool HasSlot() const;
  void ClaimSlot();
  [[nodiscard]] std::span<Slot> UsedSlots() const;
  static void Mark(SpokenFor& clients, Instant at);

  io::Loop& loop_;
  SessionId own_;
  std::unique_ptr<io::Neighbours> neighbours_;
  Memory& memory_;
  Slot* slot_ = nullptr;
  std::optional<wire::Word> unshared_;  // Too long for the slot.
  Instant left_at_ = Instant::min();
  SpokenFor taken_;
  SpokenFor taken_to_voters_;
};

}  // namespace sluice::client
