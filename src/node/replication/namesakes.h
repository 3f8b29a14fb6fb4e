// Tells apart processes that claim one id.
//
// The ledger lists one of them, the holder. A stranger (core/membership/membership.h) may be its
// replacement, or a host that was replaced and has come back. While the holder is heard from, the
// stranger is not, or it would draw the holder's messages until that was declared dead.
#pragma once

#include <map>
#include <optional>

#include "core/records/overview.h"
#include "wire/control_messages.h"

namespace sluice::node {

class Namesakes {
 public:
  enum class Verdict : std::uint8_t {
    kHeed,
    kAskHolder,  // The caller is ignored meanwhile.
    kTaken,      // The holder has run beside it.
  };

  explicit Namesakes(const core::Overview& state) : state_(state) {}

  // These two are for each sign of life. A restart of the holder counts as the holder. The first
  // returns whether the caller is the holder of an id that others claim.
  bool Hear(const wire::Introduce& caller, Instant now);
  void HearAnswer(NodeId node, Incarnation incarnation, const Address& dialled, Instant now);
  // For each of the caller's messages.
  [[nodiscard]] Verdict Judge(const wire::Introduce& caller, Instant now);
  [[nodiscard]] bool IsOfStranger(NodeId node, const Address& address) const;
  void ForgetSilent(Instant now);

 private:
  struct Stranger {
    Address address;
    Incarnation holder{};
    Instant first_heard;
    Instant last_heard;
    std::optional<std::pair<Instant, Instant>> holder_heard{};  // First and last, since then.
  };

  void NoteHolderHeard(NodeId node, Instant now);

  const core::Overview& state_;
  std::map<NodeId, std::map<Incarnation, Stranger>> strangers_;
};

}  // namespace sluice::node
