// What a fuzzer feeds. A target aborts if the product breaks a promise, whatever the input.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "fuzz/mutate.h"

namespace sluice::fuzz {

// Built by code, so that it follows the formats. Add every input that a fuzzer breaks something
// with.
template <class Input>
struct Corpus {
  std::vector<Input> sound;      // The product accepts these,
  std::vector<Input> refused{};  // and not these.
};

struct FuzzTarget {
  std::string name;
  std::function<bool(ByteView)> accepts;
  std::function<Corpus<Bytes>()> corpus;
  // Empty if the input has no fields to change.
  std::function<Bytes(ByteView, std::uint64_t seed)> mutate = [](auto...) { return Bytes(); };
};

template <class Input, class ToBytes>
auto Encoded(Corpus<Input> (*corpus)(), ToBytes to_bytes) {
  return [=] {
    const auto [sound, refused] = corpus();
    Corpus<Bytes> encoded;
    std::ranges::transform(sound, std::back_inserter(encoded.sound), to_bytes);
    std::ranges::transform(refused, std::back_inserter(encoded.refused), to_bytes);
    return encoded;
  };
}

// The fuzzer's bytes go through the product's decoder, and then to `accepts`.
template <class Input>
FuzzTarget StructuredTarget(std::string name, bool (*accepts)(const Input&),
                            Corpus<Input> (*corpus)()) {
  return {std::move(name),
          [=](ByteView bytes) { return Decode<Input>(bytes).map(accepts).value_or(false); },
          Encoded(corpus, Encode<Input>),
          [](ByteView bytes, std::uint64_t seed) {
            Result<Input> input = Decode<Input>(bytes);
            if (!input) return Bytes();
            Mutator(seed).Change(*input);
            return Encode(*input);
          }};
}

inline FuzzTarget TextTarget(std::string name, bool (*accepts)(std::string_view),
                             Corpus<std::string> (*corpus)()) {
  return {std::move(name),
          [=](ByteView bytes) {
            return accepts({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
          },
          Encoded(corpus, [](const std::string& text) {
            const ByteView bytes = std::as_bytes(std::span(text));
            return Bytes(bytes.begin(), bytes.end());
          })};
}

FuzzTarget LedgerTarget();
FuzzTarget SnapshotTarget();
FuzzTarget ConsensusTarget();
FuzzTarget PeerTarget();
FuzzTarget FrameTarget();
FuzzTarget ControlTarget();
FuzzTarget ReplyTarget();
FuzzTarget PlanTarget();
FuzzTarget TableTarget();
FuzzTarget HandshakeTarget();
FuzzTarget DataTarget();
FuzzTarget RecoveryTarget();
FuzzTarget LogTarget();
FuzzTarget WorkloadTarget();
FuzzTarget ClusterFileTarget();
FuzzTarget QuantityTarget();
FuzzTarget BlockTarget();
FuzzTarget PackedFragmentTarget();

inline std::vector<FuzzTarget> AllTargets() {
  return {LedgerTarget(),         ControlTarget(),   ReplyTarget(),       PlanTarget(),
          TableTarget(),          HandshakeTarget(), DataTarget(),        LogTarget(),
          RecoveryTarget(),       WorkloadTarget(),  ClusterFileTarget(), QuantityTarget(),
          SnapshotTarget(),       ConsensusTarget(), PeerTarget(),        FrameTarget(),
          PackedFragmentTarget(), BlockTarget()};
}

}  // namespace sluice::fuzz
