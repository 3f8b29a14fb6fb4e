// Commands that open and end a stream's writers.
#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "protocol/terms.h"

namespace sluice::core {

enum class Attachment : std::uint8_t { kAttached, kDetached, kClosed };

// Counts the opens of one rank in one epoch, from 1. Only the writer of the last one may write.
using Tenure = std::uint32_t;

// The copy of a model that a writer belongs to. See core/steps/runs.h.
struct RunName {
  std::string name;
  bool unnamed = false;  // Its user gave no name, so this one is its process's own.

  bool operator==(const RunName&) const = default;
};

// Whom a put is from.
struct Author {
  Tenure tenure = 0;  // 0 if it takes no rank, as a script or an import does.
  // As in RunName, but only if the ledger has no lease to tell them.
  std::string run{};
  bool unnamed = false;

  bool operator==(const Author&) const = default;
};

// What stands for the lease of such a put, when its client tells the leader that it is under way.
[[nodiscard]] inline Token TokenWithoutLease(std::string_view stream, Rank participant) {
  return Token{HashOf(DigestOf(std::as_bytes(std::span(stream))).low, participant)};
}

struct SetWriter {
  Rank participant = 0;
  Token token{};
  SessionId session{};
  Attachment state = Attachment::kAttached;
  std::string host;
  LogIndex opened_at = 0;  // When the writer began to open.
  bool dropped = false;    // It went without ending.
  // An open of a closed stream. Once it has succeeded, it comes again without this.
  bool tentative = false;
  Tenure tenure = 0;  // What its open was given, or 0 in the open itself.
  std::uint32_t process = 0;
  RunName run{};
  std::optional<Step> first_step{};  // See core/streams/beginnings.h.
};

// For an open that failed, whichever of the two is applied first. The writers that it fenced stay
// fenced, but the stream and the rank are left closed, detached or lost, as it would find them.
struct WithdrawWriter {
  Rank participant = 0;
  Token token{};
  LogIndex opened_at = 0;
  bool if_tentative = false;  // From the leader: does nothing if the open has been confirmed.
};

// From the leader: a writer's lease lapsed, or was heard again. Only a fenced writer itself
// can say that it is not lost. It does so before its program hears of the fence.
struct SetLost {
  Rank participant = 0;
  Token token{};
  bool lost = true;
};

}  // namespace sluice::core

template <>
struct sluice::codec::Tags<sluice::core::RunName> {
  static void Visit(auto& run, const auto& field) {
    field(1, run.name);
    field(1000, run.unnamed);
  }
};
