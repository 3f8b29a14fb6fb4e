#include "node/leader/kept_clocks.h"

#include "base/codec.h"
#include "core/recovery/lineage.h"
#include "io/record_file.h"

namespace sluice::node {
namespace {

constexpr io::RecordFormat kClocksFile{"clocks", 0x534B'434F'4C43'4C53, 1};

}  // namespace

void KeptClocks::Load() {
  const Result<io::RecordFile> file = io::ReadRecordFile(folder_, kClocksFile);
  if (!file || file->payloads.empty()) return;
  last_ = Decode<Reading>(file->payloads.front()).value_or(Reading{});
  has_file_ = true;
}

void KeptClocks::Note(wire::Clocks clocks) {
  last_ = {std::move(clocks), loop_.Now().time_since_epoch() + offset_, core::LandmarkOf(state_)};
  if (!saving_) Save();
}

std::pair<wire::Clocks, Duration> KeptClocks::ForNewLeader() const {
  if (!core::HasPassed(state_, last_.ledger)) return {};
  return {last_.clocks, std::max(loop_.Now().time_since_epoch() + offset_ - last_.at, Duration())};
}

void KeptClocks::Save() {
  const bool any = !last_.clocks.fills.empty() || !last_.clocks.leases.empty();
  if (!std::exchange(has_file_, any) && !any) return;
  Bytes contents = io::StartRecordFile(kClocksFile);
  const std::size_t start = io::BeginRecord(contents);
  codec::Writer(contents).Write(last_);
  io::EndRecord(start, contents);
  saving_ = true;
  writer_.Post([&folder = folder_, &loop = loop_, any, contents = std::move(contents),
                done = lifetime_.Guard([this] { saving_ = false; })] {
    std::ignore = any ? folder.Write(kClocksFile.name, contents) : folder.Remove(kClocksFile.name);
    loop.Post(done);
  });
}

}  // namespace sluice::node
