// A netCDF-4 file that netCDF defines, and whose chunks then go straight to HDF5.
#pragma once

#include <filesystem>
#include <mutex>

#include "convert/libraries.h"

namespace sluice::convert {

struct Definition {
  ArraySpec spec;  // As NetcdfForm shows it.
  Dims chunk{};
  Bytes value{};  // Of one that has no axes, and so no chunks.
};

struct Header {
  std::string axis;  // The unlimited one, or empty.
  std::vector<Attribute> attributes{};
  std::vector<Definition> variables{};
  int deflate = 0;
};

class NetcdfFile {
 public:
  NetcdfFile(const Libraries& libraries, std::filesystem::path path)
      : calls_(libraries), path_(std::move(path)) {}
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;
  ~NetcdfFile() { std::ignore = Close(); }

  [[nodiscard]] Status Create(const Header& header);
  // Any thread may call it. `start` is the place of the chunk's first element.
  [[nodiscard]] Status Write(std::size_t variable, const Dims& start, ByteView deflated);
  // It does not sync.
  [[nodiscard]] Status Close();

  // A global attribute of a file that exists. Empty if it has none, or is no netCDF file.
  [[nodiscard]] std::string ReadText(const char* attribute) const;

 private:
  [[nodiscard]] Status Define(int file, const Header& header,
                              std::vector<std::string>& names) const;
  [[nodiscard]] Status PutAttributes(int file, int variable,
                                     const std::vector<Attribute>& attributes) const;
  [[nodiscard]] Status CheckNetcdf(int code, std::string_view what) const;
  [[nodiscard]] Status CheckHdf(Libraries::Id outcome) const;

  const Libraries& calls_;
  const std::filesystem::path path_;
  std::mutex mutex_;
  Libraries::Id file_ = -1;
  std::vector<Libraries::Id> datasets_;
};

}  // namespace sluice::convert
