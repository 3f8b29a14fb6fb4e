#include "archive/record_json.h"

#include "archive/files.h"

namespace sluice::archive {

Status WriteRecord(const std::filesystem::path& folder, const Json& contents) {
  const Json record{{"format", dataset::kRecordsFormat},
                    {"checksum", ChecksumOfText(contents.dump())},
                    {"contents", contents}};
  return SaveText(folder / kRecordFile, record.dump() + "\n").and_then([&] {
    return SyncFolder(folder);
  });
}

}  // namespace sluice::archive
