// A writer's copy of its part of the stream's fixed arrays. See journal/fixed-parts.md.
//
// The part follows the calls. A call's fixed pieces are copied as it arrives, and only a refusal
// withdraws them: neither a timeout nor the end of their step does. Whatever a step is given of an
// array, even an empty piece, replaces the part from that step on.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/pieces/fixed_sum.h"
#include "client/pieces/pieces.h"

namespace sluice::client {

struct FixedPiece {
  Source piece;  // It points to `values`.
  Bytes values;
  std::uint64_t place = 0;  // A hash of its array's name and its cells.
  FixedTally tally;
  bool is_shared = false;
  Digest declared{};   // With which it was last given.
  bool saved = false;  // A put of it has succeeded.

  [[nodiscard]] std::uint64_t name() const { return place ^ tally.hash; }
};
using FixedGroup = std::vector<std::shared_ptr<FixedPiece>>;

// What one call gave of the fixed arrays.
struct Gift {
  enum class Fate : std::uint8_t { kRunning, kFailed, kSaved, kRefused };

  Step step = 0;
  std::uint64_t arrival = 0;  // Of the first call that gave it, among the writer's.
  FixedGroup pieces{};
  std::vector<std::string> arrays{};  // Also those of empty pieces.
  Fate fate = Fate::kRunning;
};

class FixedPart {
 public:
  // What a step is to have of one gift.
  struct Portion {
    const Gift* gift = nullptr;
    FixedGroup pieces{};
  };

  // Null if no piece is of a fixed array. Nothing has changed if it fails.
  [[nodiscard]] Result<std::shared_ptr<Gift>> Keep(const Schema& schema, Step step,
                                                   std::uint64_t arrival,
                                                   const std::vector<Source>& pieces);
  // For a call that runs again.
  void Renew(const std::shared_ptr<Gift>& gift);
  void End(const std::shared_ptr<Gift>& gift, Gift::Fate fate);

  // The step's part, as the call of that arrival sees it. What is in `own` comes first.
  [[nodiscard]] std::vector<Portion> For(const Schema& schema, Step step, std::uint64_t arrival,
                                         const Gift* own = nullptr) const;
  // The same, but only what that step itself was given.
  [[nodiscard]] FixedGroup GivenTo(const Schema& schema, Step step) const;
  // Whether a step after `after`, up to `last`, was given something of the array.
  [[nodiscard]] bool IsReplaced(const std::string& array, Step after, Step last) const;
  [[nodiscard]] bool empty() const { return gifts_.empty(); }

  // Frees what steps up to `sealed` have replaced, unless `is_open(first, end)` for those between.
  void Trim(Step sealed, const std::function<bool(Step, Step)>& is_open);

 private:
  std::map<Step, std::vector<std::shared_ptr<Gift>>> gifts_;  // Oldest first.
  boost::unordered_flat_map<std::uint64_t, std::weak_ptr<FixedPiece>> by_place_;
};

// These are safe on pieces that have not been checked.
[[nodiscard]] bool IsFixed(const Schema& schema, const std::string& array);
[[nodiscard]] bool HasFixed(const Schema& schema, std::span<const Source> pieces);
[[nodiscard]] std::uint64_t PlaceOf(const Source& piece);

// Without the pieces of shared arrays, whose values the ledger sees.
[[nodiscard]] core::FixedSum SumOf(const FixedGroup& pieces);

}  // namespace sluice::client
