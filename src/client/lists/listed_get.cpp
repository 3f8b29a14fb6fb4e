#include "client/lists/listed_get.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/effort.h"
#include "base/text.h"
#include "client/lists/alike.h"
#include "client/lists/coverage.h"
#include "client/pieces/every.h"
#include "client/pieces/shared_stripes.h"
#include "geometry/box.h"

namespace sluice::client {
namespace {

using geometry::Choice;
using Pieces = std::span<const Numbered<Target>>;

std::byte* BaseOf(const Target& piece) { return static_cast<std::byte*>(piece.data); }

// Where each piece's memory starts, in bytes from the first's. One pattern can so run through
// hundreds of arrays, and a request stays as short as for one.
Choice BasesOf(Pieces pieces) {
  const auto address = [](const Numbered<Target>& each) {
    return reinterpret_cast<std::intptr_t>(each.piece->data);
  };
  std::vector<std::int64_t> offsets;
  offsets.reserve(pieces.size());
  for (const auto& each : pieces) offsets.push_back(address(each) - address(pieces.front()));
  return Choice::Of(geometry::Picks(std::move(offsets)));
}

// Names all that a plan depends on.
Key KeyOf(const Cut& cut, const Numbered<Target>& each, bool may_shuffle) {
  const Target& piece = *each.piece;
  const Digest list = piece.list ? piece.list.sorted().identity : Digest{};
  Key key(piece, cut.array(each.array));
  key.AddAll(piece.strides).Add(list.low, list.high, may_shuffle);
  return key;
}

auto Overlapping(const Target& piece) {
  return Fail(Code::kSystem, "the puts of array {} overlap", Quoted(piece.array));
}

// Twice as many fit in a request to any node.
constexpr std::size_t kMostPointBoxes = 4096;

// Whether the bounds of the piece's list probably hold far more puts than it has points.
bool MissesMostPuts(const Cut& cut, const Numbered<Target>& each) {
  if (!each.piece->list) return false;
  const SortedList& list = each.piece->list.sorted();
  const auto along = std::span(cut.array(each.array).shape).subspan(each.piece->axis, list.axes);
  const std::uint64_t of_one_rank =
      DivideUp(geometry::Elements(along), cut.schema().declaration().participants);
  const std::uint64_t reach = list.indices.values().back() - list.indices[0];
  return reach / of_one_rank >= 4 * list.indices.size();
}

}  // namespace

bool ListedGet::Takes(const KnownCut& known, const Numbered<Target>& piece) {
  return !IsBox(*piece.piece) || known.lost || known.cut.FamilyOf(piece.array) != nullptr;
}

ListedGet::ListedGet(std::shared_ptr<KnownCut> known, Pieces pieces)
    : known_(std::move(known)), cut_(known_->cut) {
  // Two pieces of one array may share memory, as the halos of neighbouring tiles do.
  std::vector<bool> may_shuffle(cut_.schema().declaration().arrays.size());
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    const std::uint32_t array = pieces[at].array;
    may_shuffle[array] = !known_->MayHaveBoxes(array) && (at == 0 || pieces[at - 1].array != array);
  }
  const auto key_of = [&](const Numbered<Target>& each) {
    const Cut::Family* family = cut_.FamilyOf(each.array);
    return KeyOf(cut_, each, may_shuffle[each.array])
        .Add(family != nullptr ? family->first_array : kMaxArrays, known_->MayHaveBoxes(each.array))
        .digest();
  };
  for (std::vector<Numbered<Target>>& alike : GroupAlike(pieces, key_of)) {
    const auto [array, piece] = alike.front();
    Group& group = groups_.emplace_back(Group{std::move(alike), cut_.FamilyOf(array),
                                              SelectionOf(*piece, cut_.array(array).shape)});
    if (known_->MayHaveBoxes(array)) WantBoxes(group, pieces.size() <= kMostPointBoxes);
  }
  FindPlans(may_shuffle);
  for (const Group& group : groups_) {
    if (!group.plan) continue;
    for (const Routes::Route& route : group.plan->routes) {
      const std::uint32_t put = group.family->holdings[route.holding].put;
      const bool is_new = layout_of_put_.try_emplace(put, layouts_.size()).second;
      if (is_new) layouts_.push_back(cut_.puts()[put].layout);
    }
  }
}

