// The files of one conversion: their names, which of them are up to date, and how one is replaced.
#pragma once

#include <map>

#include "convert/convert.h"
#include "convert/libraries.h"
#include "convert/source.h"
#include "dataset/constants.h"
#include "dataset/netcdf_layout.h"

namespace sluice::convert {

class Outputs {
 public:
  Outputs(const Libraries& libraries, const Choices& choices, const archive::Options& options)
      : libraries_(libraries), choices_(choices), options_(options), crew_(options) {}

  // Makes the files agree with the archive. Unless `is_last`, it leaves the one that is still to
  // gain rows for later. A file with rows that the archive no longer has loses its name.
  [[nodiscard]] Status Update(const std::shared_ptr<const dataset::ArchivedRows>& archive,
                              bool is_last);

 private:
  // It is a global attribute of each file.
  struct Stamp {
    std::uint64_t owner = 0;  // Of the archive, and the file's name.
    std::uint64_t rows = 0;
    std::uint64_t rows_hash = 0;
    std::uint64_t form = 0;
    bool operator==(const Stamp&) const = default;
  };

  [[nodiscard]] std::filesystem::path PathOf(const std::string& label) const;
  // Of the files that exist.
  [[nodiscard]] std::vector<std::string> Labels() const;
  [[nodiscard]] std::uint64_t OwnerOf(const std::string& label, std::uint64_t archive) const;
  [[nodiscard]] Stamp StampOf(const std::string& label) const;
  [[nodiscard]] Status Refresh(const Source& source, const std::string& label, const Rows& rows);
  [[nodiscard]] Status Write(const Source& source, const dataset::Dataset& part,
                             dataset::NetcdfLayout layout, const std::string& label,
                             const Rows& rows, const Stamp& stamp);
  [[nodiscard]] Result<dataset::NetcdfLayout> LayoutOf(const Source& source,
                                                       const dataset::Dataset& part,
                                                       const std::string& label, const Rows& rows);
  [[nodiscard]] Status CheckStillDue(const dataset::ArchivedRows& archive, const std::string& label,
                                     const Rows& rows);
  void NoteRows(const dataset::ArchivedRows& archive);
  [[nodiscard]] Status SetAsideIfUntrue(const dataset::ArchivedRows& archive,
                                        const std::string& label, const Rows& rows);

  const Libraries& libraries_;
  const Choices& choices_;
  const archive::Options& options_;
  archive::Crew crew_;
  std::uint64_t archive_id_ = 0;
  // What stands for that in a folder of release 0.4.0, until a later one gives it an id.
  std::uint64_t early_id_ = 0;
  // The files that this run has seen to. The user may have moved them since.
  using Done =
      std::pair<std::uint64_t, std::uint64_t>;  // The hash of its rows, and `form_of_all_`.
  std::map<std::string, Done> done_;
  std::uint64_t form_of_all_ = 0;      // Later rows can change the form of a file.
  std::map<std::string, Stamp> seen_;  // Files that are older than the rows that were loaded last.
  // Of so many of the archive's first rows, which have this hash.
  dataset::Constants constants_;
  std::uint64_t compared_rows_ = 0;
  std::uint64_t compared_hash_ = 0;
};

}  // namespace sluice::convert
