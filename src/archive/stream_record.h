// How an export's record of a stream follows the cluster's, from one export to the next.
#pragma once

#include <filesystem>
#include <set>

#include "archive/records.h"
#include "wire/export_messages.h"

namespace sluice::archive {

// Takes over the cluster's record and its steps. A step that was saved before is dropped or
// replaced only on proof that it has ended: otherwise the folder may have its last copy. Gives the
// numbers under which the cluster has another step than such a one.
[[nodiscard]] Result<std::set<Step>> Update(const std::filesystem::path& folder,
                                            const std::string& name, Index::Stream& saved,
                                            const wire::StreamImage& image);

// Fails with kDataLost if steps that were never saved may have been lost, unknown to a consumer.
[[nodiscard]] Status CheckNoLoss(const Index::Stream& saved);

}  // namespace sluice::archive
