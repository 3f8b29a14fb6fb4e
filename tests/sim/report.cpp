#include "sim/report.h"

#include <spdlog/spdlog.h>

namespace sluice::sim {

void Report::Count(const std::string& what, std::string_view detail) {
  ++counts[what];
  if (what.starts_with("fault:")) ++faults;
  spdlog::info("* {} {}", what, detail);
}

}  // namespace sluice::sim
