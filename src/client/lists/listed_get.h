// The part of a get in which the reader skips indices or has an index list, or the writers had one.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/lists/known_cuts.h"

namespace sluice::client {

class ListedGet {
 public:
  // Whether a piece is for this class, and not just a box of an array that was put as boxes.
  [[nodiscard]] static bool Takes(const KnownCut& known, const Numbered<Target>& piece);

  // Plans what `known` has no plan for. The pieces are checked, in order, and outlive this.
  ListedGet(std::shared_ptr<KnownCut> known, std::span<const Numbered<Target>> pieces);

  // What to ask the ledger: where the puts with these layouts are, and where these boxes are.
  [[nodiscard]] const std::vector<Digest>& layouts() const { return layouts_; }
  [[nodiscard]] const core::Layout& boxes() const { return boxes_; }

  // Takes the answers, and returns the job that reads what was put. May be called again.
  [[nodiscard]] Result<transfer::GetJob> Prepare(const core::Plan& of_layouts,
                                                 const core::Plan& of_boxes) const;
  // Call it once, when such a job has succeeded.
  void Finish() const;
  // In place of those two: a job that adds what was put of each piece to that piece's total.
  using TotalOf = std::function<summary::Total*(const Target&)>;
  [[nodiscard]] Result<transfer::GetJob> PrepareTotals(const core::Plan& of_layouts,
                                                       const core::Plan& of_boxes,
                                                       const TotalOf& total_of) const;
  // As for Exert.
  [[nodiscard]] std::uint64_t UnitsToFinish() const;

 private:
  // Pieces that are alike but for their array and their memory.
  struct Group {
    std::vector<Numbered<Target>> pieces;
    const Cut::Family* family = nullptr;
    geometry::Selection selection;
    std::shared_ptr<const Routes> plan{};  // If there is a family.
    std::uint32_t first_box = 0;           // Its patches in `boxes_`.
    std::uint32_t end_box = 0;
    bool by_points = false;  // It has patches for each point of its list, and not for their bounds.

    [[nodiscard]] const Target& first() const { return *pieces.front().piece; }
    [[nodiscard]] bool shuffles() const { return plan && plan->shuffle; }
  };

  void FindPlans(const std::vector<bool>& may_shuffle);
  void WantBoxes(Group& group, bool may_ask_for_points);
  // Each once. They may lie in `room`.
  [[nodiscard]] Matches OwnMatches(const Group& group, const core::Plan& plan,
                                   std::vector<core::Plan::Match>& room) const;
  [[nodiscard]] Result<transfer::GetJob> JobWithoutParts(const core::Plan& of_layouts,
                                                         const core::Plan& of_boxes) const;
  // Gives the number of elements that each piece is given.
  std::vector<std::uint64_t> AddParts(const Group& group, Matches matches,
                                      transfer::GetJob& job) const;
  void AddListed(const Group& group, transfer::GetJob& job) const;
  void AddBoxes(const Group& group, Matches matches, transfer::GetJob& job,
                std::span<std::uint64_t> covered) const;
  [[nodiscard]] Error WhyUncovered(const Group& group, std::uint32_t array, Matches matches) const;

  std::shared_ptr<KnownCut> known_;
  const Cut& cut_;
  std::vector<Group> groups_;
  std::vector<Digest> layouts_;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> layout_of_put_;
  core::Layout boxes_;
};

}  // namespace sluice::client
