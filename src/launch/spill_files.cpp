#include "launch/spill_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/text.h"
#include "io/descriptor.h"
#include "io/files.h"
#include "launch/data_folder.h"
#include "launch/flash_note.h"
#include "store/flash/segment.h"
#include "wire/settings_file.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;
using store::SegmentName;

std::vector<SegmentName> SegmentsIn(const fs::path& folder, std::error_code& error) {
  std::vector<SegmentName> names;
  for (fs::directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (const auto name = SegmentName::Parse(entry->path().filename().native())) {
      names.push_back(*name);
    }
  }
  return names;
}

Status Sync(const fs::path& path) {
  const io::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file && ::fsync(file.get()) == 0) return {};
  return Fail(wire::FileError("sync", path, errno));
}

Status RenameSpillFile(const fs::path& file, const fs::path& as) {
  if (::rename(file.c_str(), as.c_str()) == 0) return {};
  return Fail(wire::FileError("create", as, errno));
}

Status CopySpillFile(const fs::path& file, const fs::path& as) {
  std::error_code error;
  const fs::path draft = as.parent_path() / fmt::format("{}copied", io::kDraftPrefix);
  fs::copy_file(file, draft, fs::copy_options::overwrite_existing, error);
  if (error) return Fail(wire::FileError("create", draft, error.value()));
  return Sync(draft).and_then([&] { return RenameSpillFile(draft, as); });
}

enum class Original : bool { kGoes, kStays };

// Files that share a name with a mark are copies of one, as when a device is mounted anew. Any
// other whose name is taken comes under a new one, and so does one that is to go, as it may be the
// sound one.
Status BringSpillFiles(const fs::path& from, const fs::path& into, Original original) {
  const bool beside = original == Original::kGoes && from.parent_path() == into.parent_path();
  const auto bring = beside ? RenameSpillFile : CopySpillFile;
  if (Status brought = BringHistories(from, into); !brought) return brought;
  std::error_code error;
  for (SegmentName name : SegmentsIn(from, error)) {
    const fs::path file = from / name.ToString();
    std::error_code absent;
    const bool taken = fs::exists(into / name.ToString(), absent);
    if (taken && name.mark != 0 && original == Original::kStays) continue;
    if (taken) name.mark = RandomId();
    if (Status brought = bring(file, into / name.ToString()); !brought) return brought;
  }
  if (error) return Fail(wire::FileError("list", from, error.value()));
  return Sync(into);
}

}  // namespace

Status MoveSpillFiles(const fs::path& from, const fs::path& into) {
  return BringSpillFiles(from, into, Original::kGoes);
}

Status CopySpillFiles(const fs::path& from, const fs::path& into) {
  return BringSpillFiles(from, into, Original::kStays);
}

Status CheckRoomForCopy(const fs::path& from, const fs::path& into, fs::path place) {
  std::error_code absent;
  std::uint64_t needed = 0;
  for (const SegmentName& name : SegmentsIn(from, absent)) {
    if (fs::exists(into / name.ToString(), absent)) continue;
    const std::uint64_t bytes = fs::file_size(from / name.ToString(), absent);
    if (!absent) needed += bytes;
  }
  while (place.has_relative_path() && !fs::exists(place, absent)) place = place.parent_path();
  const std::uint64_t free = fs::space(place, absent).available;
  if (needed <= free) return {};
  return Fail(Code::kTooLarge,
              "its spill files take {}, and that device has {} free: make room, or unmount it",
              FormatSize(needed), FormatSize(free));
}

bool HasSpillFileMarked(const fs::path& folder, std::uint64_t mark) {
  std::error_code unreadable;
  return std::ranges::count(SegmentsIn(folder, unreadable), mark, &SegmentName::mark) > 0;
}

Generation NewestSpilled(const fs::path& folder) {
  std::error_code unreadable;
  Generation newest{};
  for (const SegmentName& name : SegmentsIn(folder, unreadable)) {
    newest = std::max(newest, name.newest);
  }
  return newest;
}

std::size_t CountSpillFiles(const fs::path& folder) {
  std::error_code unreadable;
  return SegmentsIn(folder, unreadable).size();
}

}  // namespace sluice::launch
