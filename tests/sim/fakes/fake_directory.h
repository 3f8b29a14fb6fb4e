// A folder in memory, which can fail in the ways that a disk does.
#pragma once

#include <limits>
#include <map>

#include "io/directory.h"
#include "sim/fakes/rng.h"

namespace sluice::sim {

// Copy it to keep an older disk; assign a new one to lose the disk. For one thread only.
class FakeDirectory final : public io::Directory {
 public:
  // A direct directory aborts on a call that is not aligned.
  enum class Kind { kBuffered, kDirect };

  struct Faults {
    std::uint64_t read_failure_percent = 0;
    std::uint64_t write_failure_percent = 0;  // A failed append may leave a prefix.
    std::uint64_t capacity_bytes = std::numeric_limits<std::uint64_t>::max();
  };
  struct Counts {
    std::uint64_t reads = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t writes = 0;  // Appends too.
    std::uint64_t written_bytes = 0;
    std::uint64_t failures = 0;
  };

  explicit FakeDirectory(Kind kind = Kind::kBuffered, std::uint64_t seed = 1)
      : kind_(kind), rng_(seed) {}

  Result<std::vector<File>> List() override;
  Status Write(const std::string& name, ByteView contents) override;
  Status Append(const std::string& name, ByteView more) override;
  Status Sync(const std::string& name) override;
  Status Read(const std::string& name, std::uint64_t offset, ByteSpan into) override;
  // Removing a file that is not there succeeds.
  Status Remove(const std::string& name) override;
  Result<std::uint64_t> FreeBytes() override {
    return faults_.capacity_bytes - std::min(faults_.capacity_bytes, UsedBytes());
  }

  // As a power loss does: keeps some prefix of what was appended to each file since it was
  // synced, and perhaps zeros in place of the rest.
  void TearAppends();
  // Flips one bit of one file. False if there is nothing to damage.
  bool Corrupt();

  Faults& faults() { return faults_; }
  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] std::uint64_t UsedBytes() const;
  // For a test to inspect or damage as it likes.
  std::map<std::string, Bytes>& files() { return files_; }

 private:
  void CheckAligned(std::uint64_t offset, ByteView memory) const;
  Status AdmitWrite(const std::string& name, std::size_t bytes);

  Kind kind_;
  Rng rng_;
  Faults faults_;
  Counts counts_;
  std::map<std::string, Bytes> files_;
  std::map<std::string, std::size_t> synced_bytes_;
};

}  // namespace sluice::sim
