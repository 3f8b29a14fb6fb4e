#include "io/timeline.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdlib>
#include <tuple>
#include <utility>

namespace sluice::io {
namespace {

// A host's processes may share it, since each line is one write.
int TimelineFile() {
  static const int file = [] {
    const char* const path = secure_getenv("SLUICE_TIMELINE");
    return path == nullptr ? -1 : open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  }();
  return file;
}

std::int64_t WallNanoseconds() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace

Span::Span(std::string_view name, std::optional<std::uint64_t> step)
    : name_(name), step_(step), began_ns_(TimelineFile() < 0 ? 0 : WallNanoseconds()) {}

void Span::End() {
  if (began_ns_ == 0) return;
  std::array<char, 128> line{};
  const char* const end = fmt::format_to_n(line.data(), line.size(), "{},{},{},{},{}\n", getpid(),
                                           name_, step_ ? fmt::to_string(*step_) : "",
                                           std::exchange(began_ns_, 0), WallNanoseconds())
                              .out;
  std::ignore = write(TimelineFile(), line.data(), end - line.data());
}

}  // namespace sluice::io
