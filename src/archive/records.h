// What an export says about itself, beside what Zarr's own files say. See docs/formats.md.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "archive/coverage.h"
#include "archive/zarr_form.h"
#include "base/checksum.h"
#include "core/records/stream.h"
#include "sluice/model.h"

namespace sluice::archive {

// The streams and steps that an import must bring back. It is written before they are, so a gap
// shows. What format 1 lacks has its default.
struct Index {
  struct Entry {
    std::optional<std::uint64_t> fingerprint{};  // None if the step was still filling.
    std::vector<core::GroupReleases> releases{};
    std::optional<core::Attempt> attempt{};
    std::optional<Era> seen_in{};  // The last in which the cluster was seen to have it.
    bool is_in_doubt = false;
  };
  // A saved step that a rewind has discarded. See rewound_steps.h.
  struct Rewound {
    enum class Fate : std::uint8_t {
      kAwaitsChoice,  // Nothing has been put in its place.
      kRestored,      // By an import.
      kReplaced,      // A writer has gone on.
    };
    Step step = 0;
    Entry entry;  // Its attempt is the last in which the cluster was seen to have it.
    core::Attempt put_in = 0;
    Fate fate = Fate::kAwaitsChoice;
  };
  struct Stream {
    std::string cluster;  // As in Connected.
    core::Epoch epoch = 0;
    core::Landmark landmark{};
    core::Stream record{};  // See core/streams/portable.h.
    std::map<Step, Entry> steps{};
    std::vector<Rewound> rewound{};
    std::optional<core::Life> life{};  // None if it had no steps, or before format 5.
    // Saved steps that consumers have released since. A rewind makes them due again.
    std::map<Step, Entry> released{};
    std::optional<Step> written_from{};  // As in core::Beginning. None before format 6.
  };
  struct Dormant {
    std::string cluster;
    core::DormantAlike streams;  // Their names are sorted.
  };
  struct Cap {
    std::string cluster;
    Quota quota;
    std::uint64_t sized_for = 0;  // As in core::SetQuota.
  };

  std::map<std::string, Stream> streams;
  std::vector<Dormant> dormant{};
  std::map<std::string, Cap> quotas{};  // As in QuotaStatus.

  // kUnavailable if the folder has none.
  [[nodiscard]] static Result<Index> Read(const std::filesystem::path& folder);
  [[nodiscard]] Status Write(const std::filesystem::path& folder) const;
};

// What is learnt of a step by reading its elements. Each part of an export reports its share.
struct Findings {
  std::vector<Checksum> checksums{};  // Of the chunks before compression, by their number.
  std::set<std::size_t> clashes{};    // The arrays in which data equals the mark of their holes.
  std::vector<std::uint64_t> file_bytes{};  // Of the file that has each chunk. Only in a report.
  // Bools that are stored as numbers are 0 or 1. By chunk, this has the bytes that were put for
  // true, packed and in hex, unless all were 1. Release 0.6.0 had none, and stored those bytes.
  std::vector<std::string> true_bytes{};

  // kUnavailable if the folder has none.
  [[nodiscard]] static Result<Findings> Read(const std::filesystem::path& folder);
  [[nodiscard]] Status Write(const std::filesystem::path& folder) const;
};

// One step, exactly.
struct Manifest {
  std::uint64_t fingerprint = 0;
  Declaration declaration;
  // Each array has the number of the one that is just what was put of it.
  std::vector<Coverage> coverages{};
  std::vector<std::size_t> coverage_of{};
  Findings findings{};
  std::uint64_t mark = kUsualMark;  // Of the holes among 64-bit integers.
  // Its chunks are compressed, and its small arrays share files. Before format 4 neither was so.
  bool is_compact = true;
  std::vector<ZarrForm> forms{};  // By array, if it was read from a folder.
  // By array: what Zarr's files say otherwise than the declaration, or xarray would misread it.
  std::set<std::size_t> hidden_marks{};              // See large_integers.h.
  std::map<std::size_t, std::string> plain_units{};  // See missing_times.h.
  // If it was surveyed. Each client that reads it keeps its index lists, so threads share one.
  bool has_lists = false;

  [[nodiscard]] const Coverage& Filled(std::size_t array) const {
    return coverages[coverage_of[array]];
  }
  [[nodiscard]] std::uint64_t FilledBytes(std::size_t array) const;
  [[nodiscard]] std::uint64_t FilledBytes() const;
  [[nodiscard]] bool HasHoles(std::size_t array) const;
  [[nodiscard]] ZarrForm FormOf(std::size_t array) const;

  // What it returns is a valid declaration, with boxes that lie inside their arrays.
  [[nodiscard]] static Result<Manifest> Read(const std::filesystem::path& step_folder);
  [[nodiscard]] Status Write(const std::filesystem::path& step_folder) const;
  [[nodiscard]] static std::filesystem::path FileIn(const std::filesystem::path& step_folder);
};

// The name itself if that is safe in a path, and otherwise one that no other name has.
[[nodiscard]] std::string FileNameFor(const std::string& name);
[[nodiscard]] std::filesystem::path FolderOf(const std::filesystem::path& folder,
                                             const std::string& stream, Step step);

}  // namespace sluice::archive
