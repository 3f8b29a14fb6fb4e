// A file of the PnetCDF library that the program uses. Its installed headers do not describe
// drivers, so this does, as releases 1.12 to 1.14 have them.
#pragma once

#include "layer/skeleton.h"
#include "layer/team.h"

namespace sluice::netcdf::pnetcdf {

using Offset = std::int64_t;

// Flags of a request.
inline constexpr int kCollective = 0x1;
inline constexpr int kIndependent = 0x2;
inline constexpr int kZero = 0x10;  // This rank only takes part. Its other arguments may be wrong.
inline constexpr int kBuffered = 0x200;

// Each takes the driver's own record of the file first.
struct Driver {
  using Other = void*;
  template <class Data, class... Request>
  using Slab = int (*)(void*, int, const Offset*, const Offset*, const Offset*, const Offset*, Data,
                       Offset, MpiHandle, Request..., int);
  template <class Data, class... Request>
  using Slabs = int (*)(void*, int, int, Offset* const*, Offset* const*, Data, Offset, MpiHandle,
                        Request..., int);

  Other create, open;
  int (*close)(void*);
  int (*enddef)(void*);
  int (*enddef_padded)(void*, Offset, Offset, Offset, Offset);
  int (*redef)(void*);
  int (*sync)(void*);
  Other flush;
  int (*abort)(void*);
  Other set_fill, inq;
  int (*inq_misc)(void*, int*, char*, int*, int*, int*, int*, Offset*, Offset*, Offset*, Offset*,
                  Offset*, void*, int* requests, Offset* buffer_used, Offset* buffer_size);
  int (*sync_numrecs)(void*);
  int (*begin_indep_data)(void*);
  int (*end_indep_data)(void*);
  Other def_dim, inq_dimid;
  int (*inq_dim)(void*, int, char*, Offset*);
  int (*rename_dim)(void*, int, const char*);
  Other inq_att, inq_attid, inq_attname, copy_att;
  int (*rename_att)(void*, int, const char*, const char*);
  Other del_att, get_att;
  int (*put_att)(void*, int, const char*, int, Offset, const void*, MpiHandle);
  int (*def_var)(void*, const char*, int, int, const int*, int*);
  Other def_var_fill;
  int (*fill_var_rec)(void*, int, Offset);
  Other inq_var, inq_varid;
  int (*rename_var)(void*, int, const char*);
  Slab<void*> get_var;
  Slab<const void*> put_var;
  Slabs<void*> get_varn;
  Slabs<const void*> put_varn;
  int (*get_vard)(void*, int, MpiHandle, void*, Offset, MpiHandle, int);
  int (*put_vard)(void*, int, MpiHandle, const void*, Offset, MpiHandle, int);
  Slab<void*, int*> iget_var;
  Slab<const void*, int*> iput_var, bput_var;
  Slabs<void*, int*> iget_varn;
  Slabs<const void*, int*> iput_varn, bput_varn;
  Other buffer_attach;
  int (*buffer_detach)(void*);
  int (*wait)(void*, int, int*, int*, int);
  int (*cancel)(void*, int, int*, int*);
};

// What PnetCDF keeps of an open file. It has the same size with either kind of communicator.
struct Handle {
  int mode, flag, format;
  char* path;
  std::array<int, 6> communicator_and_counts;
  void* variables;
  void* file;
  const Driver* driver;
};

struct Library {
  [[nodiscard]] static Result<Library> Of(void* handle);

  // None unless it is one of MPI's types for an element.
  [[nodiscard]] std::optional<DType> DTypeOf(MpiHandle type) const;

  int (*check_id)(int, Handle**) = nullptr;
  const Driver* (*driver)() = nullptr;
  int (*close)(int) = nullptr;
  const char* (*strerror)(int) = nullptr;
  int (*inq)(int, int*, int*, int*, int*) = nullptr;
  int (*inq_var)(int, int, char*, int*, int*, int*, int*) = nullptr;
  int (*inq_attname)(int, int, int, char*) = nullptr;
  int (*inq_att)(int, int, const char*, int*, Offset*) = nullptr;
  int (*get_att)(int, int, const char*, void*) = nullptr;
  MpiHandle (*mpi_type)(int) = nullptr;
  int (*decode_type)(MpiHandle, MpiHandle*, int*, Offset*, int*, int*) = nullptr;
  int (*copy_type)(MpiHandle, MpiHandle*) = nullptr;
  int (*free_type)(MpiHandle*) = nullptr;
  std::vector<std::pair<MpiHandle, DType>> types{};
};

class RealFile final : public Skeleton {
 public:
  RealFile(const Library& library, int id, const Handle& handle)
      : library_(library), id_(id), file_(handle.file), driver_(*handle.driver) {}

  [[nodiscard]] const Library& library() const { return library_; }
  [[nodiscard]] int id() const { return id_; }
  [[nodiscard]] const Driver& driver() const { return driver_; }
  [[nodiscard]] bool is_independent() const { return is_independent_; }
  void set_independent(bool is_independent) { is_independent_ = is_independent; }

  Result<Header> Describe() override;
  Status Load(std::size_t id, const Variable& variable, const Box& box, ByteSpan to) override;
  Status Store(std::size_t id, const Variable& variable, const Box& box, ByteView from) override;
  Status Sync() override;
  [[nodiscard]] bool MayChangeUnseen() const override { return true; }

 private:
  template <class Data>
  [[nodiscard]] Status Move(Driver::Slab<Data*> entry, int flags, std::size_t id,
                            const Variable& variable, const Box& box, Data* data) const;
  [[nodiscard]] Status Checked(int status) const;
  [[nodiscard]] Result<std::vector<Attribute>> AttributesOf(int variable, int count) const;

  Library library_;
  int id_;
  void* file_;
  const Driver& driver_;
  bool is_independent_ = false;
};

}  // namespace sluice::netcdf::pnetcdf
