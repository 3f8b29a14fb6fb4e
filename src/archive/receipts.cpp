#include "archive/receipts.h"

#include <algorithm>
#include <fstream>

#include "archive/files.h"
#include "launch/data_folder.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReceiptPrefix = ".imported-";

fs::path PathOf(const fs::path& folder, const LiveStep& step, const std::string& cluster) {
  return PlaceOf(folder, step) / (kReceiptPrefix + FileNameFor(cluster));
}

}  // namespace

Status WriteReceipt(const fs::path& folder, const LiveStep& step, const std::string& cluster,
                    core::Attempt attempt) {
  const fs::path path = PathOf(folder, step, cluster);
  return SaveText(path, fmt::format("{:016x}\n{}\n", step.fingerprint, attempt)).and_then([&] {
    return SyncFolder(path.parent_path());
  });
}

std::optional<ImportReceipt> ReadReceipt(const fs::path& folder, const LiveStep& step,
                                         const std::string& cluster) {
  std::ifstream file(PathOf(folder, step, cluster));
  std::uint64_t fingerprint = 0;
  if (!(file >> std::hex >> fingerprint) || fingerprint != step.fingerprint) return std::nullopt;
  core::Attempt attempt = 0;
  return file >> std::dec >> attempt ? ImportReceipt{attempt} : ImportReceipt{};
}

bool WasImportedElsewhere(const fs::path& folder, const LiveStep& step,
                          const std::string& cluster) {
  const fs::path own = PathOf(folder, step, cluster);
  return FindSaved(folder, step) &&
         std::ranges::any_of(launch::EntriesStartingWith(own.parent_path(), kReceiptPrefix),
                             [&](const fs::path& receipt) { return receipt != own; });
}

}  // namespace sluice::archive
