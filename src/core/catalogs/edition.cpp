#include "core/catalogs/edition.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "core/cluster/disk_copies.h"

namespace sluice::core {
namespace {

constexpr std::uint64_t kMostPages = 16384;

std::vector<NodeId> PossibleHolders(const Overview& state, std::span<const NodeId> spared) {
  std::vector<NodeId> nodes;
  for (const Node& node : state.nodes) {
    if (TakesPuts(node.state()) && std::ranges::count(spared, node.info.id) == 0) {
      nodes.push_back(node.info.id);
    }
  }
  return nodes;
}

DiskSpread SpreadOf(const Overview& state, std::span<const NodeId> nodes) {
  DiskSpread spread(state);
  for (const NodeId node : nodes) spread.Add(state.nodes[node]);
  return spread;
}

std::size_t DomainsAmong(const Overview& state, std::span<const NodeId> nodes) {
  return SpreadOf(state, nodes).size();
}

// A page outlasts one more loss than the data does, wherever there are domains enough.
std::size_t LeastPageCopies(const Overview& state) {
  const std::size_t covered = DisksThatMayBeLost(state);
  return std::clamp(DomainsAmong(state, PossibleHolders(state, {})), covered + 1, covered + 2);
}

void DrawMoreHolders(const Overview& state, std::vector<NodeId> nodes, std::uint64_t seed,
                     std::vector<NodeId>& holders) {
  DiskSpread spread = SpreadOf(state, holders);
  while (holders.size() < kPageCopies) {
    std::erase_if(nodes, [&](NodeId node) { return !spread.WouldGrow(state.nodes[node]); });
    if (nodes.empty()) break;
    holders.push_back(nodes[HashOf(seed, holders.size()) % nodes.size()]);
    spread.Add(state.nodes[holders.back()]);
  }
  holders.shrink_to_fit();
}

const Edition::Page* FindPageWithNo(const Edition& edition, const auto& such_a_holder) {
  const auto found = std::ranges::find_if(edition.pages, [&](const Edition::Page& page) {
    return std::ranges::none_of(page.holders, such_a_holder);
  });
  return found != edition.pages.end() ? &*found : nullptr;
}

}  // namespace

bool CanHoldEdition(const Overview& state, std::span<const NodeId> spared) {
  return DomainsAmong(state, PossibleHolders(state, spared)) >= LeastPageCopies(state);
}

bool CanHoldMakeshift(const Overview& state, std::span<const NodeId> spared, bool lasting) {
  return CanHoldEdition(state, {}) &&
         (!lasting ||
          DomainsAmong(state, PossibleHolders(state, spared)) > DisksThatMayBeLost(state));
}

Edition CutEdition(const Overview& state, ByteView catalog, std::uint32_t page_bytes,
                   std::span<const NodeId> spared) {
  Edition edition{state.index, ChecksumOf(catalog), catalog.size(),
                  std::max<std::uint32_t>(page_bytes, DivideUp(catalog.size(), kMostPages))};
  const std::vector<NodeId> nodes = PossibleHolders(state, spared);
  edition.makeshift = !CanHoldEdition(state, spared);
  edition.pages.resize(DivideUp(edition.bytes, edition.page_bytes));
  for (std::size_t page = 0; page < edition.pages.size(); ++page) {
    auto& [checksum, holders] = edition.pages[page];
    checksum = ChecksumOf(catalog.subspan(edition.OffsetOf(page), edition.LengthOf(page)));
    const std::uint64_t seed = HashOf(edition.checksum, page);
    DrawMoreHolders(state, nodes, seed, holders);
    if (edition.makeshift) DrawMoreHolders(state, PossibleHolders(state, {}), seed, holders);
    for (const NodeId node : holders) edition.holders.try_emplace(node);
  }
  return edition;
}

// Each catalog has another fullest holder, so over many of them a node has only what is its due.
// The fewer nodes are left once other domains have been drawn, the more that is.
std::uint64_t PagesOfFullestHolder(const Overview& state, const Edition& edition,
                                   std::span<const NodeId> spared) {
  const std::vector<NodeId> nodes = PossibleHolders(state, spared);
  boost::container::flat_map<NodeId, std::size_t> by_id;
  for (const NodeId node : nodes) {
    ++by_id[state.by_racks ? state.nodes[node].rack : state.nodes[node].domain];
  }
  const auto sizes = std::views::values(by_id);
  std::vector<std::size_t> domains(sizes.begin(), sizes.end());
  std::ranges::sort(domains, std::greater());
  const std::uint64_t all = RoundUp(edition.bytes, kBlockBytes);
  std::uint64_t due = 0;
  std::size_t left = nodes.size();
  for (std::size_t copy = 0; copy < kPageCopies && left > 0; left -= domains[copy++]) {
    due += DivideUp(all, left) * (state.by_racks ? DisksThatMayBeLost(state) : 1);
  }
  return edition.makeshift ? all : std::min(all, 2 * due);
}

bool IsWellPlaced(const Overview& state, const Edition& edition) {
  const auto stays = [&](const auto& holder) {
    return holder.second != PagesOnNode::kGone && TakesPuts(state.nodes[holder.first].state());
  };
  const auto has_enough = [&](const Edition::Page& page) {
    const std::size_t copies = DomainsAmong(state, page.holders);
    return copies == kPageCopies || copies >= LeastPageCopies(state);
  };
  return std::ranges::all_of(edition.holders, stays) &&
         std::ranges::all_of(edition.pages, has_enough);
}

std::vector<NodeId> HoldersOffDisk(const Edition& edition) {
  std::vector<NodeId> nodes;
  for (const auto& [node, pages] : edition.holders) {
    if (pages != PagesOnNode::kHeld) nodes.push_back(node);
  }
  return nodes;
}

bool OutlastsReboot(const Overview& state, const Edition& edition) {
  return std::ranges::all_of(edition.pages, [&](const Edition::Page& page) {
    std::vector<NodeId> disks;
    std::ranges::copy_if(page.holders, std::back_inserter(disks), [&](NodeId node) {
      return CanReturnPages(state, edition, node) && edition.holders.at(node) == PagesOnNode::kHeld;
    });
    return DomainsAmong(state, disks) > DisksThatMayBeLost(state);
  });
}

bool IsWritten(const Overview& state, const Edition& edition, bool lasting) {
  if (!edition.makeshift) return HoldersOffDisk(edition).empty();
  return std::ranges::count(std::views::values(edition.holders), PagesOnNode::kAwaited) == 0 &&
         (!lasting || OutlastsReboot(state, edition));
}

bool CanReturnPages(const Overview& state, const Edition& edition, NodeId holder) {
  const Node& node = state.nodes[holder];
  const PagesOnNode pages = edition.holders.at(holder);
  return !node.dead && !node.removed &&
         (pages == PagesOnNode::kHeld || pages == PagesOnNode::kOffDisk);
}

const Edition::Page* FindUnreachablePage(const Overview& state, const Edition& edition) {
  return FindPageWithNo(edition, [&](NodeId node) { return CanReturnPages(state, edition, node); });
}

const Edition::Page* FindUnreachablePage(const Overview& state, const Edition& edition,
                                         const std::vector<bool>& present) {
  return FindPageWithNo(
      edition, [&](NodeId node) { return present[node] && CanReturnPages(state, edition, node); });
}

const Edition::Page* FindLostPage(const Overview& state, const Edition& edition) {
  return FindPageWithNo(edition, [&](NodeId node) {
    return !state.nodes[node].removed && edition.holders.at(node) != PagesOnNode::kGone;
  });
}

}  // namespace sluice::core
