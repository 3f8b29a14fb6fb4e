#include "format/pnetcdf.h"

#include <netcdf.h>

#include <cstring>

#include "format/pnetcdf_file.h"
#include "format/pnetcdf_requests.h"
#include "layer/file.h"
#include "layer/unwinding.h"

namespace sluice::netcdf {
namespace pnetcdf {
namespace {

constexpr int kSizesDiffer = -209;   // NC_EIOMISMATCH
constexpr int kBufferInUse = -218;   // NC_EPENDINGBPUT
constexpr int kBufferFull = -219;    // NC_EINSUFFBUF
constexpr int kStillPending = -236;  // NC_EPENDING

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

  RealFile real;
  File file;
  Driver driver;
  bool is_classic;
  bool is_defining;
  Requests requests;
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

std::size_t AxesOf(const Variable& variable) {
  return variable.shape.size() + (variable.has_records ? 1 : 0);
}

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
  int flags = 0;

  [[nodiscard]] Slab SlabOf(int i, std::size_t axes) const {
    static constexpr std::array<std::size_t, kMaxAxes + 1> kOnes{1, 1, 1, 1, 1, 1, 1, 1, 1};
    const bool is_one = counts == nullptr || counts[i] == nullptr;
    return {{reinterpret_cast<const std::size_t*>(starts[i]), axes},
            {is_one ? kOnes.data() : reinterpret_cast<const std::size_t*>(counts[i]), axes},
            {stride, stride != nullptr ? axes : 0}};
  }
  [[nodiscard]] std::size_t ElementsOf(const Variable& variable) const {
    std::size_t elements = 0;
    for (int i = 0; i < slabs && (flags & kZero) == 0; ++i)
      elements += SlabOf(i, AxesOf(variable)).elements();
    return elements;
  }
};

// A request with copies of all that a program may change or free before its wait.
class KeptRequest {
 public:
  KeptRequest(const Request& request, std::size_t axes, const Diverted& open)
      : request_(request), library_(open.real.library()) {
    const auto keep = [&](const Offset* numbers) {
      return numbers != nullptr ? numbers_.emplace_back(numbers, numbers + axes).data() : nullptr;
    };
    for (int i = 0; i < request.slabs; ++i) {
      starts_.push_back(keep(request.starts[i]));
      counts_.push_back(keep(request.counts != nullptr ? request.counts[i] : nullptr));
    }
    request_.starts = starts_.data();
    request_.counts = counts_.data();
    request_.stride = keep(request.stride);
    request_.map = keep(request.map);
    owns_type_ = !open.file.team()->IsNullType(request.memory_type) &&
                 !library_.DTypeOf(request.memory_type) &&
                 library_.copy_type(request.memory_type, &request_.memory_type) == 0;
  }
  KeptRequest(const KeptRequest&) = delete;
  KeptRequest& operator=(const KeptRequest&) = delete;
  ~KeptRequest() {
    if (owns_type_) library_.free_type(&request_.memory_type);
  }

  [[nodiscard]] const Request& request() const { return request_; }

