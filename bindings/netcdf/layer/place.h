// A diverted file on disk: its stub, its skeleton and its stream.
#pragma once

#include "layer/outlet.h"
#include "layer/process.h"
#include "layer/team.h"
#include "layer/tiles.h"
#include "layer/view.h"

namespace sluice::netcdf {

// With its folder's links resolved. Empty for a URL.
[[nodiscard]] fs::path AbsolutePathOf(std::string_view typed);

class Place {
 public:
  enum class Access { kCreate, kChange, kRead };

  // None if that file is not for Sluice. It changes nothing, and follows a link.
  [[nodiscard]] static Result<std::optional<Place>> Of(Process& process, const fs::path& given,
                                                       Access access);

  // For a stream or an archive that is read by its name. It has no files.
  [[nodiscard]] static Place OfView(Process& process, std::string name, OpenedView opened);

  [[nodiscard]] View* view() const { return view_.get(); }
  [[nodiscard]] Process& process() const { return *process_; }
  [[nodiscard]] const Rule& rule() const { return rule_; }
  [[nodiscard]] const Stub& stub() const { return stub_; }
  [[nodiscard]] Access access() const { return access_; }
  [[nodiscard]] fs::path StubPath() const;
  [[nodiscard]] fs::path SkeletonPath() const;
  // As Departed::StoresFor.
  [[nodiscard]] std::vector<fs::path> StoresFor(const std::string& noted) const;
  [[nodiscard]] std::string ArchiveFor(const Tile& tile) const;

  // Such a file may be the program's account of its failure.
  void NoteOpenedInFailure() { was_opened_in_failure_ = true; }
  [[nodiscard]] bool was_opened_in_failure() const { return was_opened_in_failure_; }

  // Before the skeleton is created or opened. With a team it is collective, and only rank 0 writes
  // the stub and the notes from then on.
  [[nodiscard]] Status Prepare(const Team* team);
  // Once the skeleton of a new file is there.
  [[nodiscard]] Status ReplaceOldFile();
  // Whenever the skeleton has been written.
  [[nodiscard]] Status NoteKept(std::uint64_t variables);
  // What the next opening must know of the values that have not left.
  [[nodiscard]] const Bytes& unsent() const { return stub_.unsent; }
  [[nodiscard]] Status NoteUnsent(Bytes unsent);
  // Makes the stub and the skeleton outlast a power cut. So does the outlet's Flush.
  [[nodiscard]] Status Sync() const { return file_ ? file_->Sync() : Status(); }
  // Once. It lasts as long as this does.
  [[nodiscard]] Result<Outlet*> OutletFor(const Tile& tile);

  // Once the skeleton is.
  void NoteClosed() const;

  // Tells the launch of its stream: as it is opened, and again before its first put.
  [[nodiscard]] Status Announce(const Tile& tile, bool puts) const;
  // For the end of the launch. `text` follows the file's name. Rank 0 tells for its team.
  void Tell(std::string_view topic, Remark::Weight weight, std::string text = {}) const;
  // The same for the mark of this opening, which no other opening of the file removes.
  void TellOfOpening(Remark::Weight weight, std::string text = {}) const;
  // Any rank tells of this, and nothing takes it back.
  void TellOfFailure(std::string_view topic, std::string text) const;

 private:
  Place(Process& process, Rule rule, Stub stub, Access access)
      : process_(&process), rule_(std::move(rule)), stub_(std::move(stub)), access_(access) {}

  [[nodiscard]] fs::path PathOfWhole(const Tile& tile) const;
  [[nodiscard]] Status PrepareNewFile() const;
  [[nodiscard]] Status OpenStub();
  [[nodiscard]] fs::path Moved(const fs::path& path) const;
  [[nodiscard]] Status WriteStub() const;

  Process* process_;
  Rule rule_;
  Stub stub_;
  Access access_;
  std::string opening_ = DrawRunName();
  bool was_opened_in_failure_ = false;
  Rank rank_ = 0;                   // In its team.
  fs::path found_at_;               // Only of a stub that has been copied or moved.
  std::shared_ptr<StubFile> file_;  // Only for the rank that writes it.
  std::shared_ptr<Outlet> outlet_;
  std::shared_ptr<View> view_;
};

}  // namespace sluice::netcdf
