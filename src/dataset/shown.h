// What an archive shows, with the types that Zarr's own files lose. `sluice archive` writes it
// before it shows any row that needs it.
#pragma once

#include "dataset/records.h"

namespace sluice::dataset {

struct ShownVariable {
  ArraySpec stored;  // Without the rows' axis. It is `fixed` if it has none.
  Dims chunks;       // With that axis.
  // Unless it only counts steps: its array, as the first step that had it declared it, and the
  // number by which the log knows that.
  std::optional<ArraySpec> array{};
  Step since = 0;
  std::uint32_t series = 0;
  bool is_as_written = false;         // As in Origin.
  std::vector<Checksum> checksums{};  // Of its chunks' values, if it is fixed. 0.6.0 gave none.
  bool operator==(const ShownVariable&) const = default;
};

struct Shown {
  std::string stream;
  bool takes_all = false;  // Steps and arrays, and reduces none.
  std::vector<Attribute> attributes{};
  std::vector<ShownVariable> variables{};
  bool operator==(const Shown&) const = default;

  // Of its record.
  [[nodiscard]] static std::filesystem::path FolderIn(const std::filesystem::path& archive) {
    return archive / ".sluice" / "shown";
  }
  [[nodiscard]] bool IsReduced() const;
  [[nodiscard]] Json ToJson() const;
  [[nodiscard]] static Shown From(const Json& json);
};

}  // namespace sluice::dataset
