// One cutting of a catalog into pages, and the nodes that hold those.
//
// An edition never changes, and is never repaired. If a fragment moves, or a holder is lost, the
// catalog comes back and a new edition takes the old one's place.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/records/catalog_record.h"
#include "core/records/overview.h"
#include "protocol/catalog_commands.h"

namespace sluice::core {

// Whether enough failure domains could take pages, without the `spared` nodes.
[[nodiscard]] bool CanHoldEdition(const Overview& state, std::span<const NodeId> spared);
// The same, if the `spared` need not use their disks. See IsWritten for `lasting`.
[[nodiscard]] bool CanHoldMakeshift(const Overview& state, std::span<const NodeId> spared,
                                    bool lasting);
// One of those two holds.
[[nodiscard]] Edition CutEdition(const Overview& state, ByteView catalog, std::uint32_t page_bytes,
                                 std::span<const NodeId> spared);
// What the pages may take of a node's memory, if it is drawn twice as often as the likeliest is.
[[nodiscard]] std::uint64_t PagesOfFullestHolder(const Overview& state, const Edition& edition,
                                                 std::span<const NodeId> spared);

// Each of its holders is staying and has lost nothing, and they are enough. Some may be awaited.
[[nodiscard]] bool IsWellPlaced(const Overview& state, const Edition& edition);
[[nodiscard]] std::vector<NodeId> HoldersOffDisk(const Edition& edition);
// Each page is on the disks of more living domains than may be lost.
[[nodiscard]] bool OutlastsReboot(const Overview& state, const Edition& edition);
// Whether the ledger may drop the catalog. That of a `lasting` step must outlast a reboot.
[[nodiscard]] bool IsWritten(const Overview& state, const Edition& edition, bool lasting);

// Whether the ledger counts on this holder to return its pages now.
[[nodiscard]] bool CanReturnPages(const Overview& state, const Edition& edition, NodeId holder);
// A page that none of its holders can return now, if there is one,
[[nodiscard]] const Edition::Page* FindUnreachablePage(const Overview& state,
                                                       const Edition& edition);
// or that none of the `present` can,
[[nodiscard]] const Edition::Page* FindUnreachablePage(const Overview& state,
                                                       const Edition& edition,
                                                       const std::vector<bool>& present);
// and one of which each holder is removed, or has said that it is gone.
[[nodiscard]] const Edition::Page* FindLostPage(const Overview& state, const Edition& edition);

}  // namespace sluice::core
