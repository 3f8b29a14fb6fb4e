// Which names mean the same rack.
#pragma once

#include <locale>
#include <string>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

namespace sluice {

// To take "R1" and "r1" for two racks would put too much of a stripe into that one.
[[nodiscard]] inline std::string RackKey(const std::string& name) {
  const std::locale& plain = std::locale::classic();
  return boost::to_lower_copy(boost::trim_copy(name, plain), plain);
}

}  // namespace sluice
