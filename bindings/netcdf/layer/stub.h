// What stays at the path of a diverted file. It is no valid netCDF, so that no program takes it for
// an empty result. Its definitions and fixed values are in a skeleton.
#pragma once

#include "io/descriptor.h"
#include "layer/notes.h"
#include "settings/own_folder.h"

namespace sluice::netcdf {

struct Stub {
  std::string id;  // Drawn when the file is created.
  std::string path;
  std::string notes_folder;
  std::string stream{};              // Empty until its first record is complete.
  std::uint64_t kept_variables = 0;  // The skeleton has the fixed values of so many.
  bool is_beside_file = false;       // The real file is written too, and is the skeleton.
  // Such a file is known by its ends while it is closed, and otherwise by its inode.
  Digest contents{};
  Digest inode{};
  Rank tile = 0;  // A program that reads the file may lack the rule that tells.
  std::uint32_t tiles = 1;
  std::string archive{};  // Of the records that release 0.6.0 has put. Later notes name theirs.
  std::string own_folder{kOwnFolder};  // The name of its account's, beside `path`.
  // Where the notes stood at its last record, so that a copy goes on standing for what it did.
  std::optional<Stamp> stamp{};
  bool has_old_records = false;  // With no stamp, it stands for all that release 0.6.0 has noted.
  Bytes unsent{};                // As Arrears.
  // Of a kept file that is closed. See kept.h.
  std::uint64_t modified_at = 0;
  Digest all_contents{};
};

[[nodiscard]] Result<Stub> ReadStub(const fs::path& path);

// A stub that is open for writing. It changes in place, as a real file does, so it may be renamed
// or linked meanwhile. A change overwrites neither the last version nor the last that was synced.
class StubFile {
 public:
  // It takes the place of whatever is there.
  [[nodiscard]] static Result<StubFile> Create(fs::path path, const Stub& stub);
  // `stub` is what ReadStub has given.
  [[nodiscard]] static Result<StubFile> Open(fs::path path, const Stub& stub);

  // It keeps the stamp, which another opening may have moved.
  [[nodiscard]] Status Write(const Stub& stub);
  [[nodiscard]] Status Change(const std::function<void(Stub&)>& change);
  // The next Sync takes in that file too, and before the stub.
  void NoteChanged(fs::path skeleton) { skeleton_ = std::move(skeleton); }
  [[nodiscard]] Status Sync();

 private:
  struct Extent {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  StubFile(fs::path path, std::string id) : path_(std::move(path)), id_(std::move(id)) {}

  [[nodiscard]] Status With(const std::function<Status(int)>& use);

  fs::path path_;
  std::string id_;
  io::Descriptor file_;           // Not if descriptors are scarce.
  std::optional<Extent> synced_;  // Only while a later version is not.
  fs::path skeleton_;
  bool is_new_ = false;
};

}  // namespace sluice::netcdf
