// One open file's part of its stream: the records that its stub stands for, and those that it puts.
#pragma once

#include "layer/channel.h"
#include "layer/stub.h"
#include "layer/trust.h"

namespace sluice::netcdf {

class Outlet {
 public:
  // The records that a file had when it was opened.
  struct Extent {
    Step first_step = 0;
    std::uint64_t records = 0;
  };

  // `file` is null unless this process writes the stub. One that `is_elsewhere` has been copied or
  // moved, and can only be read.
  [[nodiscard]] static Result<std::shared_ptr<Outlet>> Of(std::shared_ptr<Channel> channel,
                                                          const Stub& stub,
                                                          std::shared_ptr<StubFile> file,
                                                          bool is_elsewhere);

  [[nodiscard]] const Channel& channel() const { return *channel_; }
  [[nodiscard]] const std::string& stream() const { return channel_->address().stream; }
  [[nodiscard]] bool is_open() const { return channel_->is_open(); }
  // None if it had none. An old copy of a stub may have some that have been replaced since.
  [[nodiscard]] const std::optional<Extent>& extent() const { return extent_; }

  // These two give only the file's own. A note stays where it is until the next call that is not
  // const, of any outlet.
  [[nodiscard]] const Note* NoteAt(Step step) const;
  [[nodiscard]] const Note* LastNote() const;
  // Of whichever file.
  [[nodiscard]] const Note* LastNoteOfStream() const { return channel_->LastNote(); }
  [[nodiscard]] Step EndOfStream() const { return channel_->standing().end; }
  // Whether somebody has rewound the stream since its last leg began.
  [[nodiscard]] bool was_rewound() const { return was_rewound_; }
  // For a program that reads. Fails if that step has been rewound since the file was opened.
  [[nodiscard]] Status CheckStands(Step step);
  // Whether this launch has put the stream's last step.
  [[nodiscard]] bool IsUnderWay() const { return channel_->IsUnderWay(); }
  // Whether that step, if there is one, has these fixed values.
  [[nodiscard]] bool HasFixed(Digest values) const { return channel_->HasFixed(values); }
  // Whether that step has all values of this first record, and so stands for it from now on. Fails
  // if the archive would then have a gap.
  [[nodiscard]] Result<bool> EndsWith(const Note& note);

  // Gives that record's step, and rewinds the stream to it if it overwrites.
  [[nodiscard]] Result<Step> Begin(Start start);
  // For a tile that has begun. Those of a fixed array hold for as long as its writer does.
  [[nodiscard]] Claims& fixed_claims() { return channel_->fixed_claims(); }
  [[nodiscard]] Claims ClaimsOf(std::string_view kind, Step step) const {
    return channel_->ClaimsOf(kind, step);
  }
  // Whether this tile is the first to ask for that part of the grid, of which it has that copy.
  [[nodiscard]] Result<bool> Takes(const std::string& part, const Source& copy);
  // At the close. Fails if another tile's copies of those parts had other values.
  [[nodiscard]] Status CompareEdges();
  // Waits for the last put, and starts this one. The pieces must stay until the next call returns.
  // A record that is in doubt is saved, but no reader gets it before Confirm.
  [[nodiscard]] Status Put(Note note, Declaration declaration, std::span<const Source> pieces,
                           bool is_in_doubt);
  [[nodiscard]] Status Confirm() { return channel_->Confirm(); }
  // For such a record that was closed in good order. See withheld.h.
  [[nodiscard]] Status Withhold() { return channel_->Withhold(); }
  // Waits for the last put, and makes all that the next launch needs outlast a power cut. Once a
  // put has failed, so does every call.
  [[nodiscard]] Status Flush();

 private:
  Outlet(std::shared_ptr<Channel> channel, std::string id, std::shared_ptr<StubFile> file,
         bool is_elsewhere);

  [[nodiscard]] Status Find(const Stamp& stamp);
  [[nodiscard]] Status WriteStamp(const Stamp& stamp);
  [[nodiscard]] bool IsWithinStamp(std::uint32_t leg, Step step) const;
  [[nodiscard]] bool OutlastsRewinds(const Note& note) const;

  std::shared_ptr<Channel> channel_;
  std::string id_;
  std::shared_ptr<StubFile> file_;
  bool is_elsewhere_;
  bool was_rewound_;

  Standing standing_;  // When it was opened.
  std::optional<Stamp> stamp_;
  std::uint32_t stamped_leg_ = 0;
  std::optional<Extent> extent_;
  std::optional<Step> replaced_from_;  // A later leg has written the file's records from there on.
  bool has_begun_ = false;
  bool is_stamped_ = false;  // Since the last Flush.
  Step begun_at_ = 0;
  std::map<std::string, Digest> edges_;  // Of all copies of each part since then.

  // Of the last CheckStands that asked the cluster.
  Trust trust_;
  std::optional<core::Epoch> checked_in_;
  Step rewound_from_ = kMaxStep;
};

}  // namespace sluice::netcdf