 private:
  Request request_;
  const Library& library_;
  std::vector<std::vector<Offset>> numbers_;
  std::vector<const Offset*> starts_;
  std::vector<const Offset*> counts_;
  bool owns_type_ = false;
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
int Transfer(Diverted& open, const Request& request, Byte* data, Timing timing = {}) {
  constexpr bool kWrites = std::is_const_v<Byte>;
  if ((request.flags & kZero) != 0) return NC_NOERR;
  const Variable& variable = open.file.header().variables.at(request.variable);
  const std::size_t axes = AxesOf(variable);
  const std::size_t elements = request.ElementsOf(variable);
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
      fit = open.file.Write(id, slab, {packed, *dtype}, timing);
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

bool WentThrough(int status) { return status == NC_NOERR || status == NC_ERANGE; }

// Whether the real driver alone serves it. A rank that only takes part may name no variable.
bool IsForSkeleton(const Diverted& open, const Request& request, bool writes) {
  const std::vector<Variable>& all = open.file.header().variables;
  const auto id = static_cast<std::size_t>(request.variable);
  if (id >= all.size()) return true;
  return writes ? !all[id].has_records : open.IsKept() || open.file.IsInSkeleton(id);
}

template <class Real>
int Put(Diverted& open, const Request& request, const void* data, Timing timing, Real real) {
  if (!IsForSkeleton(open, request, true)) {
    const int status = Transfer(open, request, static_cast<const std::byte*>(data), timing);
    return open.IsKept() ? FirstFailure(status, real()) : status;
  }
  const int status = real();
  for (int i = 0; i < request.slabs && WentThrough(status) && (request.flags & kZero) == 0; ++i) {
    const Variable& variable = open.file.header().variables.at(request.variable);
    open.file.NoteFixedWrite(request.variable, request.SlabOf(i, AxesOf(variable)), timing.ticket);
  }
  return status;
}

template <class Data, class Real>
int Block(Diverted& open, const Request& request, Data* data, Real real) {
  if constexpr (std::is_const_v<Data>) {
    const bool is_collective = (request.flags & kCollective) != 0;
    const int status = Put(open, request, data, {.is_collective = is_collective}, real);
    const bool settles = is_collective && !IsForSkeleton(open, request, true);
    return FirstFailure(settles ? open.Answer(open.file.Settle()) : NC_NOERR, status);
  } else {
    return IsForSkeleton(open, request, false)
               ? real()
               : Transfer(open, request, static_cast<std::byte*>(data));
  }
}

int InquireBuffer(const Diverted& open, void* file, Offset& used, Offset& size) {
  return open.driver.inq_misc(file, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, &used,
                              &size);
}

// The values of a put are copied at once, as PnetCDF's may be. Nothing else shows before the wait.
template <class Data, class Real>
int Post(Diverted& open, void* file, const Request& request, Data* data, int* id, Real real) {
  constexpr bool kWrites = std::is_const_v<Data>;
  if (id != nullptr) *id = kNoRequest;
  const Variable& variable = open.file.header().variables.at(request.variable);
  const auto bytes = static_cast<Offset>(request.ElementsOf(variable) * SizeOf(variable.dtype));
  Posted posted{.ticket = open.requests.NextTicket(), .writes = kWrites};
  const auto post_real = [&] { return real(&posted.real_id); };
  if (bytes == 0) return post_real();
  int status = NC_NOERR;
  if constexpr (kWrites) {
    if (variable.has_records && !open.IsKept() && (request.flags & kBuffered) != 0) {
      Offset used = 0;
      Offset size = 0;
      InquireBuffer(open, file, used, size);
      if (bytes > size - used) return kBufferFull;
      posted.buffered_bytes = bytes;
    }
    status = Put(open, request, data, {posted.ticket}, post_real);
  } else if (IsForSkeleton(open, request, false)) {
    status = post_real();
  } else {
    posted.read = [&open, data,
                   kept = std::make_shared<KeptRequest>(request, AxesOf(variable), open)] {
      return Transfer(open, kept->request(), static_cast<std::byte*>(data));
    };
  }
  if (!WentThrough(status)) return status;
  const int own = open.requests.Add(std::move(posted));
  if (id != nullptr) *id = own;
  return status;
}

// `real` takes what `rest` is: the flags, and before them the id of a request that does not block.
template <class Data, class Real, class... Rest>
int Serve(void* file, Request request, Data* data, Real real, Rest... rest) {
  return With(file, [&](Diverted& open) {
    if (const Status fresh = open.file.Refresh(); !fresh) return open.Answer(fresh);
    const Driver& driver = open.real.driver();
    request.flags = std::get<int>(std::tuple(rest...));
    if constexpr (sizeof...(Rest) == 1) {
      return Block(open, request, data, [&] { return real(driver, request.flags); });
    } else {
      return Post(open, file, request, data, std::get<int*>(std::tuple(rest...)),
                  [&](int* id) { return real(driver, id, request.flags); });
    }
  });
}

template <auto kEntry, class Data, class... Rest>
int ServeSlab(void* file, int variable, const Offset* start, const Offset* count,
              const Offset* stride, const Offset* map, Data* data, Offset memory_count,
              MpiHandle type, Rest... rest) {
  const auto real = [&](const Driver& driver, Rest... own) {
    return (driver.*kEntry)(file, variable, start, count, stride, map, data, memory_count, type,
                            own...);
  };
  return Serve(file, {variable, 1, &start, &count, stride, map, memory_count, type}, data, real,
               rest...);
}

template <auto kEntry, class Data, class... Rest>
int ServeSlabs(void* file, int variable, int slabs, Offset* const* starts, Offset* const* counts,
               Data* data, Offset memory_count, MpiHandle type, Rest... rest) {
  const auto real = [&](const Driver& driver, Rest... own) {
    return (driver.*kEntry)(file, variable, slabs, starts, counts, data, memory_count, type,
                            own...);
  };
  return Serve(file, {variable, slabs, starts, counts, nullptr, nullptr, memory_count, type}, data,
               real, rest...);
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

// As in PnetCDF, the writes take effect before the reads.
int Wait(void* file, int count, int* ids, int* statuses, int flags) {
  return With(file, [&](Diverted& open) {
    const bool is_collective = (flags & kIndependent) == 0;
    if (open.is_defining || is_collective == open.real.is_independent())
      return open.real.driver().wait(file, 0, nullptr, nullptr, flags);  // It says what is wrong.
    Requests::Taken taken = open.requests.Take(count, ids, statuses);
    taken.PassOn([&](int reals, int* real_ids, int* real_statuses) {
      return open.real.driver().wait(file, reals, real_ids, real_statuses, flags);
    });
    for (const Posted& posted : taken.all) open.file.Complete({posted.ticket, is_collective});
    if (const Status told = is_collective ? open.file.Exchange() : Status(); !told)
      return open.Answer(told);
    for (const Posted& posted : taken.all) {
      if (posted.read) taken.Note(posted, posted.read());
    }
    return FirstFailure(is_collective ? open.Answer(open.file.SendComplete()) : NC_NOERR,
                        taken.status);
  });
}

int Cancel(void* file, int count, int* ids, int* statuses) {
  return With(file, [&](Diverted& open) {
    if (open.is_defining && count != 0) return NC_EINDEFINE;
    Requests::Taken taken = open.requests.TakeNamed(count, ids, statuses);
    taken.PassOn([&](int reals, int* real_ids, int* real_statuses) {
      return open.real.driver().cancel(file, reals, real_ids, real_statuses);
    });
    for (const Posted& posted : taken.all) open.file.Cancel(posted.ticket);
    return taken.status;
  });
}

// The last three of `rest` are those that the layer answers for.
template <class... Rest>
void CountRequests(int (*&entry)(void*, Rest...)) {
  entry = [](void* file, Rest... rest) {
    return With(file, [&](Diverted& open) {
      const int status = open.real.driver().inq_misc(file, rest...);
      const std::tuple all(rest...);
      int* const requests = std::get<sizeof...(Rest) - 3>(all);
      Offset* const used = std::get<sizeof...(Rest) - 2>(all);
      if (status == NC_NOERR && requests != nullptr) *requests = open.requests.size();
      if (status == NC_NOERR && used != nullptr) *used += open.requests.buffered_bytes();
      return status;
    });
  };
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

// In independent mode, these calls are where PnetCDF makes the ranks agree.
template <auto kEntry, auto kAfter>
int Agreeing(void* file) {
  return With(file, [&](Diverted& open) {
    const int told = open.real.is_independent() ? open.Answer(open.file.Exchange()) : NC_NOERR;
    const int status = (open.real.driver().*kEntry)(file);
    if (status == NC_NOERR) kAfter(open);
    return FirstFailure(told, status);
  });
}

void Unchanged(Diverted& /*open*/) {}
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
  const Trouble trouble = TroubleOfThread();
  return With(file, [&](Diverted& open) {
    const Driver& real = open.real.driver();
    int status = open.is_defining ? real.enddef(file) : NC_NOERR;
    // ncmpi_copy_att goes to the driver of the file that it copies from.
    open.file.NoteDefinition();
    if (status == NC_NOERR) status = open.Answer(open.file.Close(trouble));
    // PnetCDF drops the requests that nobody has waited for.
    if (open.requests.size() > 0) status = FirstFailure(status, kStillPending);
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
  driver.cancel = Cancel;
  driver.redef = Agreeing<&D::redef, SetDefining<true>>;
  driver.end_indep_data = Agreeing<&D::end_indep_data, SetIndependent<false>>;
  driver.sync_numrecs = Agreeing<&D::sync_numrecs, Unchanged>;
  CountRequests(driver.inq_misc);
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
  driver.buffer_detach = [](void* file) {
    return With(file, [&](Diverted& open) {
      return open.requests.buffered_bytes() > 0 ? kBufferInUse
                                                : open.real.driver().buffer_detach(file);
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
  Watch<&D::begin_indep_data, SetIndependent<true>>(driver.begin_indep_data);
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
