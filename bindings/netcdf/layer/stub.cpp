#include "layer/stub.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>

#include "settings/launch.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

// Words for people come first, up to a NUL. Versions follow, each in a frame.
constexpr std::size_t kWordsBytes = 512;
constexpr std::size_t kFieldsOfOldStub = 11;

struct StubVersion {
  std::uint64_t serial = 0;
  Stub stub{};
  Unsaved<ByteView> frame{};
};

Bytes WordsFor(const Stub& stub) {
  const std::string words = fmt::format("{}\nThis file's records went to Sluice.\nstream: {}\n",
                                        kStubMagic, Escaped(stub.stream));
  Bytes bytes(kWordsBytes);
  std::ranges::copy(std::as_bytes(std::span(words)).first(std::min(words.size(), kWordsBytes - 1)),
                    bytes.begin());
  return bytes;
}

std::optional<StubVersion> NewestIn(ByteView bytes) {
  std::optional<StubVersion> newest;
  for (const ByteView frame : FramesOf(bytes.subspan(std::min(bytes.size(), kWordsBytes)))) {
    Result<StubVersion> version = Decode<StubVersion>(frame);
    if (!version || (newest && version->serial < newest->serial)) continue;
    newest = std::move(*version);
    newest->frame.value = frame;
  }
  return newest;
}

Error DamagedStub(const fs::path& path) {
  return {Code::kSystem, fmt::format("its stub, {}, is damaged", Quoted(path.native()))};
}

// A program may keep hundreds of files open, and need a descriptor for each skeleton.
bool MayKeep(const io::Descriptor& file) {
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && std::cmp_less(file.get(), limit.rlim_cur / 16);
}

}  // namespace

Result<Stub> ReadStub(const fs::path& path) {
  return ReadBytes(path).and_then([&](const Bytes& bytes) -> Result<Stub> {
    if (std::optional<StubVersion> newest = NewestIn(bytes)) return std::move(newest->stub);
    const auto words_end = std::ranges::find(bytes, std::byte{0});
    if (words_end == bytes.end()) return Fail(DamagedStub(path));
    Result<Stub> old = DecodeEarlier<Stub>({words_end + 1, bytes.end()}, kFieldsOfOldStub);
    if (!old || old->id.empty()) return Fail(DamagedStub(path));
    old->has_old_records = !old->stream.empty();
    return old;
  });
}

Result<StubFile> StubFile::Create(fs::path path, const Stub& stub) {
  Bytes bytes = WordsFor(stub);
  AppendFrame(Encode(StubVersion{0, stub}), bytes);
  StubFile file(std::move(path), stub.id);
  file.is_new_ = true;
  file.synced_ = {kWordsBytes, bytes.size()};
  return WriteBytes(file.path_, bytes, Writing::kReplace)
      .and_then([&] { return file.With([](int) { return Status(); }); })
      .map([&] { return std::move(file); });
}

Result<StubFile> StubFile::Open(fs::path path, const Stub& stub) {
  const Result<Bytes> bytes = ReadBytes(path);
  if (!bytes) return Fail(bytes.error());
  if (!NewestIn(*bytes)) {
    return Create(std::move(path), stub).and_then([](StubFile made) {
      return made.Sync().map([&] { return std::move(made); });
    });
  }
  StubFile file(std::move(path), stub.id);
  return file.With([](int) { return Status(); }).map([&] { return std::move(file); });
}

Status StubFile::Write(const Stub& stub) {
  return Change([&](Stub& held) {
    const std::optional<Stamp> stamp = held.stamp;
    held = stub;
    held.stamp = stamp;
  });
}

Status StubFile::Change(const std::function<void(Stub&)>& change) {
  return With([&](int file) -> Status {
    struct stat found {};
    Bytes bytes(::fstat(file, &found) == 0 ? found.st_size : 0);
    if (io::Uninterrupted([&] { return ::pread(file, bytes.data(), bytes.size(), 0); }) < 0)
      return Fail(wire::FileError("read", path_, errno));
    std::optional<StubVersion> version = NewestIn(bytes);
    if (!version || version->stub.id != id_)
      return Fail(Code::kConflict, "another file has taken its place while it was open");
    const std::uint64_t item = version->frame->data() - bytes.data();
    const Extent last{item - kFrameHeadBytes, item + version->frame->size()};
    const Extent synced = *(synced_ = synced_.value_or(last));
    const std::string stream = version->stub.stream;
    change(version->stub);
    ++version->serial;
    Bytes frame;
    AppendFrame(Encode(*version), frame);
    std::uint64_t at = kWordsBytes;
    for (const Extent& taken :
         {last.begin < synced.begin ? last : synced, last.begin < synced.begin ? synced : last}) {
      if (at < taken.end && at + frame.size() > taken.begin) at = taken.end;
    }
    if (WriteAt(file, frame, at) &&
        (version->stub.stream == stream || WriteAt(file, WordsFor(version->stub), 0))) {
      return {};
    }
    return Fail(wire::FileError("write", path_, errno));
  });
}

Status StubFile::Sync() {
  if (const fs::path skeleton = std::exchange(skeleton_, {}); !skeleton.empty()) {
    // A kept file may have been renamed, and the next leg then has no use for it.
    std::error_code error;
    if (Status synced = SyncFile(skeleton); !synced && fs::exists(skeleton, error)) return synced;
    if (is_new_) wire::SyncNameOf(skeleton);
  }
  if (!synced_) return {};
  return With([&](int file) -> Status {
    if (io::Uninterrupted([&] { return ::fdatasync(file); }) != 0)
      return Fail(wire::FileError("sync", path_, errno));
    if (std::exchange(is_new_, false)) wire::SyncNameOf(path_);
    synced_.reset();
    return {};
  });
}

Status StubFile::With(const std::function<Status(int)>& use) {
  if (file_) return use(file_.get());
  io::Descriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) return Fail(wire::FileError("open", path_, errno));
  Status used = use(file.get());
  if (MayKeep(file)) file_ = std::move(file);
  return used;
}

}  // namespace sluice::netcdf
