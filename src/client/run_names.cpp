#include "client/run_names.h"

#include <fmt/format.h>

#include <random>

#include "client/run_variables.h"
#include "sluice/client.h"

namespace sluice {
namespace {

std::uint64_t DrawNumber() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

}  // namespace

std::string DrawRunName() { return fmt::format("run-{:016x}", DrawNumber()); }

// It is short enough to take no block of the ledger's.
std::string client::DrawLoneName() {
  constexpr std::uint64_t kNames = std::uint64_t{1} << 40;
  return fmt::format("lone-{:010x}", DrawNumber() % kNames);
}

core::RunName client::RunNameOf(const std::string& given, const std::string& lone) {
  const std::string name = given.empty() ? RunNameInEnvironment() : given;
  return name.empty() ? core::RunName{lone, /*unnamed=*/true} : core::RunName{name};
}

}  // namespace sluice
