#include "layer/team.h"

#include <array>
#include <bit>
#include <numeric>

#include "base/codec.h"
#include "layer/mpich.h"
#include "layer/symbols.h"

namespace sluice::netcdf {
namespace {

static_assert(std::endian::native == std::endian::little, "MPI may write half of a handle");

// The program itself may hold the copy that Open MPI uses.
MpiHandle AddressOf(void* library, const char* name) {
  void* const global = ::dlsym(RTLD_DEFAULT, name);
  return reinterpret_cast<MpiHandle>(global != nullptr ? global : ::dlsym(library, name));
}

struct Failure {
  Code code = Code::kSystem;
  std::string message;
};

}  // namespace

Result<std::unique_ptr<Team>> Team::Of(void* library, MpiHandle communicator) {
  std::unique_ptr<Team> team(new Team);
  int (*duplicate)(MpiHandle, MpiHandle*) = nullptr;
  int (*rank)(MpiHandle, int*) = nullptr;
  int (*size)(MpiHandle, int*) = nullptr;
  int (*version)(char*, int*) = nullptr;
  Symbols find(library);
  find(team->allreduce_, "MPI_Allreduce");
  find(team->bcast_, "MPI_Bcast");
  find(team->allgatherv_, "MPI_Allgatherv");
  find(team->pack_, "MPI_Pack");
  find(team->unpack_, "MPI_Unpack");
  find(team->free_, "MPI_Comm_free");
  find(duplicate, "MPI_Comm_dup");
  find(rank, "MPI_Comm_rank");
  find(size, "MPI_Comm_size");
  find(version, "MPI_Get_library_version");
  if (find.missing() != nullptr) return Fail(Code::kSystem, "the program's netCDF has no MPI");

  std::string name(64 * kKiB, '\0');
  int length = 0;
  version(name.data(), &length);
  const auto is_named = [&](const char* part) { return name.find(part) != std::string::npos; };
  if (AddressOf(library, "ompi_mpi_byte") != 0) {
    team->byte_ = AddressOf(library, "ompi_mpi_byte");
    team->number_ = AddressOf(library, "ompi_mpi_uint64_t");
    team->null_type_ = AddressOf(library, "ompi_mpi_datatype_null");
    team->sum_ = AddressOf(library, "ompi_mpi_op_sum");
    team->max_ = AddressOf(library, "ompi_mpi_op_max");
  } else if (std::ranges::any_of(std::array{"MPICH", "MVAPICH", "Intel(R) MPI"}, is_named) &&
             mpich::IsCommunicator(communicator)) {
    team->byte_ = mpich::kByte;
    team->number_ = mpich::kUint64;
    team->null_type_ = mpich::kNullType;
    team->sum_ = mpich::kSum;
    team->max_ = mpich::kMax;
  } else {
    return Fail(Code::kSystem,
                "the program's MPI is neither Open MPI nor one with MPICH's interface");
  }
  duplicate(communicator, &team->communicator_);
  rank(communicator, &team->rank_);
  size(communicator, &team->size_);
  return team;
}

Team::~Team() {
  if (communicator_ != 0) free_(&communicator_);
}

void Team::Reduce(std::span<std::uint64_t> numbers, MpiHandle operation) const {
  if (numbers.empty()) return;
  const std::vector own(numbers.begin(), numbers.end());
  Check(allreduce_(own.data(), numbers.data(), static_cast<int>(own.size()), number_, operation,
                   communicator_) == 0,
        "MPI works");
}

std::optional<Rank> Team::FirstThat(bool holds) const {
  std::uint64_t from_end = holds ? size() - rank() : 0;
  Max({&from_end, 1});
  return from_end > 0 ? std::optional(static_cast<Rank>(size() - from_end)) : std::nullopt;
}

Bytes Team::Broadcast(Bytes bytes, Rank from) const {
  std::uint64_t length = rank() == from ? bytes.size() : 0;
  Max({&length, 1});
  bytes.resize(length);
  Check(bcast_(bytes.data(), static_cast<int>(length), byte_, static_cast<int>(from),
               communicator_) == 0,
        "MPI works");
  return bytes;
}

Bytes Team::Gather(const Bytes& own) const {
  std::vector<std::uint64_t> lengths(size());
  lengths[rank()] = own.size();
  Sum(lengths);
  const std::uint64_t total = std::reduce(lengths.begin(), lengths.end());
  Check(total <= INT32_MAX, "the small variables of one exchange take under 2 GiB");
  const std::vector<int> counts(lengths.begin(), lengths.end());
  std::vector<int> offsets(size());
  std::exclusive_scan(counts.begin(), counts.end(), offsets.begin(), 0);
  Bytes all(total);
  Check(allgatherv_(own.data(), counts[rank()], byte_, all.data(), counts.data(), offsets.data(),
                    byte_, communicator_) == 0,
        "MPI works");
  return all;
}

Status Team::Agree(const Status& own) const {
  const std::optional<Rank> first = FirstThat(!own);
  if (!first) return {};
  const Bytes told = own ? Bytes() : Encode(Failure{own.error().code, own.error().message});
  const Failure failure = Decode<Failure>(Broadcast(told, *first)).value_or(Failure());
  return Fail({failure.code, failure.message});
}

void Team::Pack(const void* from, int count, MpiHandle type, ByteSpan to) const {
  int position = 0;
  Check(pack_(from, count, type, to.data(), static_cast<int>(to.size()), &position,
              communicator_) == 0,
        "MPI works");
}

void Team::Unpack(ByteView from, void* to, int count, MpiHandle type) const {
  int position = 0;
  Check(unpack_(from.data(), static_cast<int>(from.size()), &position, to, count, type,
                communicator_) == 0,
        "MPI works");
}

}  // namespace sluice::netcdf
