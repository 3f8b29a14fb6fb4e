#include "launch/ledger_directory.h"

#include <fcntl.h>

#include "node/replication/disk_copy.h"

namespace sluice::launch {
namespace {

// A copy is written whole again before its entries have made it three times as large.
constexpr std::uint64_t kMostGrowth = 3;
constexpr std::uint64_t kLeastRoom = 2 * kMiB;

}  // namespace

Status LedgerDirectory::Write(const std::string& name, ByteView contents) {
  Status written = GuardedDirectory::Write(name, contents);
  if (folder_.empty() || name != node::DiskCopy::kName) return written;
  if (written) {
    HoldRoom(kLeastRoom + kMostGrowth * contents.size());
  } else if (written.error().code == Code::kBackpressure && room_) {
    room_ = {};
    written = GuardedDirectory::Write(name, contents);
  }
  return written;
}

// It never takes the last of the disk, which the entries need.
void LedgerDirectory::HoldRoom(std::uint64_t bytes) {
  if (FreeBytes().value_or(0) < 2 * bytes) return;
  io::Descriptor room(::open(folder_.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (room && ::fallocate(room.get(), 0, 0, static_cast<off_t>(bytes)) == 0)
    room_ = std::move(room);
}

}  // namespace sluice::launch
