#include "archive/zip.h"

#include <isa-l/crc.h>

#include <cstring>

#include <boost/endian/arithmetic.hpp>

namespace sluice::archive {
namespace {

using U16 = boost::endian::little_uint16_t;
using U32 = boost::endian::little_uint32_t;

// What a member's own header and its line in the directory have in common.
struct MemberFacts {
  U16 version_needed = 20;
  U16 flags = 0x800;  // The name is UTF-8.
  U16 method = 0;
  U16 time = 0;
  U16 date = 0x21;  // The earliest that there is.
  U32 crc = 0;
  U32 stored_bytes = 0;
  U32 bytes = 0;
  U16 name_bytes = 0;
  U16 extra_bytes = 0;
};

struct MemberHeader {
  U32 signature = 0x04034B50;
  MemberFacts facts{};
};

struct DirectoryLine {
  U32 signature = 0x02014B50;
  U16 made_by = 0x314;  // On Unix.
  MemberFacts facts{};
  U16 comment_bytes = 0;
  U16 disk = 0;
  U16 is_text = 0;
  U32 mode = 0100644U << 16U;
  U32 header_at = 0;
};

struct DirectoryEnd {
  U32 signature = 0x06054B50;
  U16 disk = 0;
  U16 directory_disk = 0;
  U16 members_on_disk = 0;
  U16 members = 0;
  U32 directory_bytes = 0;
  U32 directory_at = 0;
  U16 comment_bytes = 0;
};

static_assert(sizeof(MemberHeader) == 30 && sizeof(DirectoryLine) == 46 &&
              sizeof(DirectoryEnd) == 22);

void Extend(Bytes& to, const auto& header, std::string_view name = {}, ByteView contents = {}) {
  const ByteView fixed = as_bytes(std::span(&header, 1));
  for (const ByteView part : {fixed, as_bytes(std::span(name)), contents}) {
    to.insert(to.end(), part.begin(), part.end());
  }
}

}  // namespace

void ZipWriter::Add(const std::string& name, ByteView contents) {
  DirectoryLine line;
  // NOLINTNEXTLINE(*-reinterpret-cast)
  const auto* const first = reinterpret_cast<const unsigned char*>(contents.data());
  line.facts.crc = crc32_gzip_refl(0, first, contents.size());
  line.facts.bytes = line.facts.stored_bytes = contents.size();
  line.facts.name_bytes = name.size();
  line.header_at = members_.size();
  Extend(directory_, line, name);
  Extend(members_, MemberHeader{.facts = line.facts}, name, contents);
  ++count_;
}

Bytes ZipWriter::Finish() && {
  Check(count_ < UINT16_MAX && members_.size() < UINT32_MAX, "a zip file needs no wider numbers");
  DirectoryEnd end;
  end.members = end.members_on_disk = count_;
  end.directory_bytes = directory_.size();
  end.directory_at = members_.size();
  members_.insert(members_.end(), directory_.begin(), directory_.end());
  Extend(members_, end);
  return std::move(members_);
}

std::map<std::string, ByteView> MembersOfZip(ByteView file) {
  std::map<std::string, ByteView> members;
  for (MemberHeader header; file.size() >= sizeof header;) {
    std::memcpy(static_cast<void*>(&header), file.data(), sizeof header);
    file = file.subspan(sizeof header);
    std::string name(header.facts.name_bytes, '\0');
    const std::size_t bytes = header.facts.bytes;
    if (header.signature != MemberHeader{}.signature || name.size() + bytes > file.size()) break;
    std::memcpy(name.data(), file.data(), name.size());
    members[name] = file.subspan(name.size(), bytes);
    file = file.subspan(name.size() + bytes);
  }
  return members;
}

}  // namespace sluice::archive
