#include "layer/held_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "settings/own_folder.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

struct HeldEntry {
  std::optional<HeldRecord::State> state{};  // Or else a variable's values.
  std::size_t id = 0;
  Bytes values{};
};

}  // namespace

// Where the file system has no locks, every such record is taken for a dead program's.
Result<std::optional<HeldRecord>> HeldRecord::Take(const fs::path& path, bool creates) {
  if (const Status made = creates ? MakeOwnFolder(path.parent_path().parent_path()) : Status();
      !made)
    return Fail(made.error());
  if (std::error_code shows_next; creates) fs::create_directory(path.parent_path(), shows_next);
  io::Descriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | (creates ? O_CREAT : 0), 0600));
  if (!file && errno == ENOENT && !creates) return std::nullopt;
  if (!file) return Fail(wire::FileError("open", path, errno));
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return std::nullopt;
  return HeldRecord(path, std::move(file));
}

Result<HeldRecord::Contents> HeldRecord::Read() {
  const Result<Bytes> bytes = ReadBytes(path_);
  if (!bytes) return Fail(bytes.error());
  Contents contents;
  std::map<std::size_t, Bytes> newer;
  off_t end = 0;
  for (const ByteView frame : FramesOf(*bytes)) {
    Result<HeldEntry> entry = Decode<HeldEntry>(frame);
    if (!entry) return Fail(Code::kSystem, "{} is of another release", Quoted(path_.native()));
    if (!entry->state) {
      newer[entry->id] = std::move(entry->values);
      continue;
    }
    contents.state = std::move(*entry->state);
    newer.merge(contents.values);
    contents.values = std::exchange(newer, {});
    end = frame.data() + frame.size() - bytes->data();
  }
  if (::ftruncate(lock_.get(), end) != 0) return Fail(wire::FileError("write", path_, errno));
  return contents;
}

Status HeldRecord::Add(std::size_t id, ByteView values) {
  std::vector<HeldEntry> one(1);
  one.front() = {.id = id, .values = {values.begin(), values.end()}};
  return WriteItems(path_, one, Writing::kAppend);
}

Status HeldRecord::Save(State state) {
  if (Status added = WriteItems<HeldEntry>(path_, {{std::move(state)}}, Writing::kAppend); !added)
    return added;
  if (::fdatasync(lock_.get()) != 0) return Fail(wire::FileError("sync", path_, errno));
  if (std::exchange(is_named_on_disk_, true)) return {};
  for (const fs::path& folder : {path_.parent_path(), path_.parent_path().parent_path()}) {
    // Some file systems cannot sync a folder.
    if (const io::Descriptor opened(::open(folder.c_str(), O_RDONLY | O_CLOEXEC)); opened)
      ::fsync(opened.get());
  }
  return {};
}

void HeldRecord::Remove() const {
  std::error_code found_sent_later;
  fs::remove(path_, found_sent_later);
}

}  // namespace sluice::netcdf
