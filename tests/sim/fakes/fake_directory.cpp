#include "sim/fakes/fake_directory.h"

#include <algorithm>
#include <bit>

namespace sluice::sim {

Result<std::vector<io::Directory::File>> FakeDirectory::List() {
  std::vector<File> listed;
  listed.reserve(files_.size());
  for (const auto& [name, contents] : files_) listed.push_back({name, contents.size()});
  return listed;
}

Status FakeDirectory::Write(const std::string& name, ByteView contents) {
  CheckAligned(0, contents);
  return AdmitWrite(name, contents.size()).map([&] {
    files_[name].assign(contents.begin(), contents.end());
    synced_bytes_[name] = contents.size();
  });
}

Status FakeDirectory::Append(const std::string& name, ByteView more) {
  Check(kind_ == Kind::kBuffered, "a direct directory is never appended to");
  if (!files_.contains(name)) return Fail(Code::kSystem, "cannot append to {}: no such file", name);
  Status admitted = AdmitWrite(name, more.size());
  if (!admitted) more = more.first(rng_.Below(std::max<std::size_t>(more.size(), 1)));
  Bytes& contents = files_[name];
  contents.insert(contents.end(), more.begin(), more.end());
  return admitted;
}

Status FakeDirectory::Sync(const std::string& name) {
  if (!files_.contains(name)) return Fail(Code::kSystem, "cannot sync {}: no such file", name);
  synced_bytes_[name] = files_[name].size();
  return {};
}

Status FakeDirectory::Read(const std::string& name, std::uint64_t offset, ByteSpan into) {
  CheckAligned(offset, into);
  const auto file = files_.find(name);
  if (file == files_.end()) return Fail(Code::kDataLost, "cannot open {}: no such file", name);
  if (offset > file->second.size() || into.size() > file->second.size() - offset) {
    return Fail(Code::kDataLost, "cannot read {}: it ends too soon", name);
  }
  if (rng_.Percent(faults_.read_failure_percent)) {
    ++counts_.failures;
    return Fail(Code::kSystem, "cannot read {}: input/output error", name);
  }
  std::ranges::copy(ByteView(file->second).subspan(offset, into.size()), into.begin());
  ++counts_.reads;
  counts_.read_bytes += into.size();
  return {};
}

Status FakeDirectory::Remove(const std::string& name) {
  files_.erase(name);
  synced_bytes_.erase(name);
  return {};
}

void FakeDirectory::TearAppends() {
  for (auto& [name, contents] : files_) {
    const std::size_t size = contents.size();
    contents.resize(rng_.Between(std::min(synced_bytes_[name], size), size));
    if (rng_.Percent(50)) contents.resize(size);
  }
}

bool FakeDirectory::Corrupt() {
  if (UsedBytes() == 0) return false;
  std::uint64_t position = rng_.Below(UsedBytes());
  for (auto& [name, contents] : files_) {
    if (position < contents.size()) {
      contents[position] ^= std::byte{1} << rng_.Below(8);
      break;
    }
    position -= contents.size();
  }
  return true;
}

std::uint64_t FakeDirectory::UsedBytes() const {
  std::uint64_t used = 0;
  for (const auto& [name, contents] : files_) used += contents.size();
  return used;
}

void FakeDirectory::CheckAligned(std::uint64_t offset, ByteView memory) const {
  const std::uint64_t bits = offset | memory.size() | std::bit_cast<std::uintptr_t>(memory.data());
  Check(kind_ == Kind::kBuffered || bits % io::kDirectAlignment == 0, "direct I/O is aligned");
}

Status FakeDirectory::AdmitWrite(const std::string& name, std::size_t bytes) {
  // An empty file takes no block.
  const bool full = bytes > 0 && UsedBytes() + bytes > faults_.capacity_bytes;
  if (full || rng_.Percent(faults_.write_failure_percent)) {
    ++counts_.failures;
    return Fail(full ? Code::kBackpressure : Code::kSystem, "cannot write {}: {}", name,
                full ? "no space left on device" : "input/output error");
  }
  ++counts_.writes;
  counts_.written_bytes += bytes;
  return {};
}

}  // namespace sluice::sim
