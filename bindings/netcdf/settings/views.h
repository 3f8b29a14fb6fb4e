// Streams and archives that a program reads as files, though no program wrote them as such.
#pragma once

#include "dataset/dataset.h"
#include "settings/journal_file.h"

namespace sluice::netcdf {

using Connect = std::function<Result<Client>()>;

inline constexpr std::string_view kViewPrefix = "sluice:";

// What "sluice:STREAM", "sluice:ARCHIVE", "sluice:STREAM+ARCHIVE" or an archive's folder stands
// for. None for any other word, and for a file that is there.
[[nodiscard]] std::optional<dataset::Sources> SourcesNamed(std::string_view word);
// A file's name also serves for the stream of its path.
[[nodiscard]] Result<dataset::Dataset> OpenNamed(dataset::Sources sources, const Connect& connect,
                                                 Timeout patience);

// CDO and NCO look at a file before netCDF does, and open it several times. So they get one that
// stands for the dataset, with its rows fixed.
[[nodiscard]] Status WriteView(const fs::path& path, const dataset::Dataset& dataset, bool is_live);
// Either of the two above. None if `typed` names neither.
[[nodiscard]] std::optional<Result<dataset::Dataset>> OpenView(std::string_view typed,
                                                               const Connect& connect,
                                                               Timeout patience);

}  // namespace sluice::netcdf
