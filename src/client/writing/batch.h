// Small puts of one writer and step that leave together. See journal/batched-puts.md.
//
// A batch is only ever good news. A put that it does not save goes alone, and has its errors there.
#pragma once

#include <span>
#include <vector>

#include "client/states/states.h"

namespace sluice::client {

inline constexpr std::size_t kMostInBatch = 4096;

// For a call that has its contents.
[[nodiscard]] std::uint64_t BytesInBatch(const PutCall& call);

// It has its own copy of their bytes, so any of the puts may be cancelled while it is on its way.
class Batch {
 public:
  // Takes `calls`, which have their contents, up to the first whose bytes are flawed.
  Batch(std::span<PutCall* const> calls, Rank participant, const core::Author& author);

  [[nodiscard]] std::size_t puts() const;
  [[nodiscard]] std::uint64_t bytes() const { return bytes_.size(); }
  [[nodiscard]] std::vector<transfer::PutJob::Part> TakeParts() { return std::move(parts_); }

  // `line` has the calls that still wait, in their order. The others are left out.
  [[nodiscard]] std::vector<core::Member> TakeMembers(std::span<PutCall* const> line,
                                                      bool may_seal);
  // For each put of those members, its call. Null if that has ended since.
  [[nodiscard]] std::vector<PutCall*> CallsOfPuts(std::span<PutCall* const> line) const;

 private:
  struct Seat {
    std::uint64_t call = 0;  // Its serial.
    core::Member member;
    std::uint32_t puts = 1;
    std::vector<std::uint64_t> joined{};  // Or else it has a call for each put.
  };

  // These return where their bytes end.
  std::uint64_t AddJoined(std::span<PutCall* const> calls, core::Member member,
                          std::uint64_t start);
  std::uint64_t AddBundle(const PutCall& call, const core::Member& blank, std::uint64_t start);
  std::uint64_t AddPart(std::uint64_t bytes, packing::Grid grid, std::uint64_t start);

  std::vector<Seat> seats_;
  Bytes bytes_;
  std::vector<transfer::PutJob::Part> parts_;
};

}  // namespace sluice::client
