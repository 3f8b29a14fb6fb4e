// A zip file whose members are stored as they are. Zarr's readers open one as they do a folder.
#pragma once

#include <map>
#include <string>

#include "base/basics.h"

namespace sluice::archive {

// For fewer than 65,535 members, and less than 4 GiB. The same members give the same bytes.
class ZipWriter {
 public:
  void Add(const std::string& name, ByteView contents);
  [[nodiscard]] Bytes Finish() &&;

 private:
  Bytes members_;
  Bytes directory_;
  std::size_t count_ = 0;
};

// Of a file that ZipWriter made. It is safe on any bytes, but checks none: of a damaged file it
// gives fewer members, or wrong ones.
[[nodiscard]] std::map<std::string, ByteView> MembersOfZip(ByteView file);

}  // namespace sluice::archive
