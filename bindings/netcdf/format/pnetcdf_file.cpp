#include "format/pnetcdf_file.h"

#include <netcdf.h>

#include "base/text.h"
#include "layer/mpich.h"
#include "layer/symbols.h"
#include "layer/types.h"

namespace sluice::netcdf::pnetcdf {
namespace {

constexpr int kWrite = 0x4;
constexpr int kRead = 0x8;
constexpr int kBlockingAndTyped = 0x20 | 0x80;

using Name = std::array<char, NC_MAX_NAME + 1>;

}  // namespace

Result<Library> Library::Of(void* handle) {
  Library library;
  const char* (*version)() = nullptr;
  Symbols find(handle);
  find(version, "ncmpi_inq_libvers");
  find(library.check_id, "PNC_check_id");
  find(library.driver, "ncmpio_inq_driver");
  find(library.close, "ncmpi_close");
  find(library.strerror, "ncmpi_strerror");
  find(library.inq, "ncmpi_inq");
  find(library.inq_var, "ncmpi_inq_var");
  find(library.inq_attname, "ncmpi_inq_attname");
  find(library.inq_att, "ncmpi_inq_att");
  find(library.get_att, "ncmpi_get_att");
  find(library.mpi_type, "ncmpii_nc2mpitype");
  find(library.decode_type, "ncmpii_dtype_decode");
  find(library.copy_type, "MPI_Type_dup");
  find(library.free_type, "MPI_Type_free");
  const std::string_view release = version != nullptr ? version() : "";
  const auto is_release = [&](const char* known) { return release.starts_with(known); };
  if (find.missing() != nullptr ||
      std::ranges::none_of(std::array{"1.12.", "1.13.", "1.14."}, is_release)) {
    return Fail(Code::kSystem, "the program's PnetCDF is {}, and Sluice serves 1.12 to 1.14",
                Quoted(release));
  }
  for (int type = NC_BYTE; type <= NC_UINT64; ++type) {
    library.types.emplace_back(library.mpi_type(type), DTypeFor(type).value_or(DType::kUint8));
  }
  const void* own_long = ::dlsym(RTLD_DEFAULT, "ompi_mpi_long");
  if (own_long == nullptr) own_long = ::dlsym(handle, "ompi_mpi_long");
  library.types.emplace_back(
      own_long != nullptr ? reinterpret_cast<MpiHandle>(own_long) : mpich::kLong, DType::kInt64);
  return library;
}

std::optional<DType> Library::DTypeOf(MpiHandle type) const {
  for (const auto& [known, dtype] : types) {
    if (IsSameHandle(known, type)) return dtype;
  }
  return std::nullopt;
}

Result<Header> RealFile::Describe() {
  int dimensions = 0;
  int variables = 0;
  int attributes = 0;
  int unlimited = -1;
  int status = library_.inq(id_, &dimensions, &variables, &attributes, &unlimited);
  Header header;
  if (unlimited >= 0) header.record_dimension = unlimited;
  Name name{};
  for (int id = 0; id < dimensions && status == NC_NOERR; ++id) {
    Offset length = 0;
    status = driver_.inq_dim(file_, id, name.data(), &length);
    header.dimensions.push_back(
        {name.data(), id == unlimited ? 0 : static_cast<std::uint64_t>(length)});
  }
  for (int id = 0; id < variables && status == NC_NOERR; ++id) {
    int type = NC_NAT;
    int axes = 0;
    int count = 0;
    status = library_.inq_var(id_, id, name.data(), &type, &axes, nullptr, &count);
    std::vector<int> own(axes);
    Result<Variable> variable =
        Checked(library_.inq_var(id_, id, nullptr, nullptr, nullptr, own.data(), nullptr))
            .and_then([&] { return AttributesOf(id, count); })
            .and_then([&](std::vector<Attribute> all) {
              return MakeVariable(name.data(), type, own, std::move(all), header);
            });
    if (!variable) return Fail(variable.error());
    header.variables.push_back(std::move(*variable));
  }
  return Checked(status)
      .and_then([&] { return AttributesOf(NC_GLOBAL, attributes); })
      .map([&](std::vector<Attribute> all) {
        header.attributes = std::move(all);
        return std::move(header);
      });
}

Result<std::vector<Attribute>> RealFile::AttributesOf(int variable, int count) const {
  std::vector<Attribute> all;
  int status = NC_NOERR;
  for (int place = 0; place < count && status == NC_NOERR; ++place) {
    Name name{};
    int type = NC_NAT;
    Offset length = 0;
    status = library_.inq_attname(id_, variable, place, name.data());
    if (status == NC_NOERR) status = library_.inq_att(id_, variable, name.data(), &type, &length);
    const DType dtype = DTypeFor(type).value_or(DType::kUint8);
    Bytes bytes(static_cast<std::size_t>(length) * SizeOf(dtype));
    if (length > 0) status = library_.get_att(id_, variable, name.data(), bytes.data());
    all.push_back(MakeAttribute(name.data(), dtype, std::move(bytes)));
  }
  return Checked(status).map([&] { return std::move(all); });
}

template <class Data>
Status RealFile::Move(Driver::Slab<Data*> entry, int flags, std::size_t id,
                      const Variable& variable, const Box& box, Data* data) const {
  const std::vector<Offset> start(box.start.begin(), box.start.end());
  const std::vector<Offset> count(box.count.begin(), box.count.end());
  const auto type =
      std::ranges::find(library_.types, variable.dtype, &std::pair<MpiHandle, DType>::second);
  flags |= kBlockingAndTyped | (is_independent_ ? kIndependent : kCollective);
  return Checked(entry(file_, static_cast<int>(id), start.data(), count.data(), nullptr, nullptr,
                       data, -1, type->first, flags));
}

Status RealFile::Load(std::size_t id, const Variable& variable, const Box& box, ByteSpan to) {
  return Move<void>(driver_.get_var, kRead, id, variable, box, to.data());
}

Status RealFile::Store(std::size_t id, const Variable& variable, const Box& box, ByteView from) {
  return Move<const void>(driver_.put_var, kWrite, id, variable, box, from.data());
}

Status RealFile::Sync() { return Checked(driver_.sync(file_)); }

Status RealFile::Checked(int status) const {
  if (status == NC_NOERR) return {};
  return Fail(Code::kSystem, "its skeleton failed: {}", library_.strerror(status));
}

}  // namespace sluice::netcdf::pnetcdf
