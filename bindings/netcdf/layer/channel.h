// A process's way into one stream, as one of its ranks. It may outlast many files, and other
// processes may have their turns between those.
#pragma once

#include <list>
#include <unordered_set>

#include "layer/advice.h"
#include "layer/claims.h"
#include "layer/leg_start.h"
#include "layer/withheld.h"

namespace sluice::netcdf {

class Process;

struct Address {
  // A follower shares its file with rank 0, and goes by the notes which that one writes.
  enum class Role : std::uint8_t { kWriter, kFollower, kReader };

  std::string stream;
  fs::path notes_folder;
  Role role = Role::kWriter;
  Rank rank = 0;  // The tile, or the follower's rank.
  std::uint32_t tiles = 1;
  fs::path store{};      // Of this launch's archive, if it has one.
  fs::path old_store{};  // As Stub::archive.
};

class Channel {
 public:
  Channel(Process& process, const Client* client, Address address);

  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] Process& process() const { return process_; }
  // Null only for a program that reads, and has no cluster.
  [[nodiscard]] const Client* client() const { return client_; }
  [[nodiscard]] const Notes& notes() const { return notes_; }
  // As of the last Update, and with all that has been put since.
  [[nodiscard]] const Standing& standing() const { return standing_; }
  // Whether, at that Update, somebody else had rewound the stream since its last leg.
  [[nodiscard]] bool was_rewound() const { return was_rewound_; }
  [[nodiscard]] const Note* LastNote() const { return notes_.LastBefore(standing_.end); }
  [[nodiscard]] bool IsUnderWay() const;
  [[nodiscard]] bool HasFixed(Digest values) const;
  [[nodiscard]] bool is_open() const { return writer_.has_value(); }
  [[nodiscard]] bool has_doubts() const { return !in_doubt_.empty() && health_; }

  // For each file that is opened or created. It delivers what other processes withhold of it.
  [[nodiscard]] Status Update(Address address);
  [[nodiscard]] Result<Sight> Look() const;
  // For a leg that may put nothing.
  [[nodiscard]] Status CheckArchiveHasAll() const;
  // If it has not, the launch fails, unless some process of it yet begins to put. The path and the
  // pattern are the file's.
  void TellOfGap(const std::string& path, const std::string& pattern) const;

  // The rest are as Outlet's.
  [[nodiscard]] Result<Step> Begin(const Start& start);
  [[nodiscard]] Claims& fixed_claims() { return *fixed_claims_; }
  [[nodiscard]] Claims ClaimsOf(std::string_view kind, Step step) const;
  [[nodiscard]] Result<bool> Takes(const std::string& part);
  [[nodiscard]] Status CompareEdge(const std::string& part, StepRange steps, Digest digest) const;
  // Waits for the last put. Unless the next is in doubt too, it confirms the earlier ones.
  [[nodiscard]] Status MakeWayFor(Step step, bool is_in_doubt);
  [[nodiscard]] Status Put(Note note, Declaration declaration, std::span<const Source> pieces);
  [[nodiscard]] Status Confirm();
  [[nodiscard]] Status Withhold();
  [[nodiscard]] Status Flush();
  // Leaves the stream for another process, or for a later Begin.
  void End(bool has_succeeded);

 private:
  // Where a leg goes on. Tiles publish one, but only if it is no refusal.
  struct Decision {
    Step step = 0;
    Step stands_to = 0;
    std::optional<std::uint64_t> time{};  // Of the record that it was made for.
    core::Attempt attempt = 0;            // In which it was made.
    bool rewinds = false;
    bool discards = false;
    Owed owed{};
    Step claims_from = 0;  // The fixed arrays' claims are those that were made for that step.
  };
  // What the notes of all tiles say together, where the cluster cannot.
  struct Survey {
    Step end = 0;
    bool know_cluster = false;
  };
  class Archives;

