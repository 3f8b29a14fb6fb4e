#include "base/basics.h"

#include <cstdio>
#include <cstdlib>

namespace sluice {

void Panic(std::string_view broken, std::source_location where) {
  fmt::print(stderr, "sluice: broken invariant at {}:{}: {}\n", where.file_name(), where.line(),
             broken);
  std::abort();
}

}  // namespace sluice
