// A step that is in its folder.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "archive/chunk_files.h"
#include "archive/crew.h"
#include "archive/live_step.h"

namespace sluice::archive {

// The index of an export that a user has named, which must have those streams.
[[nodiscard]] Result<Index> ReadExport(const std::filesystem::path& folder,
                                       const std::set<std::string>& streams);

// Where a stream's steps go when others take their numbers.
[[nodiscard]] std::filesystem::path AsideOf(const std::filesystem::path& folder,
                                            const std::string& stream);
// Frees the folder of that number. A step that is there is kept aside, unless it is damaged. What
// is no step may be a user's, so it goes where nothing deletes it, and `options` is told.
[[nodiscard]] Status SetAside(const std::filesystem::path& folder, const std::string& stream,
                              Step step, const Options& options);
// The folder of its number, unless it has been set aside.
[[nodiscard]] std::filesystem::path PlaceOf(const std::filesystem::path& folder,
                                            const LiveStep& live);

// Fails with kDataLost unless that very step is in the folder of its number. Reads no chunk.
[[nodiscard]] Result<Manifest> ReadSaved(const std::filesystem::path& folder, const LiveStep& live);
// Likewise, wherever it is.
[[nodiscard]] Result<Manifest> FindSaved(const std::filesystem::path& folder, const LiveStep& live);
// Checks all that an import would.
[[nodiscard]] Status VerifySaved(const std::filesystem::path& folder, const LiveStep& live,
                                 Crew& crew);

}  // namespace sluice::archive
