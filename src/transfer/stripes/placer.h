// Chooses how wide a put's stripes are, and which node gets each fragment.
#pragma once

#include <optional>
#include <vector>

#include "transfer/flow/flow.h"
#include "transfer/jobs/transfer.h"
#include "transfer/links/links.h"

namespace sluice::transfer {

// Nodes that take puts stand in a ring, with their failure domains and racks interleaved. A put
// uses an arc of the ring, and goes past the arc's end only to get around full, shunned and suspect
// nodes.
//
// For heavy puts each client shuffles the ring in its own way. Otherwise a node would share nearly
// every stripe with the next one, whose one link would then set the pace of its repair. It does
// so anew for each lap of its arc, so that a few clients favour no pair of nodes either.
class Placer {
 public:
  // An order in which to try nodes: once around the arc, from `start`, then the rest of the ring.
  struct Route {
    std::size_t arc_first = 0;
    std::size_t arc_size = 1;
    std::size_t start = 0;  // within the arc
    bool shuffled = false;
    NodeId first_choice = kNoNode;
    bool evenly = false;  // Every node that answers takes its turn, however slow it is.
  };

  Placer(io::Loop& loop, const Links& links, const Flow& flow);

  // Call it after the links have their new map.
  void OnNewMap();
  void NoteFull(NodeId node);

  // The widest stripes that the usable nodes allow. kBackpressure if only full nodes stand in the
  // way: they and shunned ones narrow a stripe by one host or rack at most, since the ledger has
  // reserved no more. Of the job it heeds only how that is to be striped.
  [[nodiscard]] Result<Striping> Plan(std::uint64_t bytes, const PutJob& job = {}) const;
  // The nodes that the first stripes of such a put will choose from. None for a light put.
  [[nodiscard]] std::vector<NodeId> LikelyNodes(const PutJob& job, std::uint64_t bytes) const;
  // Call it once for each stripe, in order. It moves on each time, to even out the load.
  [[nodiscard]] Route NextRoute(const PutJob& job, const Striping& striping);
  // Whether the node stands apart from those of `stripe`. One that is `leaving` the stripe makes
  // way in its rack, but not on its host.
  [[nodiscard]] bool Fits(NodeId node, std::span<const NodeId> stripe,
                          NodeId leaving = kNoNode) const;
  // A usable node that fits: the first of the arc that is ready, or else the one that will be
  // soonest. A shunned node only if there is no other.
  [[nodiscard]] std::optional<NodeId> Pick(const Route& route, std::span<const NodeId> stripe,
                                           NodeId leaving = kNoNode) const;
  // Whether the cluster finds it silent or dead, or its whole rack seems to be.
  [[nodiscard]] bool SeemsLost(NodeId node) const;
  // Whether the node seems lost, and a new try would do without it.
  [[nodiscard]] bool IsBetterReplanned(NodeId node, const PutJob& job,
                                       const Striping& striping) const;

  // Nodes that would take puts, but for having failed us.
  [[nodiscard]] std::vector<NodeId> Suspects() const;

 private:
  void Shuffle();
  [[nodiscard]] NodeId NodeAlong(const Route& route, std::size_t places) const;
  [[nodiscard]] bool Reachable(NodeId node) const;
  [[nodiscard]] bool Shunned(NodeId node) const;
  [[nodiscard]] bool Avoided(NodeId node, bool use_shunned) const;
  [[nodiscard]] bool Full(NodeId node) const;
  [[nodiscard]] bool CanJoin(NodeId node, std::span<const NodeId> stripe, NodeId leaving) const;
  // How wide a stripe so many domains can hold.
  [[nodiscard]] std::size_t Columns(std::size_t domains) const;
  [[nodiscard]] Striping Cut(std::uint64_t bytes, std::size_t width,
                             std::size_t good_columns) const;
  // Whether its fragments cost the network more by their bytes than by their number. Only then is
  // it worth more connections to spread them out.
  [[nodiscard]] bool Heavy(const Striping& striping) const;
  [[nodiscard]] std::size_t StickyArcSize(bool heavy) const;
  [[nodiscard]] Route ArcFor(const PutJob& job, const Striping& striping) const;
  [[nodiscard]] Route TinyRoute(Generation generation, std::size_t home, std::uint64_t bytes);

  io::Loop& loop_;
  const Links& links_;
  const Flow& flow_;
  std::vector<std::pair<NodeId, std::vector<NodeId>>> by_domain_;
  std::vector<NodeId> ring_;
  std::vector<NodeId> shuffled_ring_;
  std::size_t domains_ = 0;
  bool spans_hosts_ = false;
  bool doubles_up_ = false;  // See base/coverage.h.
  std::uint32_t max_data_ = 0;
  std::vector<Instant> full_until_;  // By NodeId.

  double scatter_;  // From 0 to 1.
  std::size_t rotation_;
  std::uint64_t shuffle_ = HashOf(rotation_, static_cast<std::size_t>(scatter_* kMaxNodes));
  double drift_ = 0;  // In turns of the ring.
  Generation tiny_generation_{};
  std::uint64_t tiny_bytes_ = 0;  // in that generation
};

}  // namespace sluice::transfer
