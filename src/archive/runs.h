// A set of numbers that come in many short runs, at a few bytes a run.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/basics.h"
#include "geometry/picks.h"

namespace sluice::archive {

class Runs {
 public:
  // Each block is where some runs begin and end, as packed Picks. Nothing if they are malformed.
  [[nodiscard]] static std::optional<Runs> Of(std::vector<Bytes> blocks);

  class Builder {
   public:
    // Each call's numbers are above the last one's.
    void Add(std::uint64_t from, std::uint64_t to);
    [[nodiscard]] Runs Finish() &&;

   private:
    void Pack();

    std::vector<Bytes> blocks_;
    std::vector<std::int64_t> bounds_;
  };

  // It is quickest if each call asks for numbers just above the last one's.
  class Cursor {
   public:
    explicit Cursor(const Runs& runs) : runs_(runs) {}
    // Visits the part of each run that lies in [from, to).
    void ForEachIn(std::uint64_t from, std::uint64_t to,
                   const std::function<void(std::uint64_t, std::uint64_t)>& visit);

   private:
    const Runs& runs_;
    std::optional<std::size_t> block_;
    geometry::Picks bounds_;
  };

  [[nodiscard]] const std::vector<Bytes>& blocks() const { return blocks_; }
  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] std::uint64_t numbers() const { return numbers_; }
  // Past the greatest number.
  [[nodiscard]] std::uint64_t end() const { return ends_.empty() ? 0 : ends_.back(); }

  bool operator==(const Runs&) const = default;

 private:
  std::vector<Bytes> blocks_;
  std::vector<std::uint64_t> ends_;  // Of each block.
  std::uint64_t count_ = 0;
  std::uint64_t numbers_ = 0;
};

}  // namespace sluice::archive
