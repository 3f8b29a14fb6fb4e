// What every part of a node knows about the node.
#pragma once

#include "core/records/overview.h"
#include "io/loop.h"
#include "node/catalogs/catalog_limits.h"
#include "node/pacing.h"
#include "node/replication/tree.h"
#include "node/timeouts.h"
#include "node/upkeep/upkeep_limits.h"
#include "wire/cluster_file.h"

namespace sluice::node {

struct Self {
  core::NodeInfo info;
  wire::ClusterFile cluster;
  io::Loop& loop;  // The control loop, on which all parts but the repairer run.
  TreeShape tree{};
  CatalogLimits catalogs{};
  UpkeepLimits upkeep{};

  [[nodiscard]] NodeId id() const { return info.id; }
  [[nodiscard]] Receipt receipt() const { return {info.id, info.incarnation}; }
};

}  // namespace sluice::node
