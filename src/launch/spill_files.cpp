#include "launch/spill_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>

#include "io/descriptor.h"
#include "io/files.h"
#include "store/flash/segment.h"
#include "wire/settings_file.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;
using store::SegmentName;

std::map<store::SegmentNumber, SegmentName> SegmentsIn(const DataFolder& folder,
                                                       std::error_code& error) {
  std::map<store::SegmentNumber, SegmentName> names;
  for (fs::directory_iterator entry(folder.path, error); !error && entry != end(entry);
       entry.increment(error)) {
    const auto name = SegmentName::Parse(entry->path().filename().native());
    if (name) names.emplace(name->number, *name);
  }
  return names;
}

Status Sync(const fs::path& path) {
  const io::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file && ::fsync(file.get()) == 0) return {};
  return Fail(wire::FileError("sync", path, errno));
}

// The original stays.
Status Duplicate(const fs::path& file, const fs::path& as, bool same_device) {
  std::error_code error;
  const fs::path draft = as.parent_path() / fmt::format("{}moved", io::kDraftPrefix);
  fs::remove(draft, error);
  same_device ? fs::create_hard_link(file, draft, error) : void(fs::copy_file(file, draft, error));
  if (error) return Fail(wire::FileError("create", draft, error.value()));
  return Sync(draft).and_then([&]() -> Status {
    if (::rename(draft.c_str(), as.c_str()) == 0) return Sync(as.parent_path());
    return Fail(wire::FileError("create", as, errno));
  });
}

}  // namespace

// Both folders count their files from 1, and a node keeps only one of each number.
Status MoveSpillFiles(const DataFolder& from, const DataFolder& into) {
  if (!from.Exists()) return {};
  std::error_code error;
  const auto there = SegmentsIn(into, error);
  if (error) return Fail(wire::FileError("list", into.path, error.value()));
  const auto moving = SegmentsIn(from, error);
  if (error) return Fail(wire::FileError("list", from.path, error.value()));
  store::SegmentNumber last = there.empty() ? 0 : there.rbegin()->first;
  for (auto [number, name] : moving) {
    const fs::path file = from.path / name.ToString();
    name.number = ++last;
    const bool beside = from.path.parent_path() == into.path.parent_path();
    if (Status moved = Duplicate(file, into.path / name.ToString(), beside); !moved) return moved;
    ::unlink(file.c_str());
  }
  return {};
}

}  // namespace sluice::launch
