// Commands that put a step's catalog away, and bring it back. See core/catalogs/catalog_rules.h.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "base/striping.h"
#include "protocol/terms.h"

namespace sluice::core {

// From the leader. The catalog is cut into pages, and each page is given its holders.
struct CutCatalog {
  LogIndex as_of = 0;  // It does nothing if the catalog has been cut or has returned since.
  std::uint32_t page_bytes = 0;
  std::vector<NodeId> spared{};  // They have been slow to write other pages.
};

enum class PagesOnNode : std::uint8_t {
  kAwaited,
  kHeld,     // In its memory, and synced to its disk.
  kGone,     // Both copies are proven so.
  kOffDisk,  // It may return them, but its disk cannot be counted on.
};

// What a node has of its pages of an edition.
struct ReportPages {
  Receipt node;
  LogIndex edition = 0;
  Checksum checksum = 0;  // The edition's, in the node's own replica.
  PagesOnNode pages = PagesOnNode::kAwaited;
};

// From the leader. The ledger drops the catalog, if all holders have their pages.
struct PutCatalogAway {
  LogIndex as_of = 0;  // It does nothing if the catalog has been wanted or has returned since.
};

// In rising order of urgency.
enum class CatalogUse : std::uint8_t { kNone, kRepair, kCall };

// It is to come back, or to stay a little longer.
struct WantCatalog {
  CatalogUse use = CatalogUse::kNone;
};

// From one of its holders. Its checksum shows whether it is of the present edition.
struct ReturnPage {
  std::uint32_t page = 0;
  Bytes bytes;
};

}  // namespace sluice::core
