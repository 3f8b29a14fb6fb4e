#include "layer/place.h"

#include <algorithm>

namespace sluice::netcdf {
namespace {

fs::path OwnFolderOf(const Stub& stub) {
  return fs::path(stub.path).parent_path() / stub.own_folder;
}

fs::path SkeletonOf(const Stub& stub) {
  if (stub.is_beside_file) return stub.path;
  return OwnFolderOf(stub) / (stub.id + ".skeleton");
}

fs::path InJoinedFolder(const fs::path& path) {
  return JoinedFolder(path.parent_path()) / path.filename();
}

// A program writes through a link, even one that leads to nothing yet.
fs::path WithoutLastLink(const fs::path& given) {
  constexpr int kMostLinks = 40;
  fs::path path = given;
  std::error_code error;
  for (int links = 0; fs::is_symlink(path, error); ++links) {
    const fs::path target = path.parent_path() / fs::read_symlink(path, error);
    path = fs::weakly_canonical(target.parent_path(), error) / target.filename();
    if (error || links == kMostLinks) return given;
  }
  // No stub must take the place of a device.
  return fs::exists(path, error) && !fs::is_regular_file(path, error) ? given : path;
}

// A stub names the stream that is rewound, and the folders that are read and written.
Status CheckBelieved(const Stub& stub, const fs::path& path, Place::Access access) {
  const fs::path own = stub.is_beside_file ? StubBeside(path) : path;
  if (Status is_own = access == Place::Access::kRead ? Status() : CheckOwn(own); !is_own)
    return is_own;
  if (stub.path != path) return {};
  return CheckGoesWith(OwnFolderOf(stub), own).and_then([&] {
    return CheckGoesWith(stub.notes_folder, own);
  });
}

}  // namespace

fs::path AbsolutePathOf(std::string_view typed) {
  if (typed.find("://") != std::string_view::npos) return {};
  // MPI-IO lets a path name its file system.
  for (const std::string_view prefix : {"ufs:", "nfs:", "lustre:", "gpfs:"}) {
    if (typed.starts_with(prefix)) typed.remove_prefix(prefix.size());
  }
  typed.remove_prefix(std::min(typed.find_first_not_of(' '), typed.size()));  // As netCDF does.
  std::error_code error;
  const fs::path path = fs::absolute(typed, error);
  const fs::path folder = fs::weakly_canonical(path.parent_path(), error);
  return error ? fs::path() : folder / path.filename();
}

Result<std::optional<Place>> Place::Of(Process& process, const fs::path& given, Access access) {
  const Settings& settings = process.settings();
  const fs::path path = WithoutLastLink(given);
  const Rule* rule = path.empty() ? nullptr : settings.RuleFor(given);
  if (rule == nullptr && path != given) rule = settings.RuleFor(path);
  if (access == Access::kCreate) {
    if (rule == nullptr) return std::nullopt;
    // The files of a named stream may lie in several folders.
    const fs::path folder = rule->stream.empty() ? path.parent_path() : fs::path(settings.folder);
    Stub stub{DrawRunName(), path, OwnFolderIn(folder)};
    stub.own_folder = OwnFolderIn(path.parent_path()).filename();
    stub.is_beside_file = settings.keeps_files;
    return Place(process, *rule, std::move(stub), access);
  }

  const bool is_stub = IsStub(path);
  std::error_code error;
  const bool has_stub = access == Access::kChange && rule != nullptr && settings.keeps_files &&
                        fs::exists(path, error) && IsStub(StubBeside(path));
  if (!is_stub && !has_stub) return std::nullopt;
  Result<Stub> stub = ReadStub(is_stub ? path : StubBeside(path));
  if (!stub) return Fail(stub.error());
  if (const Status believed = CheckBelieved(*stub, path, access); !believed)
    return Fail(believed.error());
  if (access == Access::kRead) {
    if (rule != nullptr) process.Tell({"read " + rule->pattern, path, rule->pattern});
    const Rule* const own = settings.RuleFor(stub->path);
    Place place(process, own != nullptr ? *own : Rule(), std::move(*stub), access);
    if (place.stub_.path != path) place.found_at_ = path;
    return place;
  }
  // A copy of a run's folder must not rewind the original's stream. A link may be left in its
  // place.
  if (stub->path != path && stub->path != given) {
    return Fail(Code::kConflict,
                "it is a moved or copied stub of {}, and can be changed only there. Have the "
                "program create a new file",
                Quoted(stub->path));
  }
  if (rule == nullptr) {
    return Fail(Code::kInvalidArgument, "its records are in Sluice, but no --netcdf matches it");
  }
  return Place(process, *rule, std::move(*stub), access);
}

Place Place::OfView(Process& process, std::string name, OpenedView opened) {
  Place place(process, {}, {.id = "", .path = std::move(name), .notes_folder = ""}, Access::kRead);
  place.view_ = std::make_shared<View>(std::move(opened));
  return place;
}

fs::path Place::StubPath() const {
  return stub_.is_beside_file ? StubBeside(stub_.path) : fs::path(stub_.path);
}

// Where that is now, if it was copied or moved along with the stub.
fs::path Place::Moved(const fs::path& path) const {
  if (found_at_.empty() || path.empty()) return path;
  const fs::path moved =
      (found_at_.parent_path() / path.lexically_relative(fs::path(stub_.path).parent_path()))
          .lexically_normal();
  std::error_code error;
  return fs::exists(moved, error) ? moved : path;
}

fs::path Place::SkeletonPath() const { return Moved(SkeletonOf(stub_)); }

std::vector<fs::path> Place::StoresFor(const std::string& noted) const {
  const fs::path store = noted.empty() ? stub_.archive : noted;
  if (store.empty()) return {};
  return {Moved(store), store};
}

fs::path Place::PathOfWhole(const Tile& tile) const {
  fs::path path = tile.splits.empty() ? fs::path(stub_.path) : JoinedPath(stub_.path);
  return tile.may_have_own_folder ? InJoinedFolder(path) : path;
}

std::string Place::ArchiveFor(const Tile& tile) const {
  fs::path path = PathOfWhole(tile);
  if (const fs::path inside = path.lexically_relative(process_->settings().folder);
      *inside.begin() != "..") {
    path = inside;
  }
  if (path.extension() == ".nc") path.replace_extension();
  if (!rule_.stream.empty()) path = (fs::path("/") / rule_.stream).lexically_normal();
  return path.relative_path().native() + ".zarr";
}

Status Place::Prepare(const Team* team) {
  if (team != nullptr) {
    rank_ = team->rank();
    // Another host's cache may have an older one.
    stub_ = Decode<Stub>(team->Broadcast(Encode(stub_))).value();
  }
  Status ready = access_ == Access::kCreate && rank_ == 0 ? PrepareNewFile() : Status();
  if (access_ == Access::kChange && rank_ == 0) ready = OpenStub();
  return team != nullptr ? team->Agree(ready) : ready;
}

Status Place::PrepareNewFile() const {
  std::vector streams{rule_.stream};
  if (rule_.stream.empty()) {
    const fs::path joined = JoinedPath(stub_.path);
    streams = {StreamOfPath(stub_.path), StreamOfPath(joined),
               StreamOfPath(InJoinedFolder(stub_.path)), StreamOfPath(InJoinedFolder(joined))};
  }
  return process_->CheckSomeoneReads(streams)
      .and_then([&] { return MakeOwnFolder(OwnFolderOf(stub_)); })
      .and_then([&] { return MakeOwnFolder(stub_.notes_folder); });
}

Status Place::OpenStub() {
  return (stub_.is_beside_file ? CheckKeptFile(stub_) : Status())
      .and_then([&] { return StubFile::Open(StubPath(), stub_); })
      .and_then([&](StubFile file) {
        file_ = std::make_shared<StubFile>(std::move(file));
        if (!stub_.is_beside_file) return Status();
        NoteKeptFileOpen(stub_);
        return WriteStub();
      });
}

void Place::NoteClosed() const {
  if (!stub_.is_beside_file || !file_) return;
  std::ignore = file_->Change(NoteKeptFileClosed);  // Otherwise its inode still tells.
  process_->kept_files().NoteClosed(StubPath());
}

Status Place::ReplaceOldFile() {
  if (rank_ > 0) return {};
  if (stub_.is_beside_file) NoteKeptFileOpen(stub_);
  std::error_code ignored;
  if (IsStub(StubPath())) {
    const Result<Stub> old = ReadStub(StubPath());
    // Copies of a stub share its skeleton, so that stays if it has anything to show.
    if (old && !old->is_beside_file && old->path == stub_.path && old->stream.empty() &&
        old->kept_variables == 0 && CheckOwn(StubPath())) {
      fs::remove(SkeletonOf(*old), ignored);
    }
  }
  if (!stub_.is_beside_file) fs::remove(StubBeside(stub_.path), ignored);
  return StubFile::Create(StubPath(), stub_).map([&](StubFile file) {
    file_ = std::make_shared<StubFile>(std::move(file));
  });
}

Status Place::NoteKept(std::uint64_t variables) {
  if (file_) file_->NoteChanged(SkeletonPath());
  return std::exchange(stub_.kept_variables, variables) == variables ? Status() : WriteStub();
}

Status Place::NoteUnsent(Bytes unsent) {
  stub_.unsent = std::move(unsent);
  return WriteStub();
}

Result<Outlet*> Place::OutletFor(const Tile& tile) {
  const auto open = [&](Address address) {
    address.old_store = Moved(stub_.archive);
    return process_->channels()
        .For(*process_, std::move(address))
        .and_then([&](std::shared_ptr<Channel> channel) {
          return Outlet::Of(std::move(channel), stub_, file_, !found_at_.empty());
        })
        .map([&](std::shared_ptr<Outlet> own) { return (outlet_ = std::move(own)).get(); });
  };
  if (access_ == Access::kRead) {
    // The notes go with the skeleton.
    const fs::path notes = Notes::PathOf(stub_.notes_folder, stub_.stream, stub_.tile);
    const fs::path found = SkeletonPath() != SkeletonOf(stub_) ? Moved(notes) : notes;
    return open(
        {stub_.stream, found.parent_path(), Address::Role::kReader, stub_.tile, stub_.tiles});
  }
  bool is_new = stub_.stream.empty();
  if (is_new) stub_.stream = rule_.stream.empty() ? StreamOfPath(PathOfWhole(tile)) : rule_.stream;
  // The notes of all tiles lie together.
  if (const fs::path folder = fs::path(stub_.path).parent_path();
      is_new && rule_.stream.empty() && PathOfWhole(tile).parent_path() != folder) {
    stub_.notes_folder = OwnFolderIn(HomeOf(folder));
    if (Status made = MakeOwnFolder(stub_.notes_folder); !made) return Fail(made.error());
  }
  is_new |= std::exchange(stub_.tile, tile.number) != tile.number;
  is_new |= std::exchange(stub_.tiles, tile.count) != tile.count;
  const fs::path archives = process_->settings().archives;
  const fs::path store =
      archives.empty() ? archives : (archives / ArchiveFor(tile)).lexically_normal();
  if (rank_ > 0)
    return open({stub_.stream, stub_.notes_folder, Address::Role::kFollower, rank_, 1, store});
  return process_->CheckSomeoneReads({&stub_.stream, 1})
      .and_then([&] { return is_new ? WriteStub() : Status(); })
      .and_then([&] { return Announce(tile, false); })
      .and_then([&] {
        return open({stub_.stream, stub_.notes_folder, Address::Role::kWriter, tile.number,
                     tile.count, store});
      });
}

Status Place::Announce(const Tile& tile, bool puts) const {
  if (rank_ > 0) return {};
  return process_->folder().Announce({stub_.stream, ArchiveFor(tile), stub_.notes_folder, puts});
}

void Place::Tell(std::string_view topic, Remark::Weight weight, std::string text) const {
  if (access_ == Access::kRead || rank_ > 0) return;
  process_->Tell(
      {stub_.id + std::string(topic), stub_.path, rule_.pattern, weight, std::move(text)});
}

void Place::TellOfOpening(Remark::Weight weight, std::string text) const {
  Tell(opening_, weight, std::move(text));
}

void Place::TellOfFailure(std::string_view topic, std::string text) const {
  if (access_ != Access::kRead) process_->TellOfFailure(topic, stub_.path, std::move(text));
}

Status Place::WriteStub() const { return file_ ? file_->Write(stub_) : Status(); }

}  // namespace sluice::netcdf