void ListedGet::WantBoxes(Group& group, bool may_ask_for_points) {
  const auto want = [&](const geometry::Selection& some) {
    const Box bounds = some.Bounds(cut_.array(group.pieces.front().array).shape);
    core::Layout own;
    for (const auto& [array, piece] : group.pieces) {
      core::Append(own, array, SizeOf(piece->dtype), bounds);
    }
    for (core::Patch& patch : own) {
      patch.offset = core::BytesOf(boxes_);
      boxes_.push_back(std::move(patch));
    }
  };
  group.first_box = boxes_.size();
  want(group.selection);
  const Target& piece = group.first();
  group.by_points =
      may_ask_for_points && MissesMostPuts(cut_, group.pieces.front()) &&
      group.first_box + (boxes_.size() - group.first_box) * piece.list.size() <= kMostPointBoxes;
  if (group.by_points) {
    boxes_.resize(group.first_box);
    geometry::Selection point = group.selection;
    for (const std::int64_t index : piece.list.sorted().indices.values()) {
      point.axes[piece.axis].indices = {index, 1};
      want(point);
    }
  }
  group.end_box = boxes_.size();
}

Matches ListedGet::OwnMatches(const Group& group, const core::Plan& plan,
                              std::vector<core::Plan::Match>& room) const {
  const Matches own(
      std::ranges::lower_bound(plan.matches, group.first_box, {}, &core::Plan::Match::wanted),
      std::ranges::lower_bound(plan.matches, group.end_box, {}, &core::Plan::Match::wanted));
  if (!group.by_points) return own;
  room.clear();
  std::set<std::tuple<std::uint32_t, std::uint64_t, std::uint32_t>> seen;
  std::ranges::copy_if(own, std::back_inserter(room), [&](const core::Plan::Match& match) {
    return seen.emplace(match.put, match.stored.offset, boxes_[match.wanted].first_array).second;
  });
  return room;
}

void ListedGet::FindPlans(const std::vector<bool>& may_shuffle) {
  struct Missing {
    std::vector<Wanted> wanted;
    std::vector<Digest> keys;
    std::vector<std::vector<Group*>> users;
    boost::unordered_flat_map<Digest, std::size_t> numbers;
  };
  std::map<Digest, Missing> by_decomposition;
  for (Group& group : groups_) {
    if (group.family == nullptr) continue;
    const Numbered<Target>& first = group.pieces.front();
    const Digest& decomposition = group.family->decomposition;
    const Digest key = KeyOf(cut_, first, may_shuffle[first.array])
                           .Add(decomposition.low, decomposition.high)
                           .digest();
    group.plan = known_->Find(key);
    if (group.plan) continue;
    Missing& missing = by_decomposition[decomposition];
    const auto [number, is_new] = missing.numbers.try_emplace(key, missing.keys.size());
    if (is_new) {
      missing.wanted.push_back({first.piece, may_shuffle[first.array]});
      missing.keys.push_back(key);
      missing.users.emplace_back();
    }
    missing.users[number->second].push_back(&group);
  }
  for (const auto& [decomposition, missing] : by_decomposition) {
    const auto plans = PlanRoutes(cut_, *missing.users.front().front()->family, missing.wanted);
    for (std::size_t at = 0; at < plans.size(); ++at) {
      known_->Keep(missing.keys[at], plans[at]);
      for (Group* user : missing.users[at]) user->plan = plans[at];
    }
  }
}

