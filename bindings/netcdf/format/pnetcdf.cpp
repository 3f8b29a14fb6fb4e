#include "format/pnetcdf.h"

#include <netcdf.h>

#include <cstring>

#include "format/pnetcdf_file.h"
#include "layer/file.h"
#include "layer/unwinding.h"

namespace sluice::netcdf {
namespace pnetcdf {
namespace {

constexpr int kSizesDiffer = -209;  // NC_EIOMISMATCH

struct Diverted {
  Diverted(const Library& library, int id, const Handle& handle, Opening& opening)
      : real(library, id, handle),
        file(std::move(opening.place), real, std::move(opening.team)),
        driver(*handle.driver),
        is_classic(handle.format != NC_FORMAT_CDF5),
        is_defining(opening.call.creates) {}

  [[nodiscard]] bool IsKept() const { return file.place().stub().is_beside_file; }
  [[nodiscard]] int Answer(const Status& status) const {
    return status ? NC_NOERR : Failed(file.place().stub().path, status.error());
  }
  // Null unless it is one with records.
  [[nodiscard]] const Variable* RecordVariable(int variable) const {
    const std::vector<Variable>& all = file.header().variables;
    const auto id = static_cast<std::size_t>(variable);
    return id < all.size() && all[id].has_records ? &all[id] : nullptr;
  }

  RealFile real;
  File file;
  Driver driver;
  bool is_classic;
  bool is_defining;
  bool awaits_fixed = false;    // A request for a fixed variable may be pending.
  bool awaits_records = false;  // The program has yet to wait for one that was copied at once.
};

// By the real driver's record. A program may close its files as it exits, so it is never destroyed.
std::map<void*, std::unique_ptr<Diverted>>& Files() {
  static auto& files = *new std::map<void*, std::unique_ptr<Diverted>>;
  return files;
}

// Ranks that ran out of memory could no longer keep in step, so an exception ends the program.
template <class Body>
int With(void* file, Body body) noexcept {
  const std::scoped_lock lock(Turn());
  return body(*Files().at(file));
}

int FirstFailure(int one, int other) { return one != NC_NOERR ? one : other; }

// ---- Values

// Any of PnetCDF's ways to say which elements are meant, and where they are in memory.
struct Request {
  int variable;
  int slabs;
  const Offset* const* starts;
  const Offset* const* counts;  // It, or one of them, may be null for a single element.
  const Offset* stride;
  const Offset* map;
  Offset memory_count;  // -1: as many as the slabs have.
  MpiHandle memory_type;
  int flags;

