#include "convert/netcdf_file.h"

#include <map>

#include "base/text.h"
#include "dataset/netcdf_form.h"
#include "dataset/records.h"
#include "wire/settings_file.h"

namespace sluice::convert {
namespace {

// From netcdf.h and H5Fpublic.h.
constexpr int kNetcdf4 = 0x1000;
constexpr int kGlobal = -1;
constexpr int kStringType = 12;
constexpr int kNameInUse = -42;
constexpr int kHdfError = -101;
constexpr std::size_t kLongestName = 256;
constexpr unsigned kReadAndWrite = 1;

}  // namespace

Status NetcdfFile::CheckNetcdf(int code, std::string_view what) const {
  if (code == 0) return {};
  if (code == kHdfError || errno == ENOSPC || errno == EDQUOT) return CheckHdf(-1);
  return Fail(Code::kSystem, "cannot write {} in {}: {}", what, Quoted(path_.native()),
              calls_.nc_strerror(code));
}

Status NetcdfFile::CheckHdf(Libraries::Id outcome) const {
  if (outcome >= 0) return {};
  return Fail(wire::FileError("write", path_, errno != 0 ? errno : EIO));
}

Status NetcdfFile::PutAttributes(int file, int variable,
                                 const std::vector<Attribute>& attributes) const {
  for (const Attribute& each : attributes) {
    const std::vector texts = dataset::Each(each.texts, std::mem_fn(&std::string::c_str));
    const auto put = [&](const std::string& name) {
      const auto as = [&](int type, std::size_t length, const void* values) {
        return calls_.nc_put_att(file, variable, name.c_str(), type, length, values);
      };
      if (!each.is_text) {
        return as(dataset::NetcdfTypeOf(each.dtype), each.numbers.size() / SizeOf(each.dtype),
                  each.numbers.data());
      }
      if (texts.size() != 1)
        return as(kStringType, texts.size(), static_cast<const void*>(texts.data()));
      return as(dataset::NetcdfTypeOf(DType::kText), each.texts[0].size(), texts[0]);
    };
    int code = put(each.name);
    if (code == kNameInUse) code = put(each.name + '_');  // netCDF keeps some for itself.
    if (code != 0) return CheckNetcdf(code, "the attribute " + Quoted(each.name));
  }
  return {};
}

// netCDF may spell a name in another way, which HDF5 then knows it by.
Status NetcdfFile::Define(int file, const Header& header, std::vector<std::string>& names) const {
  std::map<std::string, int> dimensions;
  std::map<std::string, std::uint64_t> lengths;
  Status status;
  if (!header.axis.empty()) {
    status = CheckNetcdf(calls_.nc_def_dim(file, header.axis.c_str(), 0, &dimensions[header.axis]),
                         Quoted(header.axis));
  }
  for (const auto& [spec, chunk, value] : header.variables) {
    int code = 0;
    std::vector<int> axes;
    for (const std::string& dim : spec.dims) {
      const auto [known, is_new] = dimensions.try_emplace(dim);
      const std::uint64_t length = spec.shape[axes.size()];
      if (lengths.try_emplace(dim, length).first->second != length) code = kNameInUse;
      if (is_new && code == 0) code = calls_.nc_def_dim(file, dim.c_str(), length, &known->second);
      axes.push_back(known->second);
    }
    int id = 0;
    if (code == 0) {
      code = calls_.nc_def_var(file, spec.name.c_str(), dataset::NetcdfTypeOf(spec.dtype),
                               static_cast<int>(axes.size()), axes.data(), &id);
    }
    if (code == 0 && !axes.empty()) code = calls_.nc_def_var_chunking(file, id, 0, chunk.begin());
    if (code == 0 && !axes.empty() && header.deflate > 0)
      code = calls_.nc_def_var_deflate(file, id, 1, 1, header.deflate);
    std::array<char, kLongestName + 1> name{};
    if (code == 0) code = calls_.nc_inq_varname(file, id, name.data());
    names.emplace_back(name.data());
    if (status) status = CheckNetcdf(code, "the variable " + Quoted(spec.name));
    if (status) status = PutAttributes(file, id, spec.attributes);
  }
  if (status) status = PutAttributes(file, kGlobal, header.attributes);
  for (int id = 0; status && id < std::ssize(header.variables); ++id) {
    const auto& [spec, chunk, value] = header.variables[id];
    if (dimensions.contains(spec.name) && (chunk.empty() || spec.dims[0] != spec.name))
      names[id].insert(0, "_nc4_non_coord_");
    if (chunk.empty())
      status = CheckNetcdf(calls_.nc_put_var(file, id, value.data()), Quoted(spec.name));
  }
  return status;
}

Status NetcdfFile::Create(const Header& header) {
  errno = 0;
  int file = 0;
  Status status = CheckNetcdf(calls_.nc_create(path_.c_str(), kNetcdf4, &file), "the header");
  if (!status) return status;
  std::vector<std::string> names;
  status = Define(file, header, names);
  if (const int code = calls_.nc_close(file); status) status = CheckNetcdf(code, "the header");
  if (status) status = CheckHdf(file_ = calls_.H5Fopen(path_.c_str(), kReadAndWrite, 0));
  for (std::size_t each = 0; status && each < names.size(); ++each) {
    const ArraySpec& spec = header.variables[each].spec;
    status = CheckHdf(datasets_.emplace_back(calls_.H5Dopen2(file_, names[each].c_str(), 0)));
    if (status && !spec.fixed)
      status = CheckHdf(calls_.H5Dset_extent(datasets_.back(), spec.shape.data()));
  }
  return status;
}

Status NetcdfFile::Write(std::size_t variable, const Dims& start, ByteView deflated) {
  const std::scoped_lock lock(mutex_);
  calls_.H5Eset_auto2(0, nullptr, nullptr);  // Each thread would otherwise print its failures.
  errno = 0;
  return CheckHdf(calls_.H5Dwrite_chunk(datasets_[variable], 0, 0, start.begin(), deflated.size(),
                                        deflated.data()));
}

Status NetcdfFile::Close() {
  errno = 0;
  int outcome = 0;
  for (const Libraries::Id dataset : std::exchange(datasets_, {}))
    outcome = std::min(outcome, calls_.H5Dclose(dataset));
  if (file_ >= 0) outcome = std::min(outcome, calls_.H5Fclose(std::exchange(file_, -1)));
  return CheckHdf(outcome);
}

std::string NetcdfFile::ReadText(const char* attribute) const {
  int file = 0;
  if (calls_.nc_open(path_.c_str(), 0, &file) != 0) return "";
  std::size_t length = 0;
  calls_.nc_inq_attlen(file, kGlobal, attribute, &length);
  std::string text(length, '\0');
  if (calls_.nc_get_att_text(file, kGlobal, attribute, text.data()) != 0) text.clear();
  calls_.nc_close(file);
  return text;
}

}  // namespace sluice::convert
