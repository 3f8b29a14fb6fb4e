// Where a process's time goes. If $SLUICE_TIMELINE names a file, each span adds a line to it as it
// ends: the process, the span's name and step, and its start and end in nanoseconds since 1970.
// bench/README.md says how to read them.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace sluice::io {

class Span {
 public:
  // `name` is a literal.
  explicit Span(std::string_view name, std::optional<std::uint64_t> step = std::nullopt);
  Span(const Span&) = delete;
  Span& operator=(const Span&) = delete;
  ~Span() { End(); }

  // Only the first call counts.
  void End();

 private:
  std::string_view name_;
  std::optional<std::uint64_t> step_;
  std::int64_t began_ns_;  // 0 if nothing is to be written.
};

}  // namespace sluice::io
