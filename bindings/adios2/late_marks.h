// Finds a mark whose attribute comes too late: after a step that may have held it was rounded.
// What it knows is kept in the stream's record, for the writers that restart or take a turn later.
#pragma once

#include <map>
#include <set>
#include <string>

#include "catalog.h"
#include "extremes.h"
#include "settings.h"

namespace sluice::adios {

class LateMarks {
 public:
  // For writers that go on at `next`. `stored` is as the stream has it, which may have had no room.
  void Resume(ByteView stored, Step next);
  // From one rank to the others.
  [[nodiscard]] Bytes Whole() const;
  void Adopt(ByteView whole);
  // Throws if the catalog's attributes name such a mark.
  void Check(const Catalog& catalog, const Settings& settings);
  // For a step that is about to be put.
  void Note(Step step, const Header& header, const Settings& settings);

  [[nodiscard]] bool IsIdle() const { return rounded_.empty() && !has_changed_; }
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

  // Gives one past the step of the last change that is left.
  static Step ForgetFrom(Variables& variables, Step first);
  static bool MergeOldestAlike(std::vector<Period>& periods);
  // With a crowd for each rounding, whose range holds all its members'. It errs towards a refusal.
  [[nodiscard]] Variables InCrowds() const;
  // Gives the members that the catalog names entries of their own.
  void SingleOut(const Catalog& catalog);

  Variables rounded_;
  bool has_changed_ = false;
};

}  // namespace sluice::adios
