// A writer's copy of its part of the stream's fixed arrays, which it adds to the seal of each step
// that was not given them. See journal/fixed-arrays.md.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/pieces/fixed_sum.h"
#include "client/pieces/pieces.h"

namespace sluice::client {

class FixedPieces {
 public:
  struct Kept {
    Source piece;  // It points to `values`.
    Bytes values;
    FixedSum sum;
    Digest declared{};           // With which it was last given.
    bool saved = false;          // A put of it has succeeded.
    std::vector<Step> given_to;  // The last steps that had it in a put before their seal.
  };

  // What a commit says of its pieces. It leaves out the shared arrays, whose values the ledger
  // sees.
  struct Totals {
    std::uint64_t sum = 0;
    core::FixedCounts counts{};
  };

  // What one put has of the fixed arrays. It must outlive the pieces that were added to that.
  struct Load {
    Totals totals{};
    Totals of_given{};
    std::uint64_t added_bytes = 0;
    std::vector<std::shared_ptr<Kept>> given{};
    std::vector<std::shared_ptr<Kept>> added{};

    // Whether it was given a piece that this writer has yet to save.
    [[nodiscard]] bool HasFresh() const;
  };

  // For an import, whose steps each bring their own.
  void KeepNothing() { keeps_ = false; }
  // The ledger has the counts of this attempt.
  void StopCounting() { counts_ = !keeps_; }

  // Keeps the put's pieces of fixed arrays, and if it seals, adds those that its step lacks. A
  // piece in a new place begins a new part of its array, which replaces that of earlier steps.
  [[nodiscard]] Result<Load> Complete(const Schema& schema, Step step, bool seals,
                                      std::vector<Source>& pieces);
  void NoteSaved(const Load& load);
  // What the put was given is for the step's seal to bring instead.
  static void LeaveToSeal(Step step, const Load& load);
  // The put will never take effect.
  void NoteRefused(Step step, const Load& load);

 private:
  using Place = std::tuple<Dims, Dims, Digest, std::uint32_t>;
  struct Part {
    Step begun_in = 0;
    std::map<Place, std::shared_ptr<Kept>> pieces;
  };

  [[nodiscard]] static Place PlaceOf(const Source& piece);
  [[nodiscard]] std::shared_ptr<Kept> Find(const Source& piece) const;
  void Count(std::uint32_t number, const ArraySpec& array, const FixedSum& sum,
             Totals& totals) const;
  void Keep(Step step, const std::shared_ptr<Kept>& kept, const Load& load);
  void AddLacking(const Schema& schema, Step step, Load& load, std::vector<Source>& pieces) const;

  bool keeps_ = true;
  bool counts_ = true;
  std::map<std::string, Part> parts_;  // By array.
};

// Safe on pieces that have not been checked.
[[nodiscard]] bool IsFixed(const Schema& schema, const Source& piece);
[[nodiscard]] bool HasFixed(const Schema& schema, std::span<const Source> pieces);

}  // namespace sluice::client