void ListedGet::AddListed(const Group& group, transfer::GetJob& job) const {
  const Choice arrays = Choice::Of(ArraysOf(group.pieces));
  const Choice bases = BasesOf(group.pieces);
  boost::unordered_flat_map<std::uint32_t, Choice> places_in_set;
  Exert(group.plan->routes.size() * 8);
  for (const Routes::Route& route : group.plan->routes) {
    const Cut::Holding& holding = group.family->holdings[route.holding];
    const auto [places, is_new] = places_in_set.try_emplace(holding.set);
    if (is_new) places->second = Meet(arrays, Choice::Of(cut_.ArraysOf(holding))).in_second;
    transfer::GetJob::Part& part = job.parts.emplace_back(transfer::GetJob::Part{
        layout_of_put_.at(holding.put), route.source, BaseOf(group.first()), route.target});
    part.source.offset += static_cast<std::int64_t>(holding.offset);
    part.source.Repeat(places->second,
                       static_cast<std::int64_t>(cut_.PortionOf(holding).array_bytes));
    part.target.Repeat(bases, 1);
  }
}

void ListedGet::AddBoxes(const Group& group, Matches matches, transfer::GetJob& job,
                         std::span<std::uint64_t> covered) const {
  const ArraySpec& spec = cut_.array(group.pieces.front().array);
  const Choice bases = BasesOf(group.pieces);
  for (const auto& [index, put, stored] : matches) {
    const core::Patch& wanted = boxes_[index];
    const std::uint32_t first =
        std::max({wanted.first_array, stored.first_array, group.pieces.front().array});
    const std::uint32_t end =
        std::min({wanted.first_array + wanted.arrays, stored.first_array + stored.arrays,
                  group.pieces.back().array + 1});
    if (first >= end || stored.array_bytes() == 0) continue;
    const std::optional<geometry::Overlap> overlap = Meet(
        geometry::Selection::Of(spec.shape, stored.box, {}, stored.element_bytes), group.selection);
    if (!overlap) continue;
    const auto piece = static_cast<std::size_t>(
        std::ranges::lower_bound(group.pieces, first, {}, &Numbered<Target>::array) -
        group.pieces.begin());
    transfer::GetJob::Part& part = job.parts.emplace_back(transfer::GetJob::Part{
        static_cast<std::uint32_t>(layouts_.size() + put),
        PatternOf(overlap->in_first, stored.element_bytes), BaseOf(group.first()),
        PatternOf(overlap->in_second, stored.element_bytes)});
    part.source.offset += static_cast<std::int64_t>(stored.offset);
    part.source.Repeat({first - stored.first_array, end - first},
                       static_cast<std::int64_t>(stored.array_bytes()));
    part.target.Repeat(bases.Slice(piece, end - first), 1);
    for (std::uint64_t& count : covered.subspan(piece, end - first)) count += overlap->elements;
  }
}

Error ListedGet::WhyUncovered(const Group& group, std::uint32_t array, Matches matches) const {
  if (known_->lost) return *known_->lost;
  const ArraySpec& spec = cut_.array(array);
  std::vector<Box> covers;
  for (const auto& [index, put, stored] : matches) {
    const auto has_array = [&](const core::Patch& patch) {
      return array - patch.first_array < patch.arrays;
    };
    if (has_array(boxes_[index]) && has_array(stored)) covers.push_back(stored.box);
  }
  std::uint64_t first = std::numeric_limits<std::uint64_t>::max();
  for (const Box& hole :
       HolesOf(cut_, array, std::move(covers), group.selection.Bounds(spec.shape))) {
    const auto overlap = Meet(geometry::Selection::Of(spec.shape, hole, {}, 1), group.selection);
    if (overlap) first = std::min(first, overlap->position);
  }
  return {Code::kHole,
          fmt::format("nobody put [{}] of array {}, and it has no fill value",
                      fmt::join(geometry::IndexAt(first, spec.shape), ", "), Quoted(spec.name))};
}

std::vector<std::uint64_t> ListedGet::AddParts(const Group& group, Matches matches,
                                               transfer::GetJob& job) const {
  std::vector<std::uint64_t> covered(group.pieces.size(), group.plan ? group.plan->elements : 0);
  if (group.plan) AddListed(group, job);
  if (!matches.empty()) AddBoxes(group, matches, job, covered);
  return covered;
}

