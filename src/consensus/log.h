// The replicated log as it is held in memory.
#pragma once

#include <compare>
#include <span>
#include <vector>

#include "base/codec.h"
#include "consensus/host.h"
#include "consensus/membership.h"

namespace sluice::consensus {

using Term = std::uint64_t;

// Of two logs, the one whose last position is greater is the more advanced.
struct Position {
  Term term = 0;
  LogIndex index = 0;
  auto operator<=>(const Position&) const = default;
};

struct Entry {
  Term term = 0;
  Membership membership;  // Empty unless the entry changes it.
  Bytes data;
};
using Entries = std::span<const Entry>;

// Stands for the log up to `base`. The host's state may be further along than that.
struct Snapshot {
  Position base;
  Membership membership;
  Bytes state;
};

// For whatever comes from a peer or a file. `term` is that of the message or record.
[[nodiscard]] bool ValidTerm(Term term);
[[nodiscard]] bool ValidRun(Position before, Entries entries, Term term);
[[nodiscard]] bool ValidImage(const Snapshot& snapshot, Entries entries, Term term);

// The shape of messages and of the file's records.
template <class Head>
struct WithEntries {
  Head head;
  std::vector<Entry> entries;
};

// Adds the encoding of a WithEntries<Head> to `out`, straight from borrowed entries. If the head
// has a snapshot, the size of its state saves copying that again.
template <class Head>
void EncodeWithEntries(const Head& head, Entries entries, Bytes& out, std::size_t state_bytes = 0) {
  constexpr std::size_t kTypicalHeadBytes = 192;
  constexpr std::size_t kTypicalFramingBytes = 16;
  std::size_t bytes = out.size() + kTypicalHeadBytes + state_bytes;
  for (const Entry& entry : entries) bytes += kTypicalFramingBytes + entry.data.size();
  out.reserve(bytes);
  codec::Writer writer(out);
  writer.Write(head);
  writer.Write(entries.size());
  for (const Entry& entry : entries) writer.Write(entry);
}

// The entries after a base. Indices passed in are from base() to last().
class Log {
 public:
  Log() = default;
  Log(Position base, Membership membership);

  [[nodiscard]] bool empty() const { return base_.index == 0; }
  [[nodiscard]] Position base() const { return base_; }
  [[nodiscard]] Position last() const { return PositionOf(base_.index + entries_.size()); }
  [[nodiscard]] LogIndex committed() const { return committed_; }
  [[nodiscard]] Position PositionOf(LogIndex index) const;
  [[nodiscard]] Entries After(LogIndex index) const;

  [[nodiscard]] const Membership& MembershipAt(LogIndex index) const;
  // The newest, which is in force whether or not it is committed.
  [[nodiscard]] const Membership& membership() const { return MembershipAt(last().index); }
  [[nodiscard]] LogIndex LastChange() const;
  // Whether it holds nothing but foundings: no leader has ever added to it.
  [[nodiscard]] bool Unused() const;

  void Append(Entry entry);
  void DropAfter(LogIndex index);
  // Never moves back.
  void Commit(LogIndex index);
  void DropThrough(LogIndex index);

 private:
  Position base_;
  Membership base_membership_;
  std::vector<Entry> entries_;
  std::vector<LogIndex> changes_;  // Of the entries that hold a membership, ascending.
  LogIndex committed_ = 0;
};

}  // namespace sluice::consensus
