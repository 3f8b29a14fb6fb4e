// The folder of a node's copy of the ledger. Spill files go only once their steps' ends are in that
// copy, so on a disk that they share, and that others have filled, each would wait for the other.
// It therefore holds room for the next whole copy, in a file with no name.
#pragma once

#include <filesystem>

#include "io/descriptor.h"
#include "launch/guarded_directory.h"

namespace sluice::launch {

class LedgerDirectory final : public GuardedDirectory {
 public:
  using GuardedDirectory::GuardedDirectory;

  // Before the first write, with its own path.
  void KeepRoomIn(std::filesystem::path folder) { folder_ = std::move(folder); }
  Status Write(const std::string& name, ByteView contents) override;
  Status AppendAndSync(const std::string& name, ByteView more) override;

 private:
  void HoldRoom();
  void CutRoomTo(std::uint64_t bytes);

  std::filesystem::path folder_;
  // Only the copy's writer uses these.
  io::Descriptor room_;
  std::uint64_t held_ = 0;
  std::uint64_t wanted_ = 0;
};

}  // namespace sluice::launch
