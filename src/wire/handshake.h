// Every connection starts with both ends proving that they hold the cluster's key, and agreeing
// on a version.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>

#include "io/loop.h"
#include "wire/versions.h"

namespace sluice::wire {

struct Credentials {
  std::string cluster_id;
  std::array<std::byte, 32> key{};
};

// Nodes speak to each other's data ports as clients do.
enum class Protocol : std::uint8_t { kClients, kPeers };

// All return a channel that holds frames back until the peer has proved itself, and only then
// applies Limit: a stranger gets a few hundred bytes and a few seconds. A refusal reaches both
// receivers as kDenied, with the reason. ReceivedBytes counts from the proof.
[[nodiscard]] std::unique_ptr<io::Channel> Dial(io::Loop& loop, const Address& address,
                                                const Credentials& credentials,
                                                Protocol protocol = Protocol::kClients,
                                                const Versions& spoken = SpokenVersions());
// Dial, by whichever of the node's cards answers first. A caller counts `turn` up when a connection
// has gone silent, so that another card has the head start.
[[nodiscard]] std::unique_ptr<io::Channel> DialAnyCard(io::Loop& loop, const Address& address,
                                                       std::span<const Card> cards,
                                                       std::size_t turn,
                                                       const Credentials& credentials,
                                                       Protocol protocol = Protocol::kClients);
// Dial, over a channel that is not yet started.
[[nodiscard]] std::unique_ptr<io::Channel> DialOver(io::Loop& loop,
                                                    std::unique_ptr<io::Channel> connecting,
                                                    const Address& address,
                                                    const Credentials& credentials,
                                                    Protocol protocol = Protocol::kClients,
                                                    const Versions& spoken = SpokenVersions());
[[nodiscard]] std::unique_ptr<io::Channel> Admit(io::Loop& loop,
                                                 std::unique_ptr<io::Channel> accepted,
                                                 const Credentials& credentials,
                                                 const Versions& spoken = SpokenVersions());

// Whether a channel has ended so, though both sides name the same cluster.
[[nodiscard]] bool IsWrongKey(const Error& error);

}  // namespace sluice::wire