Result<transfer::GetJob> ListedGet::JobWithoutParts(const core::Plan& of_layouts,
                                                    const core::Plan& of_boxes) const {
  if (Status sound = CheckPlan(cut_.schema(), boxes_, of_boxes, of_boxes.matches); !sound) {
    return Fail(sound.error());
  }
  const core::Plan& either = layouts_.empty() ? of_boxes : of_layouts;
  transfer::GetJob job{.generation = either.generation, .on_flash = either.on_flash};
  job.puts = of_layouts.puts;
  std::ranges::copy(of_boxes.puts, std::back_inserter(job.puts));
  return job;
}

Result<transfer::GetJob> ListedGet::PrepareTotals(const core::Plan& of_layouts,
                                                  const core::Plan& of_boxes,
                                                  const TotalOf& total_of) const {
  Result<transfer::GetJob> job = JobWithoutParts(of_layouts, of_boxes);
  if (!job) return job;
  for (const Group& group : groups_) {
    std::vector<core::Plan::Match> room;
    const Matches matches = OwnMatches(group, of_boxes, room);
    // No part may run through two arrays.
    Group alone = group;
    for (const Numbered<Target>& each : group.pieces) {
      alone.pieces = {each};
      const std::size_t earlier = job->parts.size();
      const std::uint64_t covered = AddParts(alone, matches, *job).front();
      if (covered > group.selection.elements()) return Overlapping(*each.piece);
      if (known_->lost && covered < group.selection.elements()) return Fail(*known_->lost);
      summary::Total* const total = total_of(*each.piece);
      for (auto& part : std::span(job->parts).subspan(earlier)) part.total = total;
    }
  }
  ShareStripes(*job, {&of_layouts, &of_boxes});
  return job;
}

Result<transfer::GetJob> ListedGet::Prepare(const core::Plan& of_layouts,
                                            const core::Plan& of_boxes) const {
  Result<transfer::GetJob> job = JobWithoutParts(of_layouts, of_boxes);
  if (!job) return job;
  for (const Group& group : groups_) {
    std::vector<core::Plan::Match> room;
    const Matches matches = OwnMatches(group, of_boxes, room);
    const std::vector<std::uint64_t> covered = AddParts(group, matches, *job);

    // Holes may be as scattered as the lists, so the fill value goes everywhere first.
    const std::uint64_t elements = group.selection.elements();
    const geometry::Strided all = PatternOf(group.selection.spreads(), SizeOf(group.first().dtype));
    const geometry::Scatterer out(0);
    for (std::size_t at = 0; at < covered.size(); ++at) {
      if (covered[at] == elements) continue;
      const auto [array, piece] = group.pieces[at];
      if (covered[at] > elements) return Overlapping(*piece);
      const ByteView fill = FillOf(cut_.array(array));
      if (fill.empty() || known_->lost) return Fail(WhyUncovered(group, array, matches));
      if (!group.shuffles()) Fill(BaseOf(*piece), all, fill, out);
    }
  }
  ShareStripes(*job, {&of_layouts, &of_boxes});
  return job;
}

std::uint64_t ListedGet::UnitsToFinish() const {
  std::uint64_t elements = 0;
  for (const Group& group : groups_) {
    const Target& piece = group.first();
    if (group.shuffles() || (piece.list && piece.list.sorted().repeated_index)) {
      elements += group.pieces.size() * geometry::Elements(piece.box.count);
    }
  }
  return elements / 4;
}

void ListedGet::Finish() const {
  Bytes scratch;
  for (const Group& group : groups_) {
    for (const auto& [array, piece] : group.pieces) {
      if (group.shuffles()) {
        group.plan->shuffle->Apply(BaseOf(*piece), FillOf(cut_.array(array)), scratch);
      }
      CopyRepeats(*piece, group.selection);
    }
  }
}

}  // namespace sluice::client
