#include "archive/chunk_files.h"

#include <algorithm>

#include "archive/compression.h"
#include "archive/files.h"
#include "archive/true_bytes.h"
#include "archive/zarr.h"
#include "archive/zip.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

// It lasts until the thread's next call.
ByteView StoredForm(const Chunk& chunk, ByteSpan buffer) {
  const ByteView values = chunk.In(buffer);
  return chunk.is_compressed ? Compress(values, SizeOf(chunk.storage->dtype())) : values;
}

bool FromStoredForm(const Chunk& chunk, ByteView stored, ByteSpan buffer) {
  if (chunk.is_compressed) return Decompress(stored, chunk.In(buffer));
  if (stored.size() == chunk.bytes) std::ranges::copy(stored, chunk.In(buffer).begin());
  return stored.size() == chunk.bytes;
}

Bytes ZipOf(const Manifest& manifest, const Batch& batch, ByteSpan buffer,
            const std::set<std::size_t>& clashes) {
  ZipWriter zip;
  const auto describe = [&](const std::string& prefix, const ZarrNode& node) {
    for (const auto& [name, text] : {std::pair(node.file, JsonText(node.description)),
                                     {".zattrs", JsonText(node.attributes)}}) {
      zip.Add(prefix + name, as_bytes(std::span(text)));
    }
  };
  describe("", DescribeGroup());
  for (const Chunk& chunk : batch) {
    zip.Add(chunk.path, StoredForm(chunk, buffer));
    if (clashes.contains(chunk.array)) continue;
    describe(FileNameFor(manifest.declaration.arrays[chunk.array].name) + "/",
             DescribeArray(manifest, chunk.array));
  }
  return std::move(zip).Finish();
}

}  // namespace

Status SaveChunks(const fs::path& place, const Manifest& manifest, const Batch& batch,
                  ByteSpan buffer, const std::set<std::size_t>& clashes, Findings& findings) {
  for (const Chunk& chunk : batch) {
    findings.checksums[chunk.number] = ChecksumOf(chunk.In(buffer));
    if (chunk.number < findings.true_bytes.size() && HasWideBools(manifest, chunk))
      findings.true_bytes[chunk.number] = TakeTrueBytes(chunk.In(buffer));
  }
  const bool is_zipped = !batch.front().zip.empty();
  const Bytes zip = is_zipped ? ZipOf(manifest, batch, buffer, clashes) : Bytes();
  for (const Chunk& chunk : batch) {
    const ByteView file = is_zipped ? zip : StoredForm(chunk, buffer);
    findings.file_bytes[chunk.number] = file.size();
    if (is_zipped && &chunk != &batch.front()) continue;
    if (Status saved = Save(place / chunk.File(), file); !saved) return saved;
  }
  return {};
}

Status LoadChunks(const fs::path& place, const Manifest& manifest, const Batch& batch,
                  ByteSpan buffer) {
  const std::vector<Checksum>& checksums = manifest.findings.checksums;
  Result<Bytes> file;
  std::map<std::string, ByteView> members;
  for (const Chunk& chunk : batch) {
    const fs::path path = place / chunk.File();
    if (chunk.zip.empty() || &chunk == &batch.front()) {
      file = LoadAll(path);
      if (!file) return Fail(file.error());
      if (!chunk.zip.empty()) members = MembersOfZip(*file);
    }
    if (!FromStoredForm(chunk, chunk.zip.empty() ? *file : members[chunk.path], buffer)) {
      return Fail(Damaged(path, fmt::format("it should hold a chunk of {} bytes", chunk.bytes)));
    }
    if (chunk.number < manifest.findings.true_bytes.size())
      PutTrueBytesBack(manifest.findings.true_bytes[chunk.number], chunk.In(buffer));
    if (chunk.number >= checksums.size() ||
        ChecksumOf(chunk.In(buffer)) != checksums[chunk.number]) {
      return Fail(Damaged(path, "its checksum is wrong"));
    }
  }
  return {};
}

}  // namespace sluice::archive
