// A diverted file on disk, and its stream. At its path stays a stub, which is no valid netCDF, so
// that no program takes it for an empty result. Its definitions and fixed values are in a skeleton.
#pragma once

#include "layer/outlet.h"
#include "layer/tiles.h"
#include "layer/view.h"

namespace sluice::netcdf {

struct Stub {
  std::string id;  // Drawn when the file is created.
  std::string path;
  std::string notes_folder;
  std::string stream{};              // Empty until its first record is complete.
  std::uint64_t kept_variables = 0;  // The skeleton has the fixed values of so many.
  bool is_beside_file = false;       // The real file is written too, and is the skeleton.
  // Such a file is known by its contents while it is closed, and otherwise by its inode.
  Digest contents{};
  Digest inode{};
  Rank tile = 0;  // A program that reads the file may lack the rule that tells.
  std::uint32_t tiles = 1;
  std::string archive{};               // Of the last launch that had one.
  std::string own_folder{kOwnFolder};  // The name of its account's, beside `path`.
  Bytes unsent{};                      // As Arrears.
};

// With its folder's links resolved. Empty for a URL.
[[nodiscard]] fs::path AbsolutePathOf(std::string_view typed);

class Place {
 public:
  enum class Access { kCreate, kChange, kRead };

  // None if that file is not for Sluice. It changes nothing.
  [[nodiscard]] static Result<std::optional<Place>> Of(Process& process, const fs::path& path,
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
  [[nodiscard]] std::string ArchiveFor(const Tile& tile) const;

  // Such a file may be the program's account of its failure.
  void NoteOpenedInFailure() { was_opened_in_failure_ = true; }
  [[nodiscard]] bool was_opened_in_failure() const { return was_opened_in_failure_; }

  // Before the skeleton is created or opened. With a team it is collective, and only rank 0 writes
  // the stub and the notes from then on.
  [[nodiscard]] Status Prepare(const Team* team);
  // Once the skeleton of a new file is there.
  [[nodiscard]] Status ReplaceOldFile();
  [[nodiscard]] const Bytes& unsent() const { return stub_.unsent; }
  [[nodiscard]] Status NoteUnsent(Bytes unsent) {
    stub_.unsent = std::move(unsent);
    return WriteStub();
  }
  [[nodiscard]] Status NoteKept(std::uint64_t variables);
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
  [[nodiscard]] Status ReopenKeptFile();
  [[nodiscard]] Status WriteStub() const;

  Process* process_;
  Rule rule_;
  Stub stub_;
  Access access_;
  std::string opening_ = DrawRunName();
  bool was_opened_in_failure_ = false;
  Rank rank_ = 0;                     // In its team.
  std::shared_ptr<Outlet> onlooker_;  // Of a file that is only read.
  std::shared_ptr<View> view_;
};

}  // namespace sluice::netcdf
