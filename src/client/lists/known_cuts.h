// What a client keeps of the index lists that it has read, since later steps are usually cut alike.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "client/lists/routes.h"

namespace sluice::client {

struct KnownCut {
  enum class Extent : std::uint8_t { kWhole, kExcerpt };

  explicit KnownCut(std::shared_ptr<const Schema> schema, Extent known = Extent::kWhole)
      : cut(std::move(schema)), extent(known) {}

  // Those of the arrays that also have lists.
  void NoteBoxes(std::span<const core::Patch> boxes);
  // Whether the ledger must be asked for boxes of the array.
  [[nodiscard]] bool MayHaveBoxes(std::uint32_t array) const {
    return cut.FamilyOf(array) == nullptr || with_boxes[array];
  }
  // Any thread may call these two. Null if there is none.
  [[nodiscard]] std::shared_ptr<const Routes> Find(const Digest& key);
  void Keep(const Digest& key, const std::shared_ptr<const Routes>& plan);

  Cut cut;
  Extent extent;
  Digest name;                       // By which it is kept, if it is.
  directory::Numberings numberings;  // In the excerpt of no cells, which a reader asks for first.
  std::vector<bool> with_boxes;      // By array, for those that have a family.
  // Some tables are lost. What the rest do not cover may then have been put all the same.
  std::optional<Error> lost;
  std::mutex plans_mutex;
  boost::unordered_flat_map<Digest, std::shared_ptr<const Routes>> plans;
  std::atomic<std::uint64_t> plan_bytes = 0;
};

class KnownCuts {
 public:
  // Past either limit, the cuts that were used longest ago are forgotten, but never the last.
  static constexpr std::size_t kMostCuts = 16;  // That are whole.
  static constexpr std::uint64_t kMostBytes = 256 * kMiB;

  // Null if it is not known.
  [[nodiscard]] std::shared_ptr<KnownCut> Find(const Digest& name);
  void Keep(const Digest& name, std::shared_ptr<KnownCut> known);
  // After plans have been added to it.
  void Recount(const KnownCut& known) { std::ignore = Find(known.name); }

 private:
  struct Kept {
    std::shared_ptr<KnownCut> known;
    std::uint64_t bytes = 0;  // As of its last use, since plans are added on other threads.
  };
  using Place = std::list<Kept>::iterator;

  void NoteUse(Place place);
  void Forget(Place place);

  std::list<Kept> kept_;  // The last used first.
  boost::unordered_flat_map<Digest, Place> places_;
  std::uint64_t bytes_ = 0;
};

}  // namespace sluice::client
