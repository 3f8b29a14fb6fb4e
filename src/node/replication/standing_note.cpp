#include "node/replication/standing_note.h"

#include "io/record_file.h"

namespace sluice::node {
namespace {

// Its one record is the owner and the facts.
constexpr io::RecordFormat kStandingFormat{StandingNote::kName, 0x4154534349554C53 /* "SLUICSTA" */,
                                           1};
constexpr Duration kRewritePeriod = 100ms;

}  // namespace

Result<StandingNote::Facts> StandingNote::Load() {
  return io::ReadRecordFile(directory_, kStandingFormat).map([this](const io::RecordFile& file) {
    if (file.payloads.empty()) return posted_;
    const auto noted = Decode<std::pair<std::uint64_t, Facts>>(file.payloads.front());
    if (noted && noted->first == owner_) posted_ = noted->second;
    return posted_;
  });
}

void StandingNote::Keep(const Facts& facts) {
  if (facts == posted_ && !(failed_ && retries_.Due(loop_.Now(), kRewritePeriod))) return;
  posted_ = facts;
  failed_ = false;
  Bytes file = io::StartRecordFile(kStandingFormat);
  const std::size_t start = io::BeginRecord(file);
  codec::Writer(file).Write(std::pair(owner_, facts));
  io::EndRecord(start, file);
  disk_loop_.Post([&directory = directory_, &loop = loop_, file = std::move(file),
                   on_failed = lifetime_.Guard([this] { failed_ = true; })]() mutable {
    if (!directory.Write(kName, file)) loop.Post(std::move(on_failed));
  });
}

}  // namespace sluice::node