  [[nodiscard]] Slab SlabOf(int i, std::size_t axes) const {
    static constexpr std::array<std::size_t, kMaxAxes + 1> kOnes{1, 1, 1, 1, 1, 1, 1, 1, 1};
    const bool is_one = counts == nullptr || counts[i] == nullptr;
    return {{reinterpret_cast<const std::size_t*>(starts[i]), axes},
            {is_one ? kOnes.data() : reinterpret_cast<const std::size_t*>(counts[i]), axes},
            {stride, stride != nullptr ? axes : 0}};
  }
};

// Copies between packed elements and those that the request's map spreads out.
template <class Copy>
void ForEachMapped(const Request& request, Slab slab, Copy copy) {
  for (std::size_t place = 0, end = slab.elements(); place < end; ++place) {
    Offset mapped = 0;
    for (std::size_t axis = slab.count.size(), rest = place; axis-- > 0; rest /= slab.count[axis]) {
      mapped += static_cast<Offset>(rest % slab.count[axis]) * request.map[axis];
    }
    copy(place, mapped);
  }
}

// Writes, if `data` is const, and otherwise reads.
template <class Byte>
int Transfer(Diverted& open, const Request& request, const Variable& variable, Byte* data) {
  constexpr bool kWrites = std::is_const_v<Byte>;
  const std::size_t axes = variable.shape.size() + 1;
  std::size_t elements = 0;
  for (int i = 0; i < request.slabs; ++i) elements += request.SlabOf(i, axes).elements();
  if (elements == 0) return NC_NOERR;

  const Team& team = *open.file.team();
  const Library& library = open.real.library();
  std::optional<DType> dtype =
      team.IsNullType(request.memory_type) ? variable.dtype : library.DTypeOf(request.memory_type);
  Offset each = 1;
  int is_derived = 0;
  if (!dtype) {
    MpiHandle element = 0;
    int bytes = 0;
    int is_packed = 0;
    const int status =
        library.decode_type(request.memory_type, &element, &bytes, &each, &is_derived, &is_packed);
    dtype = library.DTypeOf(element);
    if (status != NC_NOERR || !dtype) return FirstFailure(status, NC_EBADTYPE);
  }
  if ((*dtype == DType::kText) != (variable.dtype == DType::kText)) return NC_ECHAR;
  if (open.is_classic && *dtype == DType::kUint8 && variable.dtype == DType::kInt8)
    dtype = DType::kInt8;
  if (request.memory_count >= 0 && !team.IsNullType(request.memory_type) &&
      std::cmp_not_equal(request.memory_count * each, elements)) {
    return kSizesDiffer;
  }

  const std::size_t width = SizeOf(*dtype);
  const auto count = static_cast<int>(request.memory_count);
  Bytes unfolded(is_derived != 0 ? elements * width : 0);
  Bytes unmapped(request.map != nullptr ? elements * width : 0);
  Byte* const mapped = unfolded.empty() ? data : unfolded.data();
  const auto copy_mapped = [&](std::size_t place, Offset other) {
    Byte* const spread = mapped + other * static_cast<Offset>(width);
    if constexpr (kWrites) {
      std::memcpy(&unmapped[place * width], spread, width);
    } else {
      std::memcpy(spread, &unmapped[place * width], width);
    }
  };
  if (kWrites && !unfolded.empty()) team.Pack(data, count, request.memory_type, unfolded);
  if (kWrites && !unmapped.empty()) ForEachMapped(request, request.SlabOf(0, axes), copy_mapped);

  Byte* packed = unmapped.empty() ? mapped : unmapped.data();
  bool all_fit = true;
  for (int i = 0; i < request.slabs; ++i) {
    const Slab slab = request.SlabOf(i, axes);
    if (slab.elements() == 0) continue;
    const auto id = static_cast<std::size_t>(request.variable);
    Result<bool> fit;
    if constexpr (kWrites) {
      fit = open.file.Write(id, slab, {packed, *dtype});
    } else {
      fit = open.file.Read(id, slab, {packed, *dtype});
    }
    if (!fit) return open.Answer(Fail(fit.error()));
    all_fit &= *fit;
    packed += slab.elements() * width;
  }
  if constexpr (!kWrites) {
    if (!unmapped.empty()) ForEachMapped(request, request.SlabOf(0, axes), copy_mapped);
    if (!unfolded.empty()) team.Unpack(unfolded, data, count, request.memory_type);
  }
  return all_fit ? NC_NOERR : NC_ERANGE;
}

// A request that does not block is served at once, and leaves nothing to wait for.
template <class Data, class Real>
int Serve(Diverted& open, const Request& request, Data* data, bool blocks, Real real) {
  constexpr bool kWrites = std::is_const_v<Data>;
  if (const Status fresh = open.file.Refresh(); !fresh) return open.Answer(fresh);
  const Variable* const variable = open.RecordVariable(request.variable);
  if (variable == nullptr && kWrites) {
    open.file.NoteFixedWrite();
    open.awaits_fixed |= !blocks;
  }
  if (variable == nullptr || (!kWrites && open.IsKept())) return real();

  using Byte = std::conditional_t<kWrites, const std::byte, std::byte>;
  int status = (request.flags & kZero) != 0
                   ? NC_NOERR
                   : Transfer(open, request, *variable, static_cast<Byte*>(data));
  if (!kWrites) return status;
  open.awaits_records |= !blocks;
  if (open.IsKept()) status = FirstFailure(status, real());
  const bool settles = blocks && (request.flags & kCollective) != 0;
  return FirstFailure(settles ? open.Answer(open.file.Settle()) : NC_NOERR, status);
}

// The last of `rest` is the flags. Before them, a request that does not block has its id.
template <auto kEntry, class Data, class... Rest>
int ServeSlab(void* file, int variable, const Offset* start, const Offset* count,
              const Offset* stride, const Offset* map, Data* data, Offset memory_count,
              MpiHandle type, Rest... rest) {
  return With(file, [&](Diverted& open) {
    const int flags = std::get<int>(std::tuple(rest...));
    return Serve(open, {variable, 1, &start, &count, stride, map, memory_count, type, flags}, data,
                 sizeof...(Rest) == 1, [&] {
                   return (open.real.driver().*kEntry)(file, variable, start, count, stride, map,
                                                       data, memory_count, type, rest...);
                 });
  });
}

template <auto kEntry, class Data, class... Rest>
int ServeSlabs(void* file, int variable, int slabs, Offset* const* starts, Offset* const* counts,
               Data* data, Offset memory_count, MpiHandle type, Rest... rest) {
  return With(file, [&](Diverted& open) {
    const int flags = std::get<int>(std::tuple(rest...));
    return Serve(open,
                 {variable, slabs, starts, counts, nullptr, nullptr, memory_count, type, flags},
                 data, sizeof...(Rest) == 1, [&] {
                   return (open.real.driver().*kEntry)(file, variable, slabs, starts, counts, data,
                                                       memory_count, type, rest...);
                 });
  });
}

int Refuse(Diverted& open, std::string_view what) {
  return Refused(open.file.place(),
                 {Code::kInvalidArgument, fmt::format("Sluice cannot carry {}", what)});
}

// Such a call may reach into any variable.
template <class... Rest>
void RefuseFileTypes(int (*&entry)(void*, Rest...)) {
  entry = [](void* file, Rest...) {
    return With(file, [](Diverted& open) { return Refuse(open, "PnetCDF's vard calls"); });
  };
}

int Wait(void* file, int count, int* requests, int* statuses, int flags) {
  return With(file, [&](Diverted& open) {
    const int status = open.real.driver().wait(file, count, requests, statuses, flags);
    if (open.awaits_fixed) open.file.NoteFixedWrite();
    int pending = 0;
    open.real.library().inq_nreqs(open.real.id(), &pending);
    open.awaits_fixed = open.awaits_fixed && pending > 0;
    open.awaits_records = false;
    const bool settles = (flags & kCollective) != 0 && !open.is_defining;
    return FirstFailure(settles ? open.Answer(open.file.Settle()) : NC_NOERR, status);
  });
}

// ---- Modes and definitions

// Calls the real driver, and then `after` if that succeeded.
template <auto kEntry, auto kAfter, class... Rest>
void Watch(int (*&entry)(void*, Rest...)) {
  entry = [](void* file, Rest... rest) {
    return With(file, [&](Diverted& open) {
      const int status = (open.real.driver().*kEntry)(file, rest...);
      if (status == NC_NOERR) kAfter(open);
      return status;
    });
  };
}

void Defined(Diverted& open) { open.file.NoteDefinition(); }
template <bool kIsDefining>
void SetDefining(Diverted& open) {
  open.is_defining = kIsDefining;
  open.real.set_independent(false);
  open.file.NoteDefinition();
}
template <bool kIsIndependent>
void SetIndependent(Diverted& open) {
  open.real.set_independent(kIsIndependent);
}

int Close(void* file) {
  const bool may_be_failing = ThreadMayBeFailing();
  return With(file, [&](Diverted& open) {
    const Driver& real = open.real.driver();
    int status = open.is_defining ? real.enddef(file) : NC_NOERR;
    open.file
        .NoteDefinition();  // ncmpi_copy_att goes to the driver of the file that it copies from.
    if (status == NC_NOERR) status = open.Answer(open.file.Close(may_be_failing));
    const Place place = open.file.place();
    Files().erase(file);
    status = FirstFailure(status, real.close(file));
    place.NoteClosed();
    return status;
  });
}

void TakeOver(Driver& driver) {
  using D = Driver;
  driver.close = Close;
  driver.wait = Wait;
  driver.abort = [](void* file) {
    return With(file, [&](Diverted& open) {
      const Driver& real = open.real.driver();
      open.file.Abandon();
      Files().erase(file);
      return real.abort(file);
    });
  };
  driver.sync = [](void* file) {
    return With(file, [&](Diverted& open) {
      if (open.is_defining) return NC_EINDEFINE;
      const int status = open.Answer(open.file.Sync());
      return status == NC_NOERR && open.IsKept() ? open.real.driver().sync(file) : status;
    });
  };
  driver.cancel = [](void* file, int count, int* requests, int* statuses) {
    return With(file, [&](Diverted& open) {
      if (open.awaits_records)
        return Refuse(open, "ncmpi_cancel, since it takes a record's values at once");
      return open.real.driver().cancel(file, count, requests, statuses);
    });
  };
  driver.inq_dim = [](void* file, int dimension, char* name, Offset* length) {
    return With(file, [&](Diverted& open) {
      const int status = open.real.driver().inq_dim(file, dimension, name, length);
      if (length != nullptr && !open.IsKept() &&
          open.file.header().record_dimension == static_cast<std::size_t>(dimension)) {
        *length = static_cast<Offset>(open.file.records());
      }
      return status;
    });
  };
  // What nobody writes reads as the fill value anyway.
  driver.fill_var_rec = [](void* file, int variable, Offset record) {
    return With(file, [&](Diverted& open) {
      const int status = open.Answer(open.file.Refresh().and_then([&] {
        return open.file.Fill(static_cast<std::uint64_t>(record),
                              static_cast<std::size_t>(variable));
      }));
      return open.IsKept()
                 ? FirstFailure(status, open.real.driver().fill_var_rec(file, variable, record))
                 : status;
    });
  };

  Watch<&D::enddef, SetDefining<false>>(driver.enddef);
  Watch<&D::enddef_padded, SetDefining<false>>(driver.enddef_padded);
  Watch<&D::redef, SetDefining<true>>(driver.redef);
  Watch<&D::begin_indep_data, SetIndependent<true>>(driver.begin_indep_data);
  Watch<&D::end_indep_data, SetIndependent<false>>(driver.end_indep_data);
  Watch<&D::def_var, Defined>(driver.def_var);
  Watch<&D::put_att, Defined>(driver.put_att);
  Watch<&D::rename_att, Defined>(driver.rename_att);
  Watch<&D::rename_dim, Defined>(driver.rename_dim);
  Watch<&D::rename_var, Defined>(driver.rename_var);

  driver.get_var = ServeSlab<&D::get_var, void, int>;
  driver.put_var = ServeSlab<&D::put_var, const void, int>;
  driver.iget_var = ServeSlab<&D::iget_var, void, int*, int>;
  driver.iput_var = ServeSlab<&D::iput_var, const void, int*, int>;
  driver.bput_var = ServeSlab<&D::bput_var, const void, int*, int>;
  driver.get_varn = ServeSlabs<&D::get_varn, void, int>;
  driver.put_varn = ServeSlabs<&D::put_varn, const void, int>;
  driver.iget_varn = ServeSlabs<&D::iget_varn, void, int*, int>;
  driver.iput_varn = ServeSlabs<&D::iput_varn, const void, int*, int>;
  driver.bput_varn = ServeSlabs<&D::bput_varn, const void, int*, int>;
  RefuseFileTypes(driver.get_vard);
  RefuseFileTypes(driver.put_vard);
}

int Divert(Opening& opening) {
  const sluice_netcdf_call& call = opening.call;
  const Result<Library> library = Library::Of(call.library);
  if (!library) return Failed(opening.place, library.error());
  using Open = int(MpiHandle, const char*, int, MpiHandle, int*);
  const int status = reinterpret_cast<Open*>(call.function)(
      call.ranks, opening.place.SkeletonPath().c_str(), opening.mode, call.hints, call.id);
  if (status != NC_NOERR) return status;
  Handle* handle = nullptr;
  if (library->check_id(*call.id, &handle) != NC_NOERR || handle->driver != library->driver()) {
    library->close(*call.id);
    return Failed(opening.place, {Code::kSystem,
                                  "PnetCDF does not use its usual driver for it. Turn off "
                                  "its burst buffer, and create the file in a classic format"});
  }
  auto open = std::make_unique<Diverted>(*library, *call.id, *handle, opening);
  if (const int begun = open->Answer(open->file.Begin()); begun != NC_NOERR) {
    library->close(*call.id);
    return begun;
  }
  TakeOver(open->driver);
  handle->driver = &open->driver;
  Files()[handle->file] = std::move(open);
  return NC_NOERR;
}

}  // namespace
}  // namespace pnetcdf

int DivertPnetcdf(Opening opening) { return pnetcdf::Divert(opening); }

void AbandonPnetcdfFiles() {
  for (const auto& [file, open] : pnetcdf::Files()) {
    if (open->file.place().process().IsThis()) open->file.Abandon();
  }
}

}  // namespace sluice::netcdf
