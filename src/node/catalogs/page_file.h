// One node's pages of one edition of a catalog, as a file. It has nothing but those pages, in
// order, since the ledger knows their lengths and checksums.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/catalogs/edition.h"
#include "io/directory.h"

namespace sluice::node {

struct PageFileName {
  static constexpr std::string_view kPrefix = "catalog-";

  Generation generation{};
  LogIndex edition = 0;

  [[nodiscard]] static std::optional<PageFileName> Parse(const std::string& text);
  [[nodiscard]] std::string Text() const;
  auto operator<=>(const PageFileName&) const = default;
};

// It refers to nothing, so it may be used on any thread.
class PageFile {
 public:
  PageFile(Generation generation, const core::Edition& edition, NodeId holder);

  [[nodiscard]] Bytes ContentsFrom(ByteView catalog) const;
  // Fails with kDataLost if the page is proven missing or damaged.
  [[nodiscard]] Result<Bytes> ReadPage(io::Directory& folder, std::uint32_t page) const;
  // And reads it back.
  [[nodiscard]] Status Write(io::Directory& folder, ByteView contents) const;
  // Gives both folders a good copy, from the other one or else from `contents`. Fails with
  // kDataLost only if it is proven that none of the three has one. `disk` is null if not mounted.
  // No write may take the last `room_to_leave` bytes of it.
  [[nodiscard]] Status Mend(io::Directory& memory, io::Directory* disk,
                            std::optional<Bytes> contents, std::uint64_t room_to_leave) const;

 private:
  struct Page {
    Checksum checksum = 0;
    std::uint64_t in_catalog = 0;
    std::uint64_t in_file = 0;
    std::size_t length = 0;
  };

  [[nodiscard]] Result<Bytes> Read(io::Directory& folder) const;

  std::string name_;
  std::map<std::uint32_t, Page> pages_;
};

}  // namespace sluice::node
