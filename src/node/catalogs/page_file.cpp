#include "node/catalogs/page_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace sluice::node {

std::optional<PageFileName> PageFileName::Parse(const std::string& text) {
  if (!text.starts_with(kPrefix)) return std::nullopt;
  const auto number_at = [&](std::size_t start) {
    std::uint64_t number = 0;
    std::from_chars(text.data() + start, text.data() + text.size(), number);
    return number;
  };
  const PageFileName name{Generation{number_at(kPrefix.size())}, number_at(text.rfind('-') + 1)};
  return name.Text() == text ? std::optional(name) : std::nullopt;
}

std::string PageFileName::Text() const {
  return fmt::format("{}{}-{}", kPrefix, static_cast<std::uint64_t>(generation), edition);
}

PageFile::PageFile(Generation generation, const core::Edition& edition, NodeId holder)
    : name_(PageFileName{generation, edition.cut_at}.Text()) {
  std::uint64_t in_file = 0;
  for (std::uint32_t page = 0; page < edition.pages.size(); ++page) {
    if (std::ranges::count(edition.pages[page].holders, holder) == 0) continue;
    pages_[page] = {edition.pages[page].checksum, edition.OffsetOf(page), in_file,
                    edition.LengthOf(page)};
    in_file += edition.LengthOf(page);
  }
}

Bytes PageFile::ContentsFrom(ByteView catalog) const {
  Bytes contents;
  for (const auto& [number, page] : pages_) {
    // Faulty memory may have changed the replica since the edition was cut.
    if (page.in_catalog + page.length > catalog.size()) break;
    const ByteView bytes = catalog.subspan(page.in_catalog, page.length);
    contents.insert(contents.end(), bytes.begin(), bytes.end());
  }
  return contents;
}

Result<Bytes> PageFile::ReadPage(io::Directory& folder, std::uint32_t page) const {
  const Page& place = pages_.at(page);
  Bytes bytes(place.length);
  if (Status read = folder.Read(name_, place.in_file, bytes); !read) return Fail(read.error());
  if (ChecksumOf(bytes) != place.checksum) return Fail(Code::kDataLost, "{} is damaged", name_);
  return bytes;
}

Result<Bytes> PageFile::Read(io::Directory& folder) const {
  Bytes contents;
  for (const auto& [number, page] : pages_) {
    const Result<Bytes> bytes = ReadPage(folder, number);
    if (!bytes) return Fail(bytes.error());
    contents.insert(contents.end(), bytes->begin(), bytes->end());
  }
  return contents;
}

Status PageFile::Write(io::Directory& folder, ByteView contents) const {
  const Result<Bytes> copy = folder.Write(name_, contents).and_then([&] { return Read(folder); });
  return copy ? Status() : Fail(Code::kUnavailable, "{}", copy.error().message);
}

Status PageFile::Mend(io::Directory& memory, io::Directory* disk, std::optional<Bytes> contents,
                      std::uint64_t room_to_leave) const {
  if (disk == nullptr) return Fail(Code::kUnavailable, "this node's own folder is not mounted");
  std::vector<io::Directory*> lacking;
  Error trouble{Code::kDataLost, name_ + " is gone from this node's memory and from its disk"};
  for (io::Directory* folder : {disk, &memory}) {
    Result<Bytes> copy = Read(*folder);
    if (copy) {
      contents = std::move(*copy);
      continue;
    }
    lacking.push_back(folder);
    if (copy.error().code != Code::kDataLost) trouble = copy.error();
  }
  if (!contents) return Fail(std::move(trouble));
  for (io::Directory* folder : lacking) {
    // A folder that cannot be measured may have been deleted, and the write creates it again.
    if (folder == disk &&
        disk->FreeBytes().value_or(UINT64_MAX) < contents->size() + room_to_leave) {
      return Fail(Code::kUnavailable,
                  "cannot write {}: No space left on device, apart from that for the ledger's copy",
                  name_);
    }
    if (Status written = Write(*folder, *contents); !written) return written;
  }
  return {};
}

}  // namespace sluice::node
