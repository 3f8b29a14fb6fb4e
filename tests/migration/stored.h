// What earlier releases wrote, kept in archives beside these tests.
#pragma once

#include <filesystem>

#include "base/basics.h"
#include "support/program.h"

namespace sluice::test {

inline void Unpack(const std::string& archive, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  const Outcome unpacked = Process({SLUICE_CMAKE, "-E", "chdir", folder, SLUICE_CMAKE, "-E", "tar",
                                    "xf", std::filesystem::path(SLUICE_STORED) / archive})
                               .Wait();
  Check(unpacked.exit_code == 0, unpacked.err);
}

}  // namespace sluice::test
