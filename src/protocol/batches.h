// Several puts to one step that share their stripes and one command.
//
// Each put has the outcome that it would have had alone, in the order of the members. The stripes
// are committed once, with the first put that adds anything, and keep the bytes of refused puts. A
// batch with a repeat adds no bytes: its new puts are left out, and later repeats pass them.
#pragma once

#include <optional>
#include <vector>

#include "protocol/put_commands.h"

namespace sluice::core {

// One put, with the fields of a Commit that are its own. Or else a series, which has
// one put for each array of the layout, none of which seals.
struct Member {
  Rank participant = 0;
  bool seal = false;
  std::optional<Named<PackedLayout>> layout{};  // A series has its body. None for an empty put.
  Digest contents{};                            // The same as if it were stored alone.
  std::uint64_t start = 0;                      // Of its bytes, in the stripes.
  SharedValues shared{};
  Author author{};
  std::uint32_t spent_ms = 0;
  std::optional<FixedPut> fixed{};
  // For a series: the low half of `contents` for each put but the first, in 8 bytes each.
  Bytes series{};
  // For a series of puts against one index list, which share one table: the layout that each has
  // alone. Its own is then only a listing, which does not show them.
  std::vector<Digest> listed{};

  [[nodiscard]] std::uint32_t puts() const { return 1 + series.size() / sizeof contents.low; }
  // Makes it a series with one more put. Its layout is the caller's to change.
  void Extend(const Digest& more);
};

// Its other fields are as in a Commit. An Outcome with an error holds for all of its puts.
// Otherwise all are acknowledged, but for those that are `unaccepted`.
struct CommitBatch {
  Step step = 0;
  Generation generation{};
  std::optional<PackedPlacement> placement{};  // None if all are empty, or taken for repeats.
  std::vector<Receipt> receipts{};
  LogIndex as_of = kWhenApplied;
  std::uint64_t declared = 0;
  std::vector<Member> members{};
};

// Consecutive puts of a batch, counted as they were before Condense.
struct Unaccepted {
  std::uint32_t first = 0;
  std::uint32_t count = 1;
  // With none, nothing happened to them, and they must be stored again. That is so for all of a
  // rank's puts that follow one which was refused. If its first has none, that was left out, needs
  // stripes, or needs a check of lists, which only a Commit can bring.
  std::optional<Error> error{};
};

// Whether a series with that layout may go on with a put of the array.
[[nodiscard]] inline bool MayFollow(const Layout& series, std::uint32_t array) {
  return series.empty() || array >= series.back().first_array + series.back().arrays;
}

// The same puts in the same order, with neighbours as one series where that can be: they are of one
// author, of one array each, and in ascending order both of arrays and of bytes, with no gap.
[[nodiscard]] std::vector<Member> Condense(std::vector<Member> members);

}  // namespace sluice::core
