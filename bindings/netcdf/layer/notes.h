// What one writer has put to one stream, kept on disk. The cluster forgets a step's time once it is
// freed, and a next job has a new cluster. The file is only appended to, by one process at a time.
// standing.h says which of its notes still hold.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <variant>
#include <vector>

#include "base/checksum.h"
#include "layer/times.h"
#include "protocol/terms.h"
#include "settings/journal_file.h"

namespace sluice::netcdf {

// One record. It is written before its put starts.
struct Note {
  Step step = 0;
  std::uint64_t record = 0;
  std::string file{};  // As Stub::id.
  Digest path{};
  std::string launch{};
  std::uint32_t tiles = 1;
  std::string cluster{};  // These two are only in the notes of release 0.6.0, which had no legs.
  core::Epoch epoch = 0;
  bool is_saved = false;     // Its put has succeeded, or a later leg has found its step.
  bool is_in_doubt = false;  // Its put had no seal.
  std::optional<Time> time{};
  std::uint64_t variables = 0;  // How many the file had then.
  Digest definitions{};
  Digest fixed_values{};
  Digest values{};          // Only of a model that begins a leg with the last one's last record.
  Digest written{};         // Which elements were, as release 0.6.0 had it. Zero: all.
  Bytes small_values{};     // For a program that reads its times back.
  Bytes coverage{};         // As NotedCoverage.
  std::uint64_t names = 0;  // See Notes::NamesOf.
  std::uint64_t fingerprint = 0;  // Its step's, or 0 if that is not known.
  std::uint32_t leg = 0;          // Its place in Notes::legs.

  [[nodiscard]] bool is_sealed() const { return is_saved && !is_in_doubt; }
};

// What a leg's archive has yet to show that it has.
struct Owed {
  Step from = 0;             // It had the earlier steps, or was not meant to.
  bool is_unmarked = false;  // Nothing could be written to its store.
};

// The notes that follow are of one launch and one epoch. It is on the disk before their first put.
struct Leg {
  std::uint64_t mark = 0;  // No other leg has it, not even in a copy of the notes.
  Step stands_to = 0;      // The earlier notes stood up to this step, and the others are void.
  std::string stream{};
  std::string launch{};
  std::string cluster{};  // As dataset::ClusterName.
  std::optional<core::Life> life{};
  core::Epoch epoch = 0;
  std::string archive{};       // Its launch's store, if it had one.
  bool names_archive = false;  // Its steps wait for an archive, whoever runs that.
  Owed owed{};
};

// A place in the notes, which a stub names: its file's last record.
struct Stamp {
  std::uint64_t leg = 0;  // Its mark.
  Step step = 0;
  std::uint64_t records = 0;
  Digest definitions{};
  Digest fixed_values{};
  bool operator==(const Stamp&) const = default;

  [[nodiscard]] Step first_step() const { return step + 1 - records; }
};

class Notes {
 public:
  // The answer to a put.
  struct Saved {
    Step step = 0;
    std::uint64_t fingerprint = 0;
    bool is_sealed = true;
  };
  // Those of a record's variables.
  struct Names {
    std::vector<std::string> all;
  };
  using Entry = std::variant<Note, Leg, Saved, Names>;

  [[nodiscard]] static fs::path PathOf(const fs::path& folder, const std::string& stream,
                                       Rank tile);
  [[nodiscard]] static Result<Notes> Read(fs::path path);
  explicit Notes(fs::path path) : path_(std::move(path)) {}

  [[nodiscard]] const fs::path& path() const { return path_; }

  // Reads what other processes have added. Gives whether there was any.
  [[nodiscard]] Result<bool> Refresh();

  // In the order of their steps.
  [[nodiscard]] const std::vector<Note>& all() const { return notes_; }
  [[nodiscard]] std::span<const Note> Before(Step step) const;
  [[nodiscard]] const Note* LastBefore(Step step) const;
  [[nodiscard]] Step End() const { return notes_.empty() ? 0 : notes_.back().step + 1; }
  // One past the highest step that they have ever had.
  [[nodiscard]] Step reach() const { return reach_; }
  [[nodiscard]] const Note* Find(Step step) const;
  // The first has the mark 0, and stands for all that release 0.6.0 has noted.
  [[nodiscard]] const std::vector<Leg>& legs() const { return legs_; }
  [[nodiscard]] const Leg& LegOf(const Note& note) const { return legs_[note.leg]; }
  [[nodiscard]] std::optional<std::uint32_t> PlaceOfLeg(std::uint64_t mark) const;
  // Null for a note of release 0.6.0.
  [[nodiscard]] const std::vector<std::string>* NamesOf(const Note& note) const;

  // For a note of the last leg.
  [[nodiscard]] Stamp StampFor(const Note& note) const;
  // That of the last note that the file has ever had, though it may be void.
  [[nodiscard]] std::optional<Stamp> NewestOf(const std::string& file) const;
  // The same among those of release 0.6.0, whose stubs had no stamps.
  [[nodiscard]] std::optional<Stamp> NewestOldOf(const std::string& file) const;

  // Gives the number for Note::names, and adds to `entries` what that needs.
  [[nodiscard]] std::uint64_t Name(Names names, std::vector<Entry>& entries) const;
  // Fails if another process has written since the last Refresh.
  [[nodiscard]] Status Append(std::vector<Entry> entries);
  // They then outlast a power cut.
  [[nodiscard]] Status Sync();

  // For a rank whose notes another writes. The next Refresh replaces what these have done.
  void ForgetFrom(Step step);
  void Remember(Note note);

 private:
  [[nodiscard]] Status Take(ByteView frame);
  void TakeOld(Note note);
  void Apply(Note note);
  void Apply(Leg leg);
  void Apply(const Saved& saved);
  void Apply(Names names);
  void DropFrom(Step step);

  fs::path path_;
  std::vector<Note> notes_;
  std::vector<Leg> legs_{Leg()};
  std::map<std::uint64_t, Names> names_;
  std::unordered_map<std::string, Stamp> newest_;
  std::unordered_map<std::string, Stamp> newest_old_;
  Step reach_ = 0;

  std::uint64_t length_ = 0;   // Of the file, when it was last read or written.
  std::uint64_t last_at_ = 0;  // Where its last whole frame begins.
  Checksum last_sum_ = 0;
  std::optional<Step> remembered_from_;
  bool is_synced_ = true;
  bool has_lasting_name_ = false;
};

}  // namespace sluice::netcdf
