// A file of the netCDF library that the program uses.
#pragma once

// clang-format off
#include <netcdf.h>
#include <netcdf_dispatch.h>
// clang-format on

#include "layer/file.h"

namespace sluice::netcdf {

// The few functions that are needed by name. All others are in a file's dispatch table.
struct Library {
  [[nodiscard]] static Result<Library> Of(void* handle);

  void* handle = nullptr;
  decltype(&nc_initialize) initialize = nullptr;
  decltype(&nc_create) create = nullptr;
  decltype(&nc_open) open = nullptr;
  decltype(&nc_close) close = nullptr;
  decltype(&nc_abort) abort = nullptr;
  decltype(&nc_strerror) strerror = nullptr;
  decltype(&nc_free_string) free_string = nullptr;
  decltype(&nc_def_user_format) def_user_format = nullptr;
  decltype(&nc_inq_user_format) inq_user_format = nullptr;
  decltype(NC_Dispatch::get_varm) get_varm = nullptr;  // These two call get_vara and put_vara.
  decltype(NC_Dispatch::put_varm) put_varm = nullptr;
  int (*check_id)(int, void**) = nullptr;
};

class RealFile final : public Skeleton {
 public:
  // It must be open.
  [[nodiscard]] static Result<RealFile> Of(const Library& library, int id, bool is_defining);

  [[nodiscard]] int id() const { return id_; }
  [[nodiscard]] const NC_Dispatch& calls() const { return *calls_; }
  [[nodiscard]] int format() const { return format_; }
  [[nodiscard]] bool is_defining() const { return is_defining_; }

  // Some of netCDF's entries, such as Fortran's for chunks, pass by the dispatch table, and work on
  // a file's state themselves. For the file `id`, they then work on this one's.
  void LendStateTo(int id) const;

  // These give netCDF's status.
  [[nodiscard]] int Redefine();
  // A classic file would write out the fill values of its variables, unless `fills` is false.
  [[nodiscard]] int EndDefinitions(bool fills, std::array<std::size_t, 4> padding = {0, 1, 0, 1});
  // netCDF-4 begins to define by itself.
  void NoteDefinition() { is_defining_ = is_defining_ || format_ == NC_FORMAT_NETCDF4; }

  Result<Header> Describe() override;
  Status Load(std::size_t id, const Variable& variable, const Box& box, ByteSpan to) override;
  Status Store(std::size_t id, const Variable& variable, const Box& box, ByteView from) override;
  Status Sync() override;

 private:
  RealFile(const Library& library, int id, const NC_Dispatch& calls, bool is_defining)
      : library_(&library), id_(id), calls_(&calls), is_defining_(is_defining) {}

  [[nodiscard]] Status Checked(int status) const;
  [[nodiscard]] Result<Variable> VariableOf(int id, const Header& header) const;
  [[nodiscard]] Result<std::vector<Attribute>> AttributesOf(int variable, int count) const;

  const Library* library_;
  int id_;
  const NC_Dispatch* calls_;
  int format_ = 0;
  bool is_defining_;
};

}  // namespace sluice::netcdf
