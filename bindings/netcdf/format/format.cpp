#include "format/format.h"

#include "format/collectives.h"
#include "format/real_file.h"
#include "format/view_file.h"
#include "layer/types.h"
#include "layer/unwinding.h"

namespace sluice::netcdf {
namespace {

struct Diverted {
  Diverted(const RealFile& skeleton, Opening& opening)
      : real(skeleton),
        file(std::move(opening.place), real, std::move(opening.team)),
        collectives(real) {}

  // Whether the real file gets every value too.
  [[nodiscard]] bool IsKept() const { return file.place().stub().is_beside_file; }
  [[nodiscard]] int Answer(const Status& status) const {
    return status ? NC_NOERR : Failed(file.place().stub().path, status.error());
  }
  [[nodiscard]] int Refuse(const Error& error) const { return Refused(file.place(), error); }
  [[nodiscard]] int Refuse(std::string_view what) const {
    return Refuse(Error{
        Code::kInvalidArgument,
        fmt::format("Sluice cannot carry {}. Give a pattern that leaves this file out", what)});
  }

  RealFile real;
  File file;
  Collectives collectives;
  bool is_mapping = false;  // In the calls that one with a map is turned into.
  bool is_changing = false;
};

struct Format {
  std::optional<Library> library;
  NC_Dispatch table{};
  std::map<int, std::unique_ptr<Diverted>> files;  // By the program's id.
  std::unique_ptr<Diverted> arriving;              // Until netCDF has given it one.
};

// A program may close its files as it exits, so this is never destroyed.
Format& TheFormat() {
  static auto& format = *new Format;
  return format;
}

// A forked child's call on its parent's file is refused. Even a question may be part of a write.
enum class InChild { kFailsLaunch, kLosesNothing };

template <InChild kInChild = InChild::kFailsLaunch, class Body>
int With(int id, Body body) {
  const std::scoped_lock lock(Turn());
  const auto found = TheFormat().files.find(id);
  if (found == TheFormat().files.end()) return NC_EBADID;
  Diverted& open = *found->second;
  try {
    if (open.file.place().process().IsThis()) return body(open);
    const Error error{Code::kInvalidArgument, "it was opened before this process was forked"};
    return kInChild == InChild::kFailsLaunch ? open.Refuse(error) : open.Answer(Fail(error));
  } catch (const std::bad_alloc&) {
    open.file.place().TellOfFailure("memory", "ran out of memory");
    return NC_ENOMEM;
  }
}

// A signal's handler may call in the middle of a write, when its record only seems to be whole.
template <InChild kInChild = InChild::kFailsLaunch, class Body>
int Changing(int id, Body body) {
  return With<kInChild>(id, [&](Diverted& open) {
    if (std::exchange(open.is_changing, true)) {
      return open.Refuse(Error{Code::kConflict, "a signal has interrupted another call on it"});
    }
    // The body may close the file.
    const auto end = [id](Format* format) {
      if (format->files.contains(id)) format->files[id]->is_changing = false;
    };
    const std::unique_ptr<Format, decltype(end)> ending(&TheFormat(), end);
    return body(open);
  });
}

// ---- Definitions, which are the real library's business

enum class Effect { kNone, kDefines };

template <auto kEntry, Effect kEffect, class = decltype(kEntry)>
struct Forward;
template <auto kEntry, Effect kEffect, class... Rest>
struct Forward<kEntry, kEffect, int (*NC_Dispatch::*)(int, Rest...)> {
  static int Call(int id, Rest... rest) {
    return With(id, [&](Diverted& open) {
      if constexpr (kEffect == Effect::kDefines) {
        if (open.file.place().view() != nullptr) return NC_EPERM;
        open.real.NoteDefinition();
        open.file.NoteDefinition();
      }
      return (open.real.calls().*kEntry)(open.real.id(), rest...);
    });
  }
};

template <Effect kEffect, auto... kEntries>
void ForwardAll(NC_Dispatch& table) {
  ((table.*kEntries = Forward<kEntries, kEffect>::Call), ...);
}

template <class... Rest>
void RefuseTypes(int (*&entry)(int, Rest...)) {
  entry = [](int id, Rest...) {
    return With(id, [](Diverted& open) { return open.Refuse("the types that users define"); });
  };
}

std::optional<std::size_t> RecordDimensionOf(const RealFile& real) {
  int id = -1;
  real.calls().inq_unlimdim(real.id(), &id);
  return id >= 0 ? std::optional<std::size_t>(id) : std::nullopt;
}

int DefineDimension(int id, const char* name, std::size_t length, int* dimension) {
  return With(id, [&](Diverted& open) {
    if (length == NC_UNLIMITED && RecordDimensionOf(open.real)) {
      return open.Refuse("a second unlimited dimension");
    }
    return Forward<&NC_Dispatch::def_dim, Effect::kDefines>::Call(id, name, length, dimension);
  });
}

int DefineVariable(int id, const char* name, nc_type type, int axes, const int* dimensions,
                   int* variable) {
  return With(id, [&](Diverted& open) {
    if (name != nullptr && axes >= 0 && (axes == 0 || dimensions != nullptr)) {
      const Status fits = CheckVariable(name, type, {dimensions, static_cast<std::size_t>(axes)},
                                        RecordDimensionOf(open.real));
      if (!fits) return open.Refuse(fits.error());
    }
    return Forward<&NC_Dispatch::def_var, Effect::kDefines>::Call(id, name, type, axes, dimensions,
                                                                  variable);
  });
}

int InquireDimension(int id, int dimension, char* name, std::size_t* length) {
  return With(id, [&](Diverted& open) {
    const int status = open.real.calls().inq_dim(open.real.id(), dimension, name, length);
    if (status == NC_NOERR && length != nullptr && !open.IsKept() &&
        RecordDimensionOf(open.real) == static_cast<std::size_t>(dimension)) {
      *length = open.file.records();
    }
    return status;
  });
}

// The only group is the root.
template <auto kEntry>
int InquireGroup(int id, const char* name, int* group) {
  const int status = Forward<kEntry, Effect::kNone>::Call(id, name, group);
  if (status == NC_NOERR && group != nullptr) *group = id;
  return status;
}

// ---- Values

struct Access {
  int variable;
  const std::size_t* start;
  const std::size_t* count;
  const std::ptrdiff_t* stride;
  nc_type type;
};

int EnterDataMode(Diverted& open) {
  if (!open.real.is_defining()) return NC_NOERR;
  if (open.real.format() != NC_FORMAT_NETCDF4) return NC_EINDEFINE;
  const int status = open.real.EndDefinitions(open.IsKept());
  return status == NC_ENOTINDEFINE ? NC_NOERR : status;
}

// Checks the call as netCDF would, and gives `move` its slab and the type of its memory.
template <class Move>
int Transfer(Diverted& open, const Access& access, std::size_t records, Move move) {
  if (const int status = EnterDataMode(open); status != NC_NOERR) return status;
  if (const Status fresh = open.file.Refresh(); !fresh) return open.Answer(fresh);
  const std::vector<Variable>& variables = open.file.header().variables;
  const auto id = static_cast<std::size_t>(access.variable);
  if (id >= variables.size()) return access.variable == NC_GLOBAL ? NC_EGLOBAL : NC_ENOTVAR;
  const Variable& variable = variables[id];

  std::optional<DType> dtype = access.type == NC_NAT ? variable.dtype : DTypeFor(access.type);
  if (!dtype) return NC_EBADTYPE;
  if ((*dtype == DType::kText) != (variable.dtype == DType::kText)) return NC_ECHAR;
  const int format = open.real.format();
  if (*dtype == DType::kUint8 && variable.dtype == DType::kInt8 && format != NC_FORMAT_NETCDF4 &&
      format != NC_FORMAT_CDF5) {
    dtype = DType::kInt8;  // The classic model's bytes have no sign.
  }

  const std::size_t first = variable.has_records ? 1 : 0;
  const std::size_t axes = first + variable.shape.size();
  const Slab slab{
      {access.start, axes}, {access.count, axes}, {access.stride, access.stride ? axes : 0}};
  for (std::size_t axis = 0; axis < axes; ++axis) {
    const std::size_t length = axis < first ? records : variable.shape[axis - first];
    const std::size_t start = slab.start[axis];
    const std::size_t count = slab.count[axis];
    if (!slab.stride.empty() && slab.stride[axis] < 1) return NC_ESTRIDE;
    if (start > length || (start == length && count > 0)) return NC_EINVALCOORDS;
    if (count > 0 && count - 1 > (length - 1 - start) / slab.Stride(axis)) return NC_EEDGE;
  }
  if (slab.elements() == 0) return NC_NOERR;
  const Result<bool> fit = move(id, slab, *dtype);
  if (!fit) return open.Answer(Fail(fit.error()));
  return *fit ? NC_NOERR : NC_ERANGE;
}

// Whether ranks share the file, and that variable has no records. They write it to the skeleton.
bool IsSharedAndFixed(Diverted& open, int variable) {
  if (open.file.team() == nullptr || EnterDataMode(open) != NC_NOERR || !open.file.Refresh())
    return false;
  const std::vector<Variable>& variables = open.file.header().variables;
  const auto id = static_cast<std::size_t>(variable);
  return id < variables.size() && !variables[id].has_records;
}

bool IsCollective(const Diverted& open, int variable) {
  return open.file.team() != nullptr && !open.real.is_defining() && open.collectives.Has(variable);
}

int Settle(Diverted& open, int variable) {
  const bool settles =
      !open.is_mapping && !IsSharedAndFixed(open, variable) && IsCollective(open, variable);
  return settles ? open.Answer(open.file.Settle()) : NC_NOERR;
}

int PutSlab(int id, int variable, const std::size_t* start, const std::size_t* count,
            const std::ptrdiff_t* stride, const void* data, nc_type type) {
  return Changing(id, [&](Diverted& open) {
    const auto put_real = [&, &calls = open.real.calls()] {
      return stride != nullptr
                 ? calls.put_vars(open.real.id(), variable, start, count, stride, data, type)
                 : calls.put_vara(open.real.id(), variable, start, count, data, type);
    };
    if (open.file.place().access() == Place::Access::kRead) return NC_EPERM;
    if (IsSharedAndFixed(open, variable)) {
      const int status = put_real();
      const std::size_t axes = open.file.header().variables[variable].shape.size();
      if (status == NC_NOERR || status == NC_ERANGE)
        open.file.NoteFixedWrite(variable,
                                 {{start, axes}, {count, axes}, {stride, stride ? axes : 0}});
      return status;
    }
    const int status =
        Transfer(open, {variable, start, count, stride, type}, UINT32_MAX,
                 [&](std::size_t place, Slab slab, DType dtype) {
                   return open.file.Write(place, slab, {static_cast<const std::byte*>(data), dtype},
                                          {.is_collective = IsCollective(open, variable)});
                 });
    const int kept = open.IsKept() ? put_real() : NC_NOERR;
    if (const int settled = Settle(open, variable); settled != NC_NOERR) return settled;
    return status != NC_NOERR ? status : kept;
  });
}

// netCDF's own turns such a call into a number of puts, which may differ from rank to rank.
int PutMapped(int id, int variable, const std::size_t* start, const std::size_t* count,
              const std::ptrdiff_t* stride, const std::ptrdiff_t* map, const void* data,
              nc_type type) {
  return With(id, [&](Diverted& open) {
    open.is_mapping = true;
    const int status =
        TheFormat().library->put_varm(id, variable, start, count, stride, map, data, type);
    open.is_mapping = false;
    const int settled = Settle(open, variable);
    return settled != NC_NOERR ? settled : status;
  });
}

// For a call that all ranks make, and after which they know of each other's writes.
int Exchange(Diverted& open) {
  const bool exchanges = open.file.team() != nullptr && !open.real.is_defining();
  return exchanges ? open.Answer(open.file.Exchange()) : NC_NOERR;
}

int ChooseAccess(int id, int variable, int access) {
  return With(id, [&](Diverted& open) {
    const int status = open.real.calls().var_par_access(open.real.id(), variable, access);
    const bool ends_mode = status == NC_NOERR && open.collectives.NoteChoice(variable, access);
    return ends_mode ? Exchange(open) : status;
  });
}

template <auto kEntry, class... Rest>
void WatchFilters(int (*&entry)(int, int, Rest...)) {
  entry = [](int id, int variable, Rest... rest) {
    return With(id, [&](Diverted& open) {
      const int status = (open.real.calls().*kEntry)(open.real.id(), variable, rest...);
      if (status == NC_NOERR && open.file.team() != nullptr) open.collectives.NoteFilters(variable);
      return status;
    });
  };
}

int GetSlab(int id, int variable, const std::size_t* start, const std::size_t* count,
            const std::ptrdiff_t* stride, void* data, nc_type type) {
  return With(id, [&](Diverted& open) {
    if (const NC_Dispatch& calls = open.real.calls();
        open.IsKept() || (IsSharedAndFixed(open, variable) && open.file.IsInSkeleton(variable))) {
      return stride != nullptr
                 ? calls.get_vars(open.real.id(), variable, start, count, stride, data, type)
                 : calls.get_vara(open.real.id(), variable, start, count, data, type);
    }
    return Transfer(open, {variable, start, count, stride, type}, open.file.records(),
                    [&](std::size_t place, Slab slab, DType dtype) {
                      return open.file.Read(place, slab, {static_cast<std::byte*>(data), dtype});
                    });
  });
}

// ---- Beginning and ending

int Arrive(int id) {
  const std::scoped_lock lock(Turn());
  Format& format = TheFormat();
  if (!format.arriving) return NC_ENOTNC;
  format.arriving->real.LendStateTo(id);
  format.files[id] = std::move(format.arriving);
  return NC_NOERR;
}

int Sync(int id) {
  return Changing<InChild::kLosesNothing>(id, [&](Diverted& open) {
    if (const int status = EnterDataMode(open); status != NC_NOERR) return status;
    const int status = open.Answer(open.file.Sync());
    return status == NC_NOERR && open.IsKept() ? open.real.calls().sync(open.real.id()) : status;
  });
}

int Close(int id, void* /*memory*/) {
  const Trouble trouble = TroubleOfThread();
  return Changing<InChild::kLosesNothing>(id, [&](Diverted& open) {
    int status = open.real.is_defining() ? open.real.EndDefinitions(open.IsKept()) : NC_NOERR;
    if (status == NC_NOERR || status == NC_ENOTINDEFINE)
      status = open.Answer(open.file.Close(trouble));
    const int closed = TheFormat().library->close(open.real.id());
    open.file.place().NoteClosed();
    TheFormat().files.erase(id);
    return status != NC_NOERR ? status : closed;
  });
}

int Abort(int id) {
  return With<InChild::kLosesNothing>(id, [&](Diverted& open) {
    open.file.Abandon();
    const int status = TheFormat().library->abort(open.real.id());
    // That deletes a new file which is still being defined.
    if (std::error_code error; open.file.place().access() != Place::Access::kRead &&
                               !fs::exists(open.file.place().SkeletonPath(), error)) {
      fs::remove(open.file.place().StubPath(), error);
    }
    TheFormat().files.erase(id);
    return status;
  });
}

void FillTable(NC_Dispatch& table, const Library& library) {
  using T = NC_Dispatch;
  using Size = std::size_t;
  table.model = NC_FORMATX_UDF0;
  table.dispatch_version = NC_DISPATCH_VERSION;
  table.create = [](const char*, int, Size, int, Size*, void*, const T*, int id) {
    return Arrive(id);
  };
  table.open = [](const char*, int, int, Size*, void*, const T*, int id) { return Arrive(id); };
  table.sync = Sync;
  table.close = Close;
  table.abort = Abort;
  table.redef = [](int id) {
    return With(id, [](Diverted& open) {
      if (open.file.place().view() != nullptr) return NC_EPERM;
      const int told = Exchange(open);
      return told != NC_NOERR ? told : open.real.Redefine();
    });
  };
  table._enddef = [](int id, Size a, Size b, Size c, Size d) {
    return With(id, [&](Diverted& open) {
      return open.real.EndDefinitions(open.IsKept(), {a, b, c, d});
    });
  };
  table.def_dim = DefineDimension;
  table.def_var = DefineVariable;
  table.inq_dim = InquireDimension;
  table.inq_ncid = InquireGroup<&T::inq_ncid>;
  table.inq_grp_full_ncid = InquireGroup<&T::inq_grp_full_ncid>;

  table.var_par_access = ChooseAccess;
  table.put_vars = PutSlab;
  table.get_vars = GetSlab;
  table.put_vara = [](int id, int variable, const Size* start, const Size* count, const void* data,
                      nc_type type) {
    return PutSlab(id, variable, start, count, nullptr, data, type);
  };
  table.get_vara = [](int id, int variable, const Size* start, const Size* count, void* data,
                      nc_type type) {
    return GetSlab(id, variable, start, count, nullptr, data, type);
  };
  table.put_varm = PutMapped;
  table.get_varm = library.get_varm;

  ForwardAll<Effect::kDefines, &T::rename_dim, &T::rename_att, &T::del_att, &T::put_att,
             &T::rename_var, &T::def_var_fill>(table);
  ForwardAll<Effect::kNone, &T::set_fill, &T::inq_format, &T::inq_format_extended, &T::inq,
             &T::inq_type, &T::inq_dimid, &T::inq_unlimdim, &T::inq_att, &T::inq_attid,
             &T::inq_attname, &T::get_att, &T::inq_varid, &T::inq_var_all, &T::show_metadata,
             &T::inq_unlimdims, &T::inq_grps, &T::inq_grpname, &T::inq_grpname_full,
             &T::inq_grp_parent, &T::inq_varids, &T::inq_dimids, &T::inq_typeids, &T::rename_grp,
             &T::inq_user_type, &T::inq_typeid, &T::inq_compound_field, &T::inq_compound_fieldindex,
             &T::put_vlen_element, &T::get_vlen_element, &T::inq_enum_member, &T::inq_enum_ident,
             &T::def_var_chunking, &T::def_var_endian, &T::set_var_chunk_cache,
             &T::get_var_chunk_cache, &T::inq_var_filter_ids, &T::inq_var_filter_info,
             &T::inq_var_quantize, &T::inq_filter_avail>(table);
  WatchFilters<&T::def_var_deflate>(table.def_var_deflate);
  WatchFilters<&T::def_var_fletcher32>(table.def_var_fletcher32);
  WatchFilters<&T::def_var_filter>(table.def_var_filter);
  table.inq_type_equal = [](int, nc_type one, int, nc_type other, int* equal) {
    if (equal != nullptr) *equal = one == other ? 1 : 0;
    return NC_NOERR;
  };

  table.def_grp = [](int id, const char*, int*) {
    return With(id, [](Diverted& open) { return open.Refuse("groups"); });
  };
  table.def_var_quantize = [](int id, int, int mode, int) {
    return With(id, [&](Diverted& open) {
      return mode == NC_NOQUANTIZE ? NC_NOERR : open.Refuse("quantized variables");
    });
  };
  RefuseTypes(table.def_compound);
  RefuseTypes(table.insert_compound);
  RefuseTypes(table.insert_array_compound);
  RefuseTypes(table.def_vlen);
  RefuseTypes(table.def_enum);
  RefuseTypes(table.insert_enum);
  RefuseTypes(table.def_opaque);
}

Result<const Library*> Registered(void* handle) {
  Format& format = TheFormat();
  if (format.library) {
    if (format.library->handle == handle) return &*format.library;
    return Fail(Code::kSystem, "the program has two netCDF libraries, and Sluice serves only one");
  }
  const Result<Library> library = Library::Of(handle);
  if (!library) return Fail(library.error());
  library->initialize();
  FillTable(format.table, *library);
  NC_Dispatch* other = nullptr;
  if (library->inq_user_format(NC_UDF0, &other, nullptr) == NC_NOERR && other != nullptr) {
    return Fail(Code::kSystem, "the program has a user-defined format of its own");
  }
  std::string magic(kStubMagic);
  if (library->def_user_format(NC_UDF0, &format.table, magic.data()) != NC_NOERR) {
    return Fail(Code::kSystem, "the program's netCDF is not 4.9 or 4.10");
  }
  return &format.library.emplace(*library);
}

int OpenSkeleton(const Library& real, const Opening& opening, int& id) {
  if (const View* const view = opening.place.view()) return CreateSkeleton(real, *view, id);
  using OpenTogether = int(const char*, int, MpiHandle, MpiHandle, int*);
  const sluice_netcdf_call& call = opening.call;
  const fs::path path = opening.place.SkeletonPath();
  const int status =
      opening.team ? reinterpret_cast<OpenTogether*>(call.function)(path.c_str(), opening.mode,
                                                                    call.ranks, call.hints, &id)
                   : (call.creates ? real.create : real.open)(path.c_str(), opening.mode, &id);
  if (status != NC_NOERR) {
    Say(fmt::format("{}: {}: {}", Quoted(opening.place.stub().path), Quoted(path.native()),
                    real.strerror(status)));
  }
  return status;
}

}  // namespace

int DivertNetcdf(Opening opening) {
  const sluice_netcdf_call& call = opening.call;
  const Result<const Library*> registered = Registered(call.library);
  if (!registered) return Failed(opening.place, registered.error());
  const Library& real = **registered;
  const std::string path = opening.place.stub().path;
  // netCDF would take a view's name for a URL.
  const std::string opening_name = opening.place.view() != nullptr ? "view.nc" : call.path;
  int real_id = -1;
  if (const int status = OpenSkeleton(real, opening, real_id); status != NC_NOERR) return status;
  std::unique_ptr<Diverted>& arriving = TheFormat().arriving;
  const Status begun =
      RealFile::Of(real, real_id, call.creates).and_then([&](const RealFile& file) {
        arriving = std::make_unique<Diverted>(file, opening);
        return arriving->file.Begin();
      });
  // Given the mode of a user-defined format, nc_create touches no file, and calls Arrive.
  const int status = begun ? real.create(opening_name.c_str(), NC_UDF0 | NC_NETCDF4, call.id)
                           : Failed(path, begun.error());
  arriving.reset();
  if (status != NC_NOERR) real.close(real_id);
  return status;
}

void AbandonNetcdfFiles() {
  for (const auto& [id, open] : TheFormat().files) {
    if (open->file.place().process().IsThis()) open->file.Abandon();
  }
}

}  // namespace sluice::netcdf
