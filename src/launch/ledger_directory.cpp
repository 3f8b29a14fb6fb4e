#include "launch/ledger_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "node/replication/disk_copy.h"

namespace sluice::launch {
namespace {

// A copy is written whole again before its entries have made it three times as large.
constexpr std::uint64_t kMostGrowth = 3;
constexpr std::uint64_t kLeastRoom = 2 * kMiB;
// Given up beyond what a write needs, for the entries that follow it.
constexpr std::uint64_t kSpare = 128 * kKiB;

}  // namespace

Status LedgerDirectory::Write(const std::string& name, ByteView contents) {
  Status written = GuardedDirectory::Write(name, contents);
  if (folder_.empty() || name != node::DiskCopy::kName) return written;
  if (written) {
    wanted_ = kLeastRoom + kMostGrowth * contents.size();
    HoldRoom();
  } else if (written.error().code == Code::kBackpressure && held_ > 0) {
    // No more than that, since whoever has filled the disk may take the rest.
    CutRoomTo(held_ - std::min(held_, contents.size() + kSpare));
    written = GuardedDirectory::Write(name, contents);
  }
  return written;
}

Status LedgerDirectory::AppendAndSync(const std::string& name, ByteView more) {
  Status appended = GuardedDirectory::AppendAndSync(name, more);
  if (appended && name == node::DiskCopy::kName) HoldRoom();
  return appended;
}

// It never takes the last of the disk, which the entries need.
void LedgerDirectory::HoldRoom() {
  if (held_ > wanted_) CutRoomTo(wanted_);
  if (held_ == wanted_ || FreeBytes().value_or(0) < 2 * wanted_ - held_) return;
  if (!room_)
    room_ = io::Descriptor(::open(folder_.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  const bool grown = ::fallocate(room_.get(), 0, 0, static_cast<off_t>(wanted_)) == 0;
  if (!grown) wanted_ = held_;  // Until the next whole copy, since some file systems never can.
  CutRoomTo(wanted_);
}

void LedgerDirectory::CutRoomTo(std::uint64_t bytes) {
  held_ = bytes;
  if (::ftruncate(room_.get(), static_cast<off_t>(bytes)) == 0) return;
  room_ = {};
  held_ = 0;
}

}  // namespace sluice::launch
