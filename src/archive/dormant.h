// Dormant streams in an export. A cluster knows them only by the hashes of their names.
#pragma once

#include "archive/records.h"
#include "client/archive_calls.h"

namespace sluice::archive {

// In place of those that the index had from that cluster. It leaves out those whose names the index
// has from another, and says how many they are.
[[nodiscard]] Result<std::size_t> SaveDormant(const client::ArchiveCalls& calls,
                                              const std::string& cluster, Timeout patience,
                                              Index& index);

// As if it had been saved by its name.
[[nodiscard]] std::optional<Index::Stream> FindDormant(const Index& index, const std::string& name);

// Commands of a modest size for those that are from other clusters, and are not saved by name too.
[[nodiscard]] std::vector<wire::ImportDormant> DormantToImport(const Index& index,
                                                               const std::string& cluster);

}  // namespace sluice::archive
