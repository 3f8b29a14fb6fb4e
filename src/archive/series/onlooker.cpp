#include "archive/series/onlooker.h"

#include "archive/series/publisher.h"

namespace sluice::archive {

namespace fs = std::filesystem;

Result<dataset::Shown> DescribeOldArchive(const fs::path& folder) {
  return Catalog::Read(folder).and_then([&](const Catalog& catalog) {
    StepLog log(folder);
    const Options none;
    Crew idle(none);
    return log.Load().map([&] { return Publisher(folder, catalog, log, idle).Describe(); });
  });
}

fs::path LockFileOf(const fs::path& folder) { return OwnFolder(folder) / "lock"; }
fs::path EndFileOf(const fs::path& folder) { return OwnFolder(folder) / "ended"; }

}  // namespace sluice::archive
