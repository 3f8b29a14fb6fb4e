// Writes an archive's rows as compressed netCDF-4 files. See journal/convert.md.
#pragma once

#include <filesystem>

#include "archive/crew.h"
#include "dataset/calendar.h"

namespace sluice::convert {

struct Choices {
  std::filesystem::path archive;
  std::filesystem::path to;
  std::optional<dataset::Span> per{};  // Each period then has a file, with its date in the name.
  int deflate = 1;                     // As in zlib.
  bool follow = false;                 // Until the archive's stream ends.
  bool replace = false;                // Files that were not made from this archive.
};

// It may be killed at any moment, and run again: a file has its name only once it is whole, and
// one that is up to date is left alone. It never changes the archive, and needs no cluster.
// `options.patience` is how long it follows a folder in which no archive is at work.
[[nodiscard]] Status Convert(const Choices& choices, const archive::Options& options);

}  // namespace sluice::convert
