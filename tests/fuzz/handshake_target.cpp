// Frames from a peer that has no key, to either side of the handshake. None may get through.
#include "base/growable.h"
#include "fuzz/endpoint.h"
#include "fuzz/target.h"
#include "sim/fakes/world.h"
#include "wire/handshake.h"

namespace sluice::fuzz {
namespace {

struct Talk {
  bool to_listener = false;
  std::vector<Bytes> heads;
};

// Whether it was understood well enough to be refused for its key.
bool Accepts(const Talk& talk) {
  const wire::Credentials credentials{"cluster"};
  sim::World world(1);
  sim::Process& process = world.Spawn("host");
  std::optional<Endpoint> guarded;
  std::optional<Endpoint> stranger;
  process.Listen(1, process.loop(), [&](std::unique_ptr<io::Channel> channel) {
    if (talk.to_listener) {
      guarded.emplace(wire::Admit(process.loop(), std::move(channel), credentials));
    } else {
      stranger.emplace(std::move(channel));
    }
  });
  if (talk.to_listener) {
    stranger.emplace(process.loop().Connect({"host", 1}));
  } else {
    guarded.emplace(wire::Dial(process.loop(), {"host", 1}, credentials));
  }
  Check(world.RunUntil([&] { return guarded && stranger; }), "the two connect");
  for (const Bytes& head : talk.heads) stranger->Send(head);
  Check(world.RunUntil([&] { return guarded->closed.has_value(); }), "a stranger is hung up on");
  Check(guarded->frames.empty(), "nothing from a stranger is delivered");
  return guarded->closed->message.find("different cluster keys") != std::string::npos;
}

// A message of the given kind, in the envelope that docs/formats.md describes.
Bytes Say(std::uint8_t kind, const auto& message) {
  Bytes rest = codec::EncodeGrowable(message);
  rest.insert(rest.begin(), std::byte{kind});
  return Encode(std::pair(std::pair(std::string("sluice"), wire::kHandshakeVersion), rest));
}

struct Hello {
  std::string cluster_id;
  std::array<std::uint64_t, 2> nonce{};
  wire::Protocol protocol{};
  wire::VersionRange versions;
};
struct Challenge {
  std::array<std::uint64_t, 2> nonce{};
  std::array<std::byte, 32> mac{};
};
template <class T>
struct OneField {
  T field;
};

Corpus<Talk> Talks() {
  const std::array<std::uint64_t, 2> nonce{1, 2};
  const std::array<std::byte, 32> mac{};
  const Hello hello{"cluster", nonce, {}, wire::SpokenVersions().clients};
  return {{{true, {Say(0, hello), Say(2, OneField<std::array<std::byte, 32>>{mac})}},
           {false, {Say(1, Challenge{nonce, mac})}},
           {false, {Say(3, OneField<std::string>{"different cluster keys"})}}}};
}

}  // namespace

FuzzTarget HandshakeTarget() { return StructuredTarget("handshake", Accepts, Talks); }

}  // namespace sluice::fuzz
