// Finds a mark whose attribute comes too late: after a step that may have held it was rounded.
// What it knows is kept in the stream's record, for the writers that restart or take a turn later.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "catalog.h"
#include "extremes.h"
#include "settings.h"

namespace sluice::adios {

class LateMarks {
 public:
  // For writers that go on at `next`. `stored` is as the stream has it, so perhaps only its head.
  void Resume(ByteView stored, Step next);
  // From one rank to the others.
  [[nodiscard]] Bytes Whole() const;
  void Adopt(ByteView whole);
  // Throws if the catalog's attributes name such a mark.
  void Check(const Catalog& catalog, const Settings& settings);
  // For a step that is about to be put.
  void Note(Step step, const Header& header, const Settings& settings);

  [[nodiscard]] bool IsIdle() const { return !HasRounded() && !has_changed_; }
  // What the stream is to keep, if that has changed. It seldom does, since the ranges are coarse.
  [[nodiscard]] std::optional<Bytes> TakeChange();

 private:
  struct Rounding {
    DType dtype{};
    std::uint32_t keep_bits = 0;
    bool convertible = false;
    std::vector<sluice::Attribute> marks;

    bool operator==(const Rounding&) const = default;
  };
  struct Period {
    Step first = 0;
    Rounding rounding;
    std::array<std::uint16_t, 2> range{};  // Of all that has been stored with that rounding.
  };
  struct Rounded {
    std::string type;
    std::vector<Period> periods;
    // If there are any, it is a crowd: it stands for the variables whose names have these hashes.
    std::set<std::uint32_t> members{};
  };
  using Variables = std::map<std::string, Rounded>;
  // Of all that was rounded from step `first` on, in any variable and to any precision.
  struct Summary {
    Step first = 0;
    // For each of the marks' attributes, the range of the variables that lacked it.
    std::array<std::optional<std::array<std::uint16_t, 2>>, 2> ranges{};
  };
  // A note begins with this, for which the ledger always has room.
  struct Head {
    Summary all;
    std::uint64_t checked = 0;  // The digest of marks that came in time for every step.
  };

  struct Known {
    Variables rounded;
    std::optional<Summary> forgotten;
    std::uint64_t digest = 0;
    std::set<std::uint64_t> checked;
    bool has_changed = false;
  };

  [[nodiscard]] bool HasRounded() const { return !rounded_.empty() || forgotten_.has_value(); }
  static Summary SummaryOf(const Period& period);
  static void Include(std::optional<Summary>& into, const Summary& more);
  [[nodiscard]] Bytes NoteWith(const Variables& variables) const;
  void CheckAgainstForgotten(const Attribute& attribute, std::size_t kind) const;
  void CheckNewMarks(const Catalog& catalog);
  // Gives one past the step of the last change that is left.
  static Step ForgetFrom(Variables& variables, Step first);
  static bool MergeOldestAlike(std::vector<Period>& periods);
  // With a crowd for each rounding, whose range holds all its members'. It errs towards a refusal.
  [[nodiscard]] Variables InCrowds() const;
  // Gives the members that the catalog names entries of their own.
  void SingleOut(const Catalog& catalog);

  Variables rounded_;
  std::optional<Summary> forgotten_;  // What `rounded_` may lack.
  std::uint64_t digest_ = 0;          // See Head::checked.
  std::set<std::uint64_t> checked_;   // The hashes of those marks, if this process has seen them.
  bool has_changed_ = false;
};

}  // namespace sluice::adios
