#include "layer/small_writes.h"

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/checksum.h"
#include "base/text.h"
#include "sluice/client.h"

namespace sluice::netcdf {
namespace {

// The steady clock is that of one boot of one kernel, within one time namespace.
std::uint64_t NameOfClock() {
  std::string name;
  if (!std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), name)) name = DrawRunName();
  std::error_code has_none;
  name += std::filesystem::read_symlink("/proc/self/ns/time", has_none).native();
  return ChecksumOf(std::as_bytes(std::span(name))) | 1U;
}

Status CheckClocksAgree(const std::vector<SharedWrite>& writes, const Header& header) {
  // By record, variable, element and clock.
  std::map<std::array<std::uint64_t, 4>, ByteView> last;
  for (const SharedWrite& write : writes) {
    if (write.clock == 0) continue;
    const Variable& variable = header.variables[write.variable];
    const std::size_t width = SizeOf(variable.dtype);
    ForEachRun(variable.shape, write.slab(),
               [&](std::size_t at, std::size_t done, std::size_t run) {
                 for (std::size_t i = 0; i < run; ++i) {
                   last[{write.record, write.variable, at + i, write.clock}] =
                       std::span(write.values).subspan((done + i) * width, width);
                 }
               });
  }
  const auto clash = std::ranges::adjacent_find(last, [](const auto& one, const auto& next) {
    return std::ranges::equal(std::span(one.first).first(3), std::span(next.first).first(3)) &&
           !std::ranges::equal(one.second, next.second);
  });
  if (clash == last.end()) return {};
  return Fail(Code::kOverlap,
              "ranks on different hosts write different values to the same element of {} in record "
              "{}, counting from 0, and nothing shows which came last. Put a collective call "
              "between them, such as ncmpi_sync_numrecs or nc_sync",
              Quoted(header.variables[clash->first[1]].name), clash->first[0]);
}

}  // namespace

void SharedWrite::NoteMoment() {
  static const std::uint64_t kClock = NameOfClock();
  clock = kClock;
  moment = std::chrono::steady_clock::now().time_since_epoch().count();
}

Status PutInOrder(std::vector<SharedWrite>& writes, const Header& header) {
  std::ranges::stable_sort(
      writes, {}, [](const SharedWrite& write) { return std::pair(write.record, write.moment); });
  std::uint64_t clock = 0;
  for (const SharedWrite& write : writes) {
    if (clock == 0) clock = write.clock;
    if (write.clock != 0 && write.clock != clock) return CheckClocksAgree(writes, header);
  }
  return {};
}

}  // namespace sluice::netcdf
