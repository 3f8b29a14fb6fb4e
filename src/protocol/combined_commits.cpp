#include "protocol/combined_commits.h"

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

namespace sluice::core {
namespace {

// A replica decodes all of a combination at once, so commits of many boxes stay out.
constexpr std::size_t kMostOutlineBytes = 256;

// Null unless the command is a commit with nothing that a combination leaves out.
const Commit* Combinable(const Command& command) {
  const auto* sent = std::get_if<StreamCommand>(&command);
  const auto* commit = sent != nullptr ? std::get_if<Commit>(&sent->action) : nullptr;
  if (commit == nullptr || !commit->layout || !commit->placement || commit->checked ||
      commit->lists_lost || !commit->shared.empty() ||
      (commit->fixed && !commit->fixed->counts.empty()) ||
      commit->author != Author{commit->author.tenure}) {
    return nullptr;
  }
  const std::optional<PackedLayout>& body = commit->layout->body;
  return !body || (body->lists.empty() && body->outline.size() <= kMostOutlineBytes) ? commit
                                                                                     : nullptr;
}

// Of a command that is Combinable.
auto CommonPartOf(const Command& command) {
  const auto& sent = std::get<StreamCommand>(command);
  const auto& commit = std::get<Commit>(sent.action);
  return std::tie(sent.stream, sent.epoch, commit.step, commit.generation, commit.as_of,
                  commit.declared, sent.life);
}

bool Alike(const Command& a, const Command& b) {
  return Combinable(a) != nullptr && Combinable(b) != nullptr && CommonPartOf(a) == CommonPartOf(b);
}

CombinedCommits CombineRun(std::span<Command> run) {
  const auto& [stream, epoch, step, generation, as_of, declared, life] = CommonPartOf(run.front());
  CombinedCommits combined{stream, epoch, step, generation, as_of, declared};
  combined.life = life;
  std::map<std::pair<NodeId, Incarnation>, std::uint32_t> places;
  for (Command& command : run) {
    auto& commit = std::get<Commit>(std::get<StreamCommand>(command).action);
    combined.puts.push_back({commit.participant,
                             commit.seal,
                             std::move(commit.layout).value(),
                             commit.contents,
                             std::move(commit.placement).value(),
                             {},
                             commit.author.tenure,
                             commit.spent_ms,
                             std::move(commit.fixed)});
    for (const Receipt& receipt : commit.receipts) {
      const auto [place, added] =
          places.try_emplace({receipt.node, receipt.incarnation}, places.size());
      if (added) combined.receipts.push_back(receipt);
      combined.puts.back().receipts.push_back(place->second);
    }
  }
  return combined;
}

}  // namespace

std::vector<Command> Combine(std::vector<Command> commands) {
  std::vector<Command> fewer;
  for (std::span<Command> rest = commands; !rest.empty();) {
    std::size_t run = 1;
    while (run < rest.size() && Alike(rest.front(), rest[run])) ++run;
    fewer.push_back(run > 1 ? CombineRun(rest.first(run)) : std::move(rest.front()));
    rest = rest.subspan(run);
  }
  return fewer;
}

StreamCommand Separate(const CombinedCommits& combined, CombinedCommits::Put put) {
  Commit commit{.step = combined.step,
                .participant = put.participant,
                .seal = put.seal,
                .generation = combined.generation,
                .layout = std::move(put.layout),
                .contents = put.contents,
                .placement = std::move(put.placement),
                .as_of = combined.as_of,
                .declared = combined.declared,
                .author = {put.tenure},
                .spent_ms = put.spent_ms,
                .fixed = std::move(put.fixed)};
  commit.receipts.reserve(put.receipts.size());
  for (const std::uint32_t place : put.receipts) {
    if (place < combined.receipts.size()) commit.receipts.push_back(combined.receipts[place]);
  }
  return {combined.stream, combined.epoch, std::move(commit), combined.life};
}

}  // namespace sluice::core
