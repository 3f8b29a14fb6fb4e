#include "archive/saved_step.h"

#include "archive/files.h"
#include "base/text.h"

namespace sluice::archive {

namespace fs = std::filesystem;

Result<Manifest> ReadSaved(const fs::path& folder, const LiveStep& live) {
  Result<Manifest> manifest = Manifest::Read(FolderOf(folder, live.stream, live.step));
  if (manifest ? manifest->fingerprint == live.fingerprint
               : manifest.error().code != Code::kUnavailable) {
    return manifest;
  }
  return Fail(Code::kDataLost, "its export was not finished");
}

Status LoadChunks(const fs::path& place, const Manifest& manifest, const Batch& batch,
                  ByteSpan buffer) {
  const std::vector<Checksum>& checksums = manifest.findings.checksums;
  for (const Chunk& chunk : batch) {
    const ByteSpan bytes = chunk.In(buffer);
    const fs::path path = place / chunk.path;
    if (Status loaded = Load(path, bytes); !loaded) return loaded;
    if (chunk.number >= checksums.size() || ChecksumOf(bytes) != checksums[chunk.number]) {
      return Fail(Code::kDataLost, "{} is damaged: its checksum is wrong", Quoted(path.native()));
    }
  }
  return {};
}

Status VerifySaved(const fs::path& folder, const LiveStep& live, Crew& crew) {
  return ReadSaved(folder, live).and_then([&](const Manifest& manifest) {
    const std::vector<Batch> batches = BatchesOf(manifest);
    const fs::path place = FolderOf(folder, live.stream, live.step);
    return crew.Run(batches.size(), [&](std::size_t number, const Client&, ByteSpan buffer) {
      return LoadChunks(place, manifest, batches[number], buffer);
    });
  });
}

}  // namespace sluice::archive
