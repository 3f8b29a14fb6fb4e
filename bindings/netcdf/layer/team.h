// The ranks that share a file. It uses the MPI that the program has, so one build serves all.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::netcdf {

// MPI's handles are integers or pointers, and both are passed in the same way.
using MpiHandle = std::uintptr_t;

// The upper half of an integer handle is undefined, and two pointers never differ only there.
[[nodiscard]] inline bool IsSameHandle(MpiHandle one, MpiHandle other) {
  return static_cast<std::uint32_t>(one) == static_cast<std::uint32_t>(other);
}

// Every rank must make the same calls, in the same order, but for Pack and Unpack.
class Team {
 public:
  // `library` is from dlopen, and depends on MPI.
  [[nodiscard]] static Result<std::unique_ptr<Team>> Of(void* library, MpiHandle communicator);
  Team(const Team&) = delete;
  Team& operator=(const Team&) = delete;
  ~Team();

  [[nodiscard]] Rank rank() const { return static_cast<Rank>(rank_); }
  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(size_); }
  [[nodiscard]] bool IsNullType(MpiHandle type) const { return IsSameHandle(type, null_type_); }

  void Sum(std::span<std::uint64_t> numbers) const { Reduce(numbers, sum_); }
  // Of numbers below 2^63.
  void Max(std::span<std::uint64_t> numbers) const { Reduce(numbers, max_); }
  // The lowest rank for which that holds.
  [[nodiscard]] std::optional<Rank> FirstThat(bool holds) const;
  [[nodiscard]] Bytes Broadcast(Bytes bytes, Rank from = 0) const;
  // All ranks' bytes, in their order.
  [[nodiscard]] Bytes Gather(const Bytes& own) const;
  // The first rank's failure, if there is one.
  [[nodiscard]] Status Agree(const Status& own) const;

  void Pack(const void* from, int count, MpiHandle type, ByteSpan to) const;
  void Unpack(ByteView from, void* to, int count, MpiHandle type) const;

 private:
  Team() = default;
  void Reduce(std::span<std::uint64_t> numbers, MpiHandle operation) const;

  int (*allreduce_)(const void*, void*, int, MpiHandle, MpiHandle, MpiHandle) = nullptr;
  int (*bcast_)(void*, int, MpiHandle, int, MpiHandle) = nullptr;
  int (*allgatherv_)(const void*, int, MpiHandle, void*, const int*, const int*, MpiHandle,
                     MpiHandle) = nullptr;
  int (*pack_)(const void*, int, MpiHandle, void*, int, int*, MpiHandle) = nullptr;
  int (*unpack_)(const void*, int, int*, void*, int, MpiHandle, MpiHandle) = nullptr;
  int (*free_)(MpiHandle*) = nullptr;
  MpiHandle byte_ = 0;
  MpiHandle number_ = 0;
  MpiHandle null_type_ = 0;
  MpiHandle sum_ = 0;
  MpiHandle max_ = 0;
  MpiHandle communicator_ = 0;  // A duplicate.
  int rank_ = 0;
  int size_ = 0;
};

}  // namespace sluice::netcdf
