// A stream's writers, by rank. Neighbouring ranks share a page, and with it the names of their
// hosts and runs, and their sessions.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/writer_commands.h"

namespace sluice::core {

// How an open found its rank.
enum class Replaced : std::uint8_t { kRunning, kDetached, kClosed, kLost };

// A session that nobody renews, so that the writer's lease lapses in its own time.
[[nodiscard]] inline SessionId NobodyFor(Token writer) {
  return SessionId{~static_cast<std::uint64_t>(writer)};
}

struct WriterLease {
  Token token{};
  SessionId session{};
  Attachment state = Attachment::kAttached;
  std::string host{};
  LogIndex opened_at = 0;  // The entry in which its open was applied.
  Tenure tenure = 0;
  std::uint32_t process = 0;
  RunName run{};
  std::optional<Replaced> replaced{};

  [[nodiscard]] bool renewed() const {
    return state == Attachment::kAttached && token != Token{} && session != NobodyFor(token);
  }
};

struct Leases {
  // So that a place in a page is encoded in one byte.
  static constexpr Rank kPageRanks = 128;

  struct Entry {
    Token token{};
    LogIndex opened_at = 0;
    std::uint8_t place = 0;  // Its rank's, in the page.
    std::uint8_t session = 0;
    std::uint8_t host = 0;
    Attachment state = Attachment::kAttached;
    Tenure tenure = 0;
    std::uint32_t process = 0;
    std::uint8_t run = 0;
    std::optional<Replaced> replaced{};
  };
  struct Page {
    std::vector<Entry> entries;  // In the order of their ranks.
    std::vector<SessionId> sessions;
    std::vector<std::string> hosts;
    std::vector<RunName> runs;

    [[nodiscard]] WriterLease LeaseOf(const Entry& entry) const {
      return {entry.token,       sessions[entry.session], entry.state,
              hosts[entry.host], entry.opened_at,         entry.tenure,
              entry.process,     runs[entry.run],         entry.replaced};
    }
  };

  std::map<Rank, Page> pages;  // By their first rank.
  std::uint64_t leases = 0;
  std::uint64_t metadata_bytes = 0;

  [[nodiscard]] std::size_t size() const { return leases; }
  [[nodiscard]] bool empty() const { return leases == 0; }
  // Both are null if the rank has no lease.
  [[nodiscard]] std::pair<const Page*, const Entry*> Locate(Rank rank) const;
  [[nodiscard]] std::optional<WriterLease> Find(Rank rank) const;
  [[nodiscard]] WriterLease at(Rank rank) const { return Find(rank).value(); }
  [[nodiscard]] std::size_t CountBelow(Rank end) const;
  // Calls `visit(rank, entry, session)` for each writer that is attached.
  void ForEachAttached(const auto& visit) const {
    for (const auto& [first, page] : pages) {
      for (const Entry& entry : page.entries) {
        if (entry.state != Attachment::kAttached) continue;
        visit(first + entry.place, entry, page.sessions[entry.session]);
      }
    }
  }
  [[nodiscard]] std::map<Rank, WriterLease> All() const;

  void Set(Rank rank, const WriterLease& lease);
  void Erase(Rank rank);
};

}  // namespace sluice::core
