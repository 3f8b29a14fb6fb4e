// Writes one file. Many threads read and compress its chunks, and take turns only to store them.
#pragma once

#include <filesystem>
#include <functional>

#include "archive/crew.h"
#include "convert/libraries.h"
#include "convert/source.h"
#include "dataset/netcdf_layout.h"

namespace sluice::convert {

struct FileJob {
  const Source& source;
  const dataset::Dataset& part;  // From the first of the rows to the last.
  const Rows& rows;
  const dataset::NetcdfLayout& layout;
  int deflate = 0;
  // Gets the share of the chunks that are written, from any thread but from one at a time.
  std::function<void(double)> progress{};
};

// It does not sync the file.
[[nodiscard]] Status WriteFile(const Libraries& libraries, const FileJob& job,
                               const std::filesystem::path& path, archive::Crew& crew);

}  // namespace sluice::convert
