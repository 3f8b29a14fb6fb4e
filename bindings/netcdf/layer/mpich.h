// The handles of MPICH's interface, which are numbers. A test compares each with MPICH's header.
#pragma once

#include <cstdint>

namespace sluice::netcdf::mpich {

inline constexpr std::uintptr_t kByte = 0x4c00010d;
inline constexpr std::uintptr_t kLong = 0x4c000807;
inline constexpr std::uintptr_t kUint64 = 0x4c00083e;
inline constexpr std::uintptr_t kNullType = 0x0c000000;
inline constexpr std::uintptr_t kSum = 0x58000003;
inline constexpr std::uintptr_t kMax = 0x58000001;

// A handle says what kind of thing it stands for.
[[nodiscard]] constexpr bool IsCommunicator(std::uintptr_t handle) {
  return (handle >> 26U & 0xFU) == 1;
}

}  // namespace sluice::netcdf::mpich