  [[nodiscard]] fs::path NotesPathOf(Rank tile) const;
  [[nodiscard]] const std::string& launch() const;
  [[nodiscard]] Timeout patience() const;
  [[nodiscard]] Status RefreshNotes();
  // Only the launch's first process to ask looks.
  [[nodiscard]] Status CheckOnceThatArchiveHasAll() const;
  [[nodiscard]] Status Judge(const Sight& sight);
  [[nodiscard]] Result<Standing> StandingOf(const Notes& notes, const Sight& sight) const;
  [[nodiscard]] Result<Survey> SurveyTiles(const Sight& sight, std::uint32_t tiles) const;
  [[nodiscard]] Course CourseOf(const Notes& notes, Step end, const Sight& sight) const;
  [[nodiscard]] Result<Step> Choose(const Start& start, const Course& course) const;

  [[nodiscard]] Result<Step> BeginTogether(const Start& start);
  [[nodiscard]] Result<Decision> DecideAlone(const Start& start);
  [[nodiscard]] Result<Decision> DecideAsTile(const Start& start);
  [[nodiscard]] Result<Decision> DecideForTiles(const Start& start);
  [[nodiscard]] Result<Decision> Decide(const Start& start, const Notes& notes,
                                        const Standing& standing, const Sight& sight) const;
  [[nodiscard]] Result<bool> NeedsRewind(const Start& start, Step step, const Course& course,
                                         const Sight& sight) const;
  [[nodiscard]] Result<Owed> CheckArchive(const Start& start, Step step, const Notes& notes,
                                          const Standing& standing, const Sight& sight) const;
  [[nodiscard]] Result<Step> CheckNoGap(const ArchiveCheck& check, Step step) const;
  [[nodiscard]] Model Siblings() const;
  [[nodiscard]] Token TokenOf(core::Attempt attempt) const;
  [[nodiscard]] Status Rewind(const Decision& decision, LogIndex looked_at) const;
  [[nodiscard]] std::vector<Notes::Entry> FingerprintsLearnt(const Sight& sight, Step end) const;
  [[nodiscard]] Status Open(const Decision& decision);

  [[nodiscard]] Status AwaitPut();
  [[nodiscard]] fs::path PathInLaunch(std::string_view kind, std::uint64_t turn = 0,
                                      std::uint64_t number = 0) const;
  [[nodiscard]] fs::path StreamsPathInLaunch(std::string_view kind) const;
  [[nodiscard]] Remark RemarkOfNoDoubts() const;
  void TellOfDoubts() const;
  [[nodiscard]] fs::path WithheldPath() const;
  // None if nothing is withheld, or if another process has delivered it.
  [[nodiscard]] Result<std::optional<WithheldFile>> TakeWithheld();
  // From then on, only this process can deliver it.
  [[nodiscard]] Status TakeBackWithheld();

  Process& process_;
  const Client* client_;
  Address address_;
  Notes notes_;
  Standing standing_;
  bool was_rewound_ = false;

  std::optional<Writer> writer_;
  bool has_turn_ = false;  // Nobody else has written or rewound since the writer was opened.
  core::Epoch epoch_ = 0;
  std::optional<Claims> fixed_claims_;
  fs::path edges_folder_;
  std::map<std::string, bool> taken_;
  std::optional<Pending<void>> put_;
  std::optional<Step> last_put_;
  std::vector<Step> in_doubt_;
  bool withholds_ = false;  // The only one of those, which another process may deliver.
  Status health_;
};

// A writer has a copy of its fixed arrays, and keeps its stream in use. So one whose files are
// closed stays only until another stream's file opens, unless the program keeps coming back to it.
class Channels {
 public:
  // It is up to date.
  [[nodiscard]] Result<std::shared_ptr<Channel>> For(Process& process, Address address);
  void Confirm();
  void End(bool has_succeeded);

 private:
  struct Held {
    std::uint64_t key = 0;
    bool recurs = false;
    std::shared_ptr<Channel> channel{};
  };

  void LetIdleOnesGo(bool readers);

  std::list<Held> held_;  // The last to be opened is first.
  std::unordered_set<std::uint64_t> let_go_;
};

}  // namespace sluice::netcdf
