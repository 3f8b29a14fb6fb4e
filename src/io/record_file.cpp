#include "io/record_file.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"

namespace sluice::io {
namespace {

// Two numbers and their checksum: the start of the file, and of each record.
struct Header {
  std::uint64_t first = 0;
  std::uint64_t second = 0;
};
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kHeaderBytes = 3 * kWordBytes;

void StoreWord(std::uint64_t value, ByteSpan into) {
  boost::endian::native_to_little_inplace(value);
  std::memcpy(into.data(), &value, kWordBytes);
}

std::uint64_t LoadWord(ByteView from) {
  std::uint64_t value = 0;
  std::memcpy(&value, from.data(), kWordBytes);
  return boost::endian::little_to_native(value);
}

void StoreHeader(Header header, ByteSpan into) {
  StoreWord(header.first, into);
  StoreWord(header.second, into.subspan(kWordBytes));
  StoreWord(ChecksumOf(into.first(2 * kWordBytes)), into.subspan(2 * kWordBytes));
}

std::optional<Header> LoadHeader(ByteView from) {
  if (from.size() < kHeaderBytes ||
      ChecksumOf(from.first(2 * kWordBytes)) != LoadWord(from.subspan(2 * kWordBytes))) {
    return std::nullopt;
  }
  return Header{LoadWord(from), LoadWord(from.subspan(kWordBytes))};
}

// Of the whole record that `from` starts with, if it does.
std::optional<ByteView> PayloadOf(ByteView from) {
  const std::optional<Header> header = LoadHeader(from);
  if (!header || header->first > from.size() - kHeaderBytes) return std::nullopt;
  const ByteView payload = from.subspan(kHeaderBytes, header->first);
  return ChecksumOf(payload) == header->second ? std::optional(payload) : std::nullopt;
}

RecordFile::End EndOf(ByteView rest) {
  if (rest.empty()) return RecordFile::End::kClean;
  for (; rest.size() >= kHeaderBytes; rest = rest.subspan(1)) {
    if (PayloadOf(rest)) return RecordFile::End::kDamaged;
  }
  return RecordFile::End::kTorn;
}

Result<Bytes> ReadFile(Directory& directory, const std::string& name) {
  const auto files = directory.List();
  if (!files) return Fail(files.error());
  const auto file = std::ranges::find(*files, name, &Directory::File::name);
  if (file == files->end()) return Bytes();
  Bytes contents(file->bytes);
  if (Status read = directory.Read(name, 0, contents); !read) return Fail(read.error());
  return contents;
}

}  // namespace

Bytes StartRecordFile(const RecordFormat& format) {
  Bytes bytes(kHeaderBytes);
  StoreHeader({format.magic, format.version}, bytes);
  return bytes;
}

std::size_t BeginRecord(Bytes& out) {
  const std::size_t start = out.size();
  out.resize(start + kHeaderBytes);
  return start;
}

void EndRecord(std::size_t start, Bytes& out) {
  const ByteView payload = ByteView(out).subspan(start + kHeaderBytes);
  StoreHeader({payload.size(), ChecksumOf(payload)}, ByteSpan(out).subspan(start));
}

Result<RecordFile> ReadRecordFile(Directory& directory, const RecordFormat& format) {
  Result<Bytes> contents = ReadFile(directory, format.name);
  if (!contents) return Fail(Code::kSystem, "{}", contents.error().message);
  RecordFile file{std::move(*contents)};
  const std::optional<Header> header = LoadHeader(file.contents);
  if (!header || header->first != format.magic) return RecordFile();
  if (header->second > format.version) {
    return Fail(Code::kDenied, "{} has format {}, from a later release; this one reads format {}",
                format.name, header->second, format.version);
  }
  file.version = header->second;
  file.outdated = header->second < format.version;
  ByteView rest = ByteView(file.contents).subspan(kHeaderBytes);
  while (const std::optional<ByteView> payload = PayloadOf(rest)) {
    file.payloads.push_back(*payload);
    rest = rest.subspan(kHeaderBytes + payload->size());
  }
  file.end = EndOf(rest);
  return file;
}

}  // namespace sluice::io
