// The names and sizes behind the public enums.
#include <array>

#include "sluice/client.h"

namespace sluice {
namespace {

struct TypeFacts {
  std::string_view name;
  std::size_t bytes;
};

TypeFacts FactsOf(DType dtype) {
  static constexpr std::array<TypeFacts, 16> kTypes{{{"int8", 1},
                                                     {"uint8", 1},
                                                     {"int16", 2},
                                                     {"uint16", 2},
                                                     {"int32", 4},
                                                     {"uint32", 4},
                                                     {"int64", 8},
                                                     {"uint64", 8},
                                                     {"float32", 4},
                                                     {"float64", 8},
                                                     {"complex64", 8},
                                                     {"complex128", 16},
                                                     {"float16", 2},
                                                     {"bfloat16", 2},
                                                     {"bool", 1},
                                                     {"text", 1}}};
  const auto index = static_cast<std::size_t>(dtype);
  return index < kTypes.size() ? kTypes[index] : TypeFacts{"unknown", 0};
}

}  // namespace

std::size_t SizeOf(DType dtype) { return FactsOf(dtype).bytes; }
std::string_view DTypeName(DType dtype) { return FactsOf(dtype).name; }

std::string_view CodeName(Code code) {
  switch (code) {
    case Code::kBackpressure:
      return "backpressure";
    case Code::kUnavailable:
      return "unavailable";
    case Code::kNotYet:
      return "not_yet";
    case Code::kIncomplete:
      return "incomplete";
    case Code::kEndOfStream:
      return "end_of_stream";
    case Code::kProducerLost:
      return "producer_lost";
    case Code::kAlreadyFreed:
      return "already_freed";
    case Code::kAborted:
      return "aborted";
    case Code::kRewound:
      return "rewound";
    case Code::kDataLost:
      return "data_lost";
    case Code::kFenced:
      return "fenced";
    case Code::kInvalidArgument:
      return "invalid_argument";
    case Code::kOverlap:
      return "overlap";
    case Code::kConflict:
      return "conflict";
    case Code::kTooLarge:
      return "too_large";
    case Code::kNoSuchArray:
      return "no_such_array";
    case Code::kHole:
      return "hole";
    case Code::kDenied:
      return "denied";
    case Code::kCancelled:
      return "cancelled";
    case Code::kSystem:
      return "system";
  }
  return "unknown";
}

std::string_view StateName(Ailment ailment) {
  switch (ailment) {
    case Ailment::kNone:
      return "none";
    case Ailment::kSilent:
      return "silent";
    case Ailment::kStarved:
      return "starved";
    case Ailment::kSlowLink:
      return "slow_link";
    case Ailment::kMending:
      return "mending";
  }
  return "unknown";
}

std::string_view StateName(BufferState state) {
  switch (state) {
    case BufferState::kWaiting:
      return "waiting";
    case BufferState::kFilling:
      return "filling";
    case BufferState::kIncomplete:
      return "incomplete";
    case BufferState::kReady:
      return "ready";
    case BufferState::kReading:
      return "reading";
    case BufferState::kLost:
      return "lost";
  }
  return "unknown";
}

std::string_view StateName(NodeState state) {
  switch (state) {
    case NodeState::kUp:
      return "up";
    case NodeState::kRecovering:
      return "recovering";
    case NodeState::kDraining:
      return "draining";
    case NodeState::kDead:
      return "dead";
    case NodeState::kRemoved:
      return "removed";
  }
  return "unknown";
}

std::string_view StateName(LossAtStake loss) {
  switch (loss) {
    case LossAtStake::kNothing:
      return "nothing";
    case LossAtStake::kStepsInMemory:
      return "steps_in_memory";
    case LossAtStake::kEveryStep:
      return "every_step";
  }
  return "unknown";
}

std::string_view StateName(WaitCause cause) {
  switch (cause) {
    case WaitCause::kNothing:
      return "nothing";
    case WaitCause::kMemory:
      return "memory";
    case WaitCause::kOlderStep:
      return "older_step";
    case WaitCause::kLedger:
      return "ledger";
    case WaitCause::kQueueLimit:
      return "queue_limit";
    case WaitCause::kQuota:
      return "quota";
  }
  return "unknown";
}

std::string_view Version() { return SLUICE_VERSION; }

}  // namespace sluice
