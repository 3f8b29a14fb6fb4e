// The hosts that run one `sluice check`. They meet through a stream.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/basics.h"
#include "sluice/client.h"

namespace sluice::cli {

inline constexpr const char* kCheckArray = "bytes";
inline constexpr const char* kCheckGroup = "check";

struct CheckPlace {
  std::string run;
  std::uint32_t hosts = 1;
  std::uint32_t host = 0;
  Timeout patience{};

  [[nodiscard]] std::string meeting() const { return "check/" + run + "/meeting"; }
  [[nodiscard]] std::string traffic() const { return "check/" + run + "/traffic"; }
  [[nodiscard]] static bool IsOfACheck(std::string_view stream) {
    return stream.starts_with("check/") &&
           (stream.ends_with("/meeting") || stream.ends_with("/traffic"));
  }
  // A step of plain bytes, for as many readers as writers.
  [[nodiscard]] Declaration StepOf(std::uint64_t bytes, std::uint32_t ranks) const;
};

class Company {
 public:
  [[nodiscard]] static Result<Company> Join(const Client& client, CheckPlace place);

  [[nodiscard]] const CheckPlace& place() const { return place_; }

  // Every host's value, once all have given theirs.
  template <class T>
  [[nodiscard]] Result<std::vector<T>> Share(
      const T& own) requires std::is_trivially_copyable_v<T> {
    std::vector<T> all(place_.hosts);
    return Exchange(std::as_bytes(std::span(&own, 1)), std::as_writable_bytes(std::span(all)))
        .map([&] { return std::move(all); });
  }
  [[nodiscard]] Status Leave() const { return writer_.Close(place_.patience); }

 private:
  Company(CheckPlace place, Writer writer, Reader reader)
      : place_(std::move(place)), writer_(std::move(writer)), reader_(std::move(reader)) {}
  [[nodiscard]] Status Exchange(ByteView own, ByteSpan all);

  CheckPlace place_;
  Writer writer_;
  Reader reader_;
  Step next_ = 0;
};

}  // namespace sluice::cli
