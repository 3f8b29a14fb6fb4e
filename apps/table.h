// Text in columns.
#pragma once

#include <string>
#include <vector>

namespace sluice::cli {

using Row = std::vector<std::string>;

// The first row is the heading, and no other is longer.
[[nodiscard]] std::string Table(const std::vector<Row>& rows);

}  // namespace sluice::cli
