// What one writer has put to one stream, kept on disk. The cluster forgets a step's time once it is
// freed, and a next job has a new cluster. The cluster still has the last word on what stands.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "layer/times.h"
#include "settings/journal_file.h"
#include "wire/export_messages.h"

namespace sluice::netcdf {

// One record. It is written before its put starts.
struct Note {
  Step step = 0;
  std::uint64_t record = 0;
  std::string file{};  // As Stub::id.
  Digest path{};
  std::string launch{};
  std::uint32_t tiles = 1;
  std::string cluster{};  // As dataset::ClusterName.
  core::Epoch epoch = 0;
  bool is_saved = false;     // So is any that another follows.
  bool is_in_doubt = false;  // Its put had no seal.
  std::optional<Time> time{};
  std::uint64_t variables = 0;  // How many the file had then.
  Digest definitions{};
  Digest fixed_values{};
  Digest values{};       // Only of a model that begins a leg with the last one's last record.
  Digest written{};      // Which elements were. Zero: all.
  Bytes small_values{};  // For a program that reads its times back.
  Bytes coverage{};      // As NotedCoverage.
};

class Notes {
 public:
  Notes() = default;
  [[nodiscard]] static Result<Notes> Read(fs::path path);

  // In the order of their steps.
  [[nodiscard]] const std::vector<Note>& all() const { return notes_; }
  [[nodiscard]] Step End() const { return notes_.empty() ? 0 : notes_.back().step + 1; }
  [[nodiscard]] const Note* Find(Step step) const;
  [[nodiscard]] const Note* LastOf(const std::string& file) const;

  // Whether what that cluster has under their stream's name comes from another run.
  [[nodiscard]] Result<bool> HaveNamesake(std::string_view cluster,
                                          const wire::StreamImage& image) const;

  // These three change nothing on disk. This drops what was rewound, or never arrived.
  [[nodiscard]] Status Reconcile(const wire::StreamImage& image);
  [[nodiscard]] Status DropRewound(const wire::StreamImage& image);
  void DropFrom(Step step);

  // From now on nothing is written, since another rank does that.
  void KeepInMemory() { path_.clear(); }
  // Writes them anew, as standing in that epoch.
  [[nodiscard]] Status Rewrite(std::string_view cluster, core::Epoch epoch);
  [[nodiscard]] Status Append(Note note);
  [[nodiscard]] Status MarkLastSaved();
  // Those that were in doubt have been sealed.
  [[nodiscard]] Status Confirm();

 private:
  explicit Notes(fs::path path) : path_(std::move(path)) {}

  [[nodiscard]] Status Write(const std::vector<Note>& notes, Writing how) const;

  fs::path path_;
  std::vector<Note> notes_;
};

}  // namespace sluice::netcdf
