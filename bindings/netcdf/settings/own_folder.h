// The folder beside the files, which has their skeletons and the notes on their streams. Each
// account has one of its own there, and believes nothing in another's.
#pragma once

#include <sys/types.h>

#include "settings/journal_file.h"

namespace sluice::netcdf {

// Of the first account to come. The others add their numbers to that name.
inline constexpr std::string_view kOwnFolder = ".sluice-netcdf";

[[nodiscard]] bool IsNamedAsOwnFolder(const fs::path& path);
// The one that this account has in `parent`, or would make. It changes nothing.
[[nodiscard]] fs::path OwnFolderIn(const fs::path& parent);
// Creates such a folder, or checks the one that is there.
[[nodiscard]] Status MakeOwnFolder(const fs::path& folder);

// Fails if that name, or what it links to, belongs to another account than this or root.
[[nodiscard]] Status CheckOwn(const fs::path& path);
// The same for a file that was opened there, and has that owner.
[[nodiscard]] Status CheckOwn(const fs::path& path, uid_t owner);
// Fails if somebody who could not have replaced `stub` has made `folder`.
[[nodiscard]] Status CheckGoesWith(const fs::path& folder, const fs::path& stub);

}  // namespace sluice::netcdf
