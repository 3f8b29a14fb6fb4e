// An archive as it was at one moment, for a reader that is not its writer.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "dataset/shown.h"

namespace sluice::dataset {

// `sluice` prints an old folder's Shown for this word, and the folder's path in hexadecimal.
inline constexpr const char* kDescribeCommand = "describe-archive";

struct ArchivedRow {
  Step step = 0;                  // The first of its period.
  std::uint64_t fingerprint = 0;  // That step's, or a hash of all that it was reduced from.
  Step last = 0;
  std::uint32_t kind = 0;  // Its place in ArchivedRows::kinds.
  bool is_masked = false;
};

// How rows differ from the description. Neighbours mostly differ alike.
struct KindOfRow {
  std::set<std::uint32_t> lacking{};  // The series that none of its steps has.
  // By array whose attributes are not the first step's: those that give its valid range.
  std::map<std::string, Json> ranges{};

  bool operator==(const KindOfRow&) const = default;
};

struct ArchivedRows {
  // Says what a folder shows that only release 0.5.0 or an earlier one has written. Without
  // one, the program `sluice` is asked.
  using Describe = std::function<Result<Shown>(const std::filesystem::path& archive)>;

  [[nodiscard]] static Result<ArchivedRows> Load(const std::filesystem::path& archive,
                                                 const Describe& describe = {});
  // The same archive as it is now. It reads only the lines that the log has gained.
  [[nodiscard]] Result<ArchivedRows> Reload() const;

  // Whether the log is as it was, so that these rows stand.
  [[nodiscard]] bool HasSameLog() const;
  // Whether the archive still shows just these.
  [[nodiscard]] bool IsCurrent() const;
  [[nodiscard]] bool StepHad(const ShownVariable& variable, const ArchivedRow& row) const;
  // What is stored once is there for every row.
  [[nodiscard]] bool Has(const ShownVariable& variable, std::uint64_t row) const;
  // The piece has no axis for the row, which a fixed variable ignores. Integers that were widened
  // for a mark may be read in their own type, with `unwritten` in its place.
  [[nodiscard]] Status Read(const ShownVariable& variable, std::uint64_t row, const Target& piece,
                            ByteView unwritten = {}) const;
  [[nodiscard]] Status ReadStored(const ShownVariable& variable, std::uint64_t row,
                                  const Target& piece) const;

  std::filesystem::path folder;
  Describe describe{};
  Shown shown{};
  std::vector<ArchivedRow> rows{};
  std::vector<ArchivedRow> unshown{};  // Those of the log that follow.
  std::vector<std::shared_ptr<const KindOfRow>> kinds{};
  // Of the stream that it last followed.
  std::string cluster{};
  std::uint64_t life = 0;
  std::uint32_t attempt = 0;
  bool has_missed = false;
  Json log{};
  // All that it has taken, in order and with their fingerprints, also those that no row shows yet.
  std::vector<std::pair<Step, std::uint64_t>> steps{};
};

}  // namespace sluice::dataset
