#include "format/view_file.h"

#include "dataset/records.h"

namespace sluice::netcdf {
namespace {

int DefineAttributes(const RealFile& file, int variable, const std::vector<Attribute>& all) {
  for (const Attribute& each : all) {
    const auto put = [&](nc_type type, std::size_t length, const void* values) {
      return file.calls().put_att(file.id(), variable, each.name.c_str(), type, length, values,
                                  type);
    };
    const std::vector<const char*> texts =
        dataset::Each(each.texts, [](const std::string& text) { return text.c_str(); });
    int status = NC_NOERR;
    if (!each.is_text) {
      status = put(dataset::NetcdfTypeOf(each.dtype), each.numbers.size() / SizeOf(each.dtype),
                   each.numbers.data());
    } else if (texts.size() == 1) {
      // A fill value of NUL has lost its one letter.
      status = put(NC_CHAR, each.name == "_FillValue" ? 1 : each.texts[0].size(), texts[0]);
    } else {
      status = put(NC_STRING, texts.size(), static_cast<const void*>(texts.data()));
    }
    if (status != NC_NOERR && status != NC_ENAMEINUSE) return status;  // HDF5 reserves some names.
  }
  return NC_NOERR;
}

int DefineView(const RealFile& file, const View& view) {
  const NC_Dispatch& calls = file.calls();
  const std::string& axis = view.axis();
  std::map<std::string, int> dimensions;
  int status = NC_NOERR;
  if (!axis.empty())
    status = calls.def_dim(file.id(), axis.c_str(), NC_UNLIMITED, &dimensions[axis]);
  for (const ArraySpec& variable : view.Variables()) {
    std::vector<int> ids;
    for (const std::string& name : variable.dims) {
      const auto [dimension, is_new] = dimensions.try_emplace(name);
      const std::uint64_t length = variable.shape[ids.size()];
      if (is_new && status == NC_NOERR) {
        status = length == 0 ? NC_EDIMSIZE  // It would be taken for unlimited.
                             : calls.def_dim(file.id(), name.c_str(), length, &dimension->second);
      }
      ids.push_back(dimension->second);
    }
    int id = -1;
    if (status == NC_NOERR) {
      status =
          calls.def_var(file.id(), variable.name.c_str(), dataset::NetcdfTypeOf(variable.dtype),
                        static_cast<int>(ids.size()), ids.data(), &id);
    }
    if (status == NC_NOERR) status = DefineAttributes(file, id, variable.attributes);
    if (status == NC_NOERR) continue;
    Say(fmt::format("netCDF cannot show the array {}", Quoted(variable.name)));
    return status;
  }
  if (status == NC_NOERR) status = DefineAttributes(file, NC_GLOBAL, view.Attributes());
  return status != NC_NOERR ? status : calls._enddef(file.id(), 0, 1, 0, 1);
}

}  // namespace

int CreateSkeleton(const Library& library, const View& view, int& id) {
  // HDF5 takes two files of one name for the same.
  int status = library.create((DrawRunName() + ".nc").c_str(), NC_NETCDF4 | NC_DISKLESS, &id);
  if (status != NC_NOERR) return status;
  const Result<RealFile> file = RealFile::Of(library, id, true);
  status = file ? DefineView(*file, view) : NC_EIO;
  if (status != NC_NOERR) library.abort(id);
  return status;
}

}  // namespace sluice::netcdf
