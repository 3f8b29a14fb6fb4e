// One writer's way into one stream, which may outlast many files.
#pragma once

#include "layer/claims.h"
#include "layer/notes.h"
#include "layer/process.h"
#include "layer/team.h"
#include "layer/trust.h"

namespace sluice::netcdf {

class Outlet {
 public:
  // A file's first record since it was created or opened.
  struct Start {
    const Note& note;
    std::optional<Step> step;  // If the file has had records before.
    bool overwrites = false;
    std::string archive;         // As in Announcement.
    const Team* team = nullptr;  // If several ranks share the file. They all call Begin.
  };

  // What has become of the steps that its notes tell of.
  struct Standing {
    Step end = 0;               // Those from here on have been rewound.
    bool has_namesake = false;  // The cluster's stream of that name is another run's.
  };

  // It changes nothing, so it also serves a program that only looks at a file.
  [[nodiscard]] static Result<std::unique_ptr<Outlet>> Of(Process& process, std::string stream,
                                                          fs::path notes_folder, Rank tile,
                                                          std::uint32_t tiles, bool only_reads);

  [[nodiscard]] const std::string& stream() const { return stream_; }
  [[nodiscard]] bool is_open() const { return writer_.has_value(); }
  [[nodiscard]] const Notes& notes() const { return notes_; }
  // Null only for a program that reads, and has no cluster.
  [[nodiscard]] const Client* client() const { return client_; }
  [[nodiscard]] Timeout patience() const { return patience_; }
  // As dataset::ClusterName, if it has a client.
  [[nodiscard]] const std::string& cluster() const { return process_.settings().cluster; }
  // These three are for a program that reads.
  [[nodiscard]] Result<Standing> StandingNow() const;
  // As they are on disk by now.
  [[nodiscard]] Result<Notes> NotesOnDisk() const;
  // Fails if that step has been rewound since the notes were read.
  [[nodiscard]] Status CheckStands(Step step);
  // Whether this launch has put the stream's last step.
  [[nodiscard]] bool IsUnderWay() const;
  // Whether that step, if there is one, has these fixed values.
  [[nodiscard]] bool HasFixed(Digest values) const;
  // Whether that step is known to have all values of this record, and is not known to be lost.
  [[nodiscard]] Result<bool> EndsWith(const Note& note, const std::string& archive) const;

  // For a rank that shares a file with rank 0, and goes by that one's notes.
  [[nodiscard]] Status FollowFirstRank();
  // Gives that record's step, and rewinds the stream to it if it overwrites.
  [[nodiscard]] Result<Step> Begin(const Start& start);
  // For a tile that has begun. Those of a fixed array hold for as long as its writer does.
  [[nodiscard]] Claims& fixed_claims() { return *fixed_claims_; }
  [[nodiscard]] Claims ClaimsOf(std::string_view kind, Step step) const;
  // Whether this tile is the first to ask for that part of the grid.
  [[nodiscard]] Result<bool> Takes(const std::string& part);
  // Waits for the last put, and starts this one. The pieces must stay until the next call returns.
  // A record that is in doubt is saved, but no reader gets it before Confirm.
  [[nodiscard]] Status Put(Note note, Declaration declaration, std::span<const Source> pieces,
                           bool is_in_doubt);
  [[nodiscard]] Status Confirm();
  // Waits for the last put. Once one has failed, so does every call.
  [[nodiscard]] Status Flush();
  void End(bool has_succeeded);

 private:
  struct Decision {
    Step step = 0;
    std::string refusal{};
    core::Epoch epoch = 0;  // After any rewind that it called for.
  };

  Outlet(Process& process, const Client* client, std::string stream, fs::path notes_folder,
         Rank tile, std::uint32_t tiles);

  [[nodiscard]] Result<Step> Decide(const Start& start, const Notes& notes);
  [[nodiscard]] Result<Step> DecideOnce(const Start& start);
  [[nodiscard]] Result<Decision> DecisionOfLeg(const Start& start);
  [[nodiscard]] Result<Step> BeginTogether(const Start& start);
  [[nodiscard]] Result<Notes> NotesOfFirstRank() const;
  [[nodiscard]] Result<Step> Choose(const Start& start, const Notes& notes, Step cluster_end) const;
  [[nodiscard]] Error Refusal(const std::string& why, Step rewind_to) const;
  [[nodiscard]] Result<wire::StreamImage> Image() const;
  [[nodiscard]] Status Open(Step step);
  [[nodiscard]] Status AwaitPut();
  [[nodiscard]] fs::path PathInLaunch(std::string_view kind, std::uint64_t turn,
                                      std::uint64_t number) const;
  void TellOfDoubts() const;

  Process& process_;
  const Client* client_;
  std::string stream_;
  fs::path notes_folder_;
  Rank tile_;
  std::uint32_t tiles_;
  Timeout patience_;
  Notes notes_;
  bool follows_ = false;
  bool has_opened_ = false;
  core::Epoch epoch_ = 0;
  std::optional<Writer> writer_;
  std::unique_ptr<Claims> fixed_claims_;
  fs::path edges_folder_;
  std::map<std::string, bool> taken_;
  std::optional<Pending<void>> put_;
  std::vector<Step> in_doubt_;
  Status health_;
  // Of the last CheckStands that asked the cluster.
  Trust trust_;
  std::optional<core::Epoch> checked_in_;
  Step standing_end_ = 0;
};

}  // namespace sluice::netcdf
