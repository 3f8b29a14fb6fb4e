#include "format/real_file.h"

#include "layer/symbols.h"
#include "layer/types.h"

namespace sluice::netcdf {
namespace {

// How netCDF's record of an open file begins. Every user-defined format relies on it.
struct OpenFile {
  int id;
  int inner_id;
  const NC_Dispatch* calls;
  void* state;  // The format's own.
};

using Name = std::array<char, NC_MAX_NAME + 1>;
constexpr std::size_t kOne = 1;

}  // namespace

Result<Library> Library::Of(void* handle) {
  Library library{handle};
  Symbols find(handle);
  find(library.initialize, "nc_initialize");
  find(library.create, "nc_create");
  find(library.open, "nc_open");
  find(library.close, "nc_close");
  find(library.abort, "nc_abort");
  find(library.strerror, "nc_strerror");
  find(library.free_string, "nc_free_string");
  find(library.def_user_format, "nc_def_user_format");
  find(library.inq_user_format, "nc_inq_user_format");
  find(library.get_varm, "NCDEFAULT_get_varm");
  find(library.put_varm, "NCDEFAULT_put_varm");
  find(library.check_id, "NC_check_id");
  if (find.missing() == nullptr) return library;
  return Fail(Code::kSystem, "the program's netCDF lacks {}. Use 4.9 or 4.10, built with netCDF-4",
              find.missing());
}

Result<RealFile> RealFile::Of(const Library& library, int id, bool is_defining) {
  void* found = nullptr;
  const auto* const open =
      library.check_id(id, &found) == NC_NOERR ? static_cast<const OpenFile*>(found) : nullptr;
  if (open == nullptr || open->id != id || open->calls->dispatch_version != NC_DISPATCH_VERSION) {
    return Fail(Code::kSystem, "the program's netCDF is not 4.9 or 4.10");
  }
  RealFile file(library, id, *open->calls, is_defining);
  return file.Checked(open->calls->inq_format(id, &file.format_)).map([&] { return file; });
}

void RealFile::LendStateTo(int id) const {
  void* own = nullptr;
  void* other = nullptr;
  Check(library_->check_id(id_, &own) == NC_NOERR && library_->check_id(id, &other) == NC_NOERR,
        "both files are open");
  static_cast<OpenFile*>(other)->state = static_cast<const OpenFile*>(own)->state;
}

int RealFile::Redefine() {
  const int status = calls_->redef(id_);
  is_defining_ = is_defining_ || status == NC_NOERR;
  return status;
}

int RealFile::EndDefinitions(bool fills, std::array<std::size_t, 4> padding) {
  int mode = NC_FILL;
  const bool spares = !fills && calls_->model == NC_FORMATX_NC3 &&
                      calls_->set_fill(id_, NC_NOFILL, &mode) == NC_NOERR;
  const int status = calls_->_enddef(id_, padding[0], padding[1], padding[2], padding[3]);
  if (spares) calls_->set_fill(id_, mode, nullptr);
  if (status == NC_NOERR || status == NC_ENOTINDEFINE) is_defining_ = false;
  return status;
}

Result<Header> RealFile::Describe() {
  int dimensions = 0;
  int variables = 0;
  int attributes = 0;
  int unlimited = -1;
  int status = calls_->inq(id_, &dimensions, &variables, &attributes, &unlimited);
  Header header;
  if (unlimited >= 0) header.record_dimension = unlimited;
  for (int id = 0; id < dimensions && status == NC_NOERR; ++id) {
    Name name{};
    std::size_t length = 0;
    // To ask for an unlimited length is collective, and one rank may be here alone.
    status = calls_->inq_dim(id_, id, name.data(), id == unlimited ? nullptr : &length);
    header.dimensions.push_back({name.data(), length});
  }
  for (int id = 0; id < variables && status == NC_NOERR; ++id) {
    Result<Variable> variable = VariableOf(id, header);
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

Result<Variable> RealFile::VariableOf(int id, const Header& header) const {
  Name name{};
  nc_type type = NC_NAT;
  int axes = 0;
  int count = 0;
  std::array<int, NC_MAX_VAR_DIMS> dimensions{};
  return Checked(calls_->inq_var_all(id_, id, name.data(), &type, &axes, dimensions.data(), &count,
                                     nullptr, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr,
                                     nullptr, nullptr, nullptr, nullptr, nullptr))
      .and_then([&] { return AttributesOf(id, count); })
      .and_then([&](std::vector<Attribute> attributes) {
        return MakeVariable(name.data(), type, std::span(dimensions).first(axes),
                            std::move(attributes), header);
      });
}

Result<std::vector<Attribute>> RealFile::AttributesOf(int variable, int count) const {
  std::vector<Attribute> all;
  int status = NC_NOERR;
  for (int place = 0; place < count && status == NC_NOERR; ++place) {
    Name name{};
    nc_type type = NC_NAT;
    std::size_t length = 0;
    status = calls_->inq_attname(id_, variable, place, name.data());
    if (status == NC_NOERR) status = calls_->inq_att(id_, variable, name.data(), &type, &length);
    if (status != NC_NOERR) break;
    if (const std::optional<DType> dtype = DTypeFor(type)) {
      Bytes bytes(length * SizeOf(*dtype));
      if (length > 0) status = calls_->get_att(id_, variable, name.data(), bytes.data(), type);
      all.push_back(MakeAttribute(name.data(), *dtype, std::move(bytes)));
      continue;
    }
    std::vector<char*> strings(length);
    if (length > 0)
      status = calls_->get_att(id_, variable, name.data(), static_cast<void*>(strings.data()),
                               NC_STRING);
    Attribute& attribute = all.emplace_back(Attribute{name.data(), true, length != 1});
    for (const char* const text : strings)
      attribute.texts.emplace_back(text != nullptr ? text : "");
    library_->free_string(length, strings.data());
  }
  return Checked(status).map([&] { return std::move(all); });
}

Status RealFile::Load(std::size_t id, const Variable& /*variable*/, const Box& box, ByteSpan to) {
  std::byte unused{};
  return Checked(calls_->get_vara(id_, static_cast<int>(id), box.start.data(),
                                  box.count.empty() ? &kOne : box.count.data(),
                                  to.empty() ? &unused : to.data(), NC_NAT));
}

Status RealFile::Store(std::size_t id, const Variable& /*variable*/, const Box& box,
                       ByteView from) {
  const std::byte unused{};
  return Checked(calls_->put_vara(id_, static_cast<int>(id), box.start.data(),
                                  box.count.empty() ? &kOne : box.count.data(),
                                  from.empty() ? &unused : from.data(), NC_NAT));
}

Status RealFile::Sync() { return Checked(calls_->sync(id_)); }

Status RealFile::Checked(int status) const {
  if (status == NC_NOERR) return {};
  return Fail(Code::kSystem, "its skeleton failed: {}", library_->strerror(status));
}

}  // namespace sluice::netcdf
