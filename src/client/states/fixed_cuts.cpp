#include "client/states/fixed_cuts.h"

#include <algorithm>
#include <ranges>

namespace sluice::client {
namespace {

using Portion = FixedPart::Portion;

core::FixedSum SumOfPart(const CutRequest& call) {
  core::FixedSum sum;
  for (const Portion& portion : call.part) sum += SumOf(portion.pieces);
  return sum;
}

void AddLacking(const FixedGroup& pieces, const StepHolds& holds, FixedGroup& to) {
  std::ranges::copy_if(pieces, std::back_inserter(to),
                       [&](const auto& kept) { return !holds.pieces.contains(kept->name()); });
}

class ListMatcher {
 public:
  ListMatcher(const CutRequest& call, const StepHolds& holds,
              const std::function<std::uint64_t(const FixedCut&)>& layout_of)
      : call_(call),
        holds_(holds),
        listed_(holds.listed.value()),
        layout_of_(layout_of),
        own_is_left_(call.has_own) {
    if (listed_.fixed) foreign_ = *listed_.fixed;
    for (const std::uint64_t layout : holds.layouts) foreign_.erase(layout);
    for (const Portion& portion : call.part) left_.push_back(&portion);
  }

  std::optional<CutPlan> Plan() && {
    MatchOwn();
    // Any call repeats those that it can, since a new run may add nothing until it has.
    std::erase_if(left_, [&](const Portion* portion) {
      return MatchAlone(*portion) || (!call_.seals && portion->gift != call_.gift);
    });
    FixedGroup rest;
    bool rest_was_given = false;
    for (const Portion* portion : left_) {
      const std::size_t before = rest.size();
      AddLacking(portion->pieces, holds_, rest);
      rest_was_given =
          rest_was_given || (rest.size() > before && portion->gift->step == call_.step);
    }
    if (call_.seals && !rest.empty() && Take({own_is_left_, rest})) rest.clear();

    const core::FixedSum part = SumOfPart(call_);
    const std::optional<core::FixedSum> of_rank = SumOfRank();
    if (part == of_rank) {
      rest.clear();
      foreign_.clear();
      plan_.debt = CutPlan::Debt::kPaid;
    } else if (listed_.sealed && !rest.empty()) {
      const bool may_follow = !call_.seals && (!of_rank || part.cells < of_rank->cells);
      if (rest_was_given && !may_follow) return std::nullopt;
      rest.clear();
      plan_.debt = CutPlan::Debt::kOwed;
    }
    plan_.part_hash = part.hash;
    for (const core::FixedSum& sum : std::views::values(foreign_)) plan_.part_hash += sum.hash;
    plan_.last = {own_is_left_, std::move(rest)};
    if (!own_is_left_ && plan_.last.pieces.empty() && !plan_.repeats.empty()) {
      plan_.last = std::move(plan_.repeats.back());
      plan_.repeats.pop_back();
    }
    return std::move(plan_);
  }

 private:
  bool Take(FixedCut cut) {
    const std::uint64_t layout = layout_of_(cut);
    if (!holds_.Lists(layout)) return false;
    foreign_.erase(layout);
    own_is_left_ = own_is_left_ && !cut.has_own;
    plan_.repeats.push_back(std::move(cut));
    return true;
  }

  // It spares laying out every portion with every call.
  [[nodiscard]] bool MayBeAPuts(const Portion& portion) const {
    return portion.gift == call_.gift || !listed_.fixed ||
           std::ranges::count(std::views::values(*listed_.fixed), SumOf(portion.pieces)) > 0;
  }

  // The earlier writer's call had the other pieces alone, or with one gift.
  void MatchOwn() {
    if (!own_is_left_ || Take({true})) return;
    for (const Portion& portion : call_.part) {
      if (!MayBeAPuts(portion) || !Take({true, portion.pieces})) continue;
      std::erase(left_, &portion);
      return;
    }
  }

  // It may also be in a put that this call cannot repeat, whose sum then shows its values.
  bool MatchAlone(const Portion& portion) {
    FixedGroup lacking;
    AddLacking(portion.pieces, holds_, lacking);
    if (lacking.empty() && portion.gift != call_.gift) return true;
    if (MayBeAPuts(portion) && Take({false, portion.pieces})) return true;
    const core::FixedSum sum = SumOf(portion.pieces);
    const auto put =
        std::ranges::find(foreign_, sum, [](const auto& entry) { return entry.second; });
    if (put == foreign_.end()) return false;
    foreign_.erase(put);
    return true;
  }

  [[nodiscard]] std::optional<core::FixedSum> SumOfRank() const {
    if (!listed_.fixed) return std::nullopt;
    core::FixedSum all;
    for (const core::FixedSum& sum : std::views::values(*listed_.fixed)) all += sum;
    return all;
  }

  const CutRequest& call_;
  const StepHolds& holds_;
  const wire::RankPuts& listed_;
  const std::function<std::uint64_t(const FixedCut&)>& layout_of_;
  bool own_is_left_;
  std::vector<const Portion*> left_;                 // That this call must see to.
  std::map<std::uint64_t, core::FixedSum> foreign_;  // Not known to be of this writer's part.
  CutPlan plan_;
};

}  // namespace

void StepHolds::Note(const FixedGroup& saved, std::uint64_t layout) {
  for (const std::shared_ptr<FixedPiece>& kept : saved) pieces.insert(kept->name());
  layouts.insert(layout);
  if (!listed || Lists(layout)) return;
  listed->layouts.insert(std::ranges::lower_bound(listed->layouts, layout), layout);
  if (listed->fixed) listed->fixed->emplace(layout, SumOf(saved));
}

bool StepHolds::Lists(std::uint64_t layout) const {
  return listed && std::ranges::binary_search(listed->layouts, layout);
}

CutPlan CutAsCalled(const CutRequest& call, const StepHolds& holds) {
  CutPlan plan{.last = {call.has_own}, .part_hash = SumOfPart(call).hash};
  FixedGroup& pieces = plan.last.pieces;
  for (const auto& [gift, own] : call.part) {
    if (gift == call.gift) {
      pieces.insert(pieces.end(), own.begin(), own.end());
    } else if (call.seals && (gift->step != call.step || gift->fate != Gift::Fate::kRunning)) {
      AddLacking(own, holds, pieces);
    }
  }
  return plan;
}

std::optional<CutPlan> CutAsListed(const CutRequest& call, const StepHolds& holds,
                                   const std::function<std::uint64_t(const FixedCut&)>& layout_of) {
  return ListMatcher(call, holds, layout_of).Plan();
}

}  // namespace sluice::client
