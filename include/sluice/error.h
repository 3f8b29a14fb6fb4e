// How every Sluice call reports failure.
#pragma once

#include <cstdint>
#include <new>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <tl/expected.hpp>

#define SLUICE_API __attribute__((visibility("default")))

namespace sluice {

// One list serves the wire and every language. The numbers never change.
enum class Code : std::uint8_t {
  // Try again later. The client has already retried until the call's timeout.
  kBackpressure = 1,  // There is no room for the step yet.
  kUnavailable = 2,   // The cluster, or too much of it, cannot be reached.
  kNotYet = 3,        // The step is not declared or not complete, and nobody is overdue.

  // Decide what to do about the step or the stream.
  kIncomplete = 10,    // The fill timeout expired. Wait again, or release the step to give it up.
  kEndOfStream = 11,   // The producers closed the stream and no step is left.
  kProducerLost = 12,  // A producer died between steps.
  kAlreadyFreed = 13,  // The step was released, and its bytes are gone.
  kAborted = 14,       // The step was aborted or given up, or this consumer was retired.
  kRewound = 15,       // The stream was rewound. A writer must stop; a reader may call again.
  kDataLost = 16,      // More is gone than the parity covers, or a salvage cannot vouch for it.
  kFenced = 17,        // Another writer or reader has taken this one's place. This one must stop.

  // Fix the call.
  kInvalidArgument = 20,
  kOverlap = 21,      // Part of a box or index list is in another, of this put or any other.
  kConflict = 22,     // It differs from what was declared or put before.
  kTooLarge = 23,     // It can never fit, or passes a stated limit.
  kNoSuchArray = 24,  // The step's declaration has no such array or attribute.
  kHole = 25,         // Nobody put part of the box, and the array has no fill value.
  kDenied = 26,       // Wrong cluster, key or protocol version.

  kCancelled = 30,  // The caller cancelled or interrupted the call.
  kSystem = 31,     // The operating system refused something, or a peer sent nonsense.
};

struct Error {
  Code code = Code::kSystem;
  std::string message;  // Names the stream, the step and the ranks concerned.
  // Set with kIncomplete, with kRewound (its first step), and with kDataLost if the ledger was
  // salvaged (the first step in doubt).
  std::optional<std::uint64_t> step{};
};

}  // namespace sluice

// tl::expected copies its error under noexcept, which would end a program that is out of memory.
// So this copy gives up the message instead.
template <>
class tl::unexpected<sluice::Error> {
 public:
  explicit unexpected(sluice::Error error) noexcept : error_(std::move(error)) {}
  unexpected(const unexpected& other) noexcept
      : error_{other.error_.code, CopyOf(other.error_.message), other.error_.step} {}
  unexpected(unexpected&&) noexcept = default;
  unexpected& operator=(unexpected other) noexcept {
    error_ = std::move(other.error_);
    return *this;
  }
  ~unexpected() = default;

  [[nodiscard]] const sluice::Error& value() const& { return error_; }
  [[nodiscard]] sluice::Error& value() & { return error_; }
  [[nodiscard]] const sluice::Error&& value() const&& { return std::move(error_); }
  [[nodiscard]] sluice::Error&& value() && { return std::move(error_); }

 private:
  static std::string CopyOf(const std::string& message) {
    try {
      return message;
    } catch (const std::bad_alloc&) {
      return "(no memory)";  // Short enough not to allocate.
    }
  }

  sluice::Error error_;
};

namespace sluice {

template <class T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

// Whether the same call can succeed later with nobody's intervention.
constexpr bool IsRetryable(Code code) {
  return code == Code::kBackpressure || code == Code::kUnavailable || code == Code::kNotYet;
}

// A stable lower-case name, such as "end_of_stream".
SLUICE_API std::string_view CodeName(Code code);

}  // namespace sluice
