// One line of a scenario: `[label:] verb [subject] [key=value | flag]... [-> expected]`.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::test {

// Anything malformed throws.
class Line {
 public:
  explicit Line(const std::string& text);

  // Each of these uses its argument up.
  bool Flag(const std::string& key);
  std::optional<std::string> Text(const std::string& key);
  std::uint64_t Number(const std::string& key, std::uint64_t otherwise);  // 7, 64K or 4M
  Timeout Time(const std::string& key, Timeout otherwise);
  void CheckAllUsed() const;

  // The parts of a subject such as "sst/7".
  [[nodiscard]] std::string stream() const { return subject.substr(0, subject.find('/')); }
  [[nodiscard]] Step step() const;

  // "incomplete: rank 1" accepts the answer "incomplete" with "rank 1" anywhere in its message.
  [[nodiscard]] bool Accepts(const std::string& answer) const;

  std::string label;
  std::string verb;  // Empty for a comment or a blank line.
  std::string subject;

 private:
  std::map<std::string, std::string> arguments_;
  std::string expected_ = "ok";
};

std::uint64_t ToNumber(const std::string& text);
Timeout ToTime(const std::string& text);

}  // namespace sluice::test
