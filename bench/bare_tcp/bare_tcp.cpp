// What plain TCP streams carry between the machines of a cluster, as a ceiling for Sluice.
//
//   bare_tcp serve PORT                  on each staging machine
//   bare_tcp load PORT SECONDS HOST...   on each rank machine, all at once
//
// A loader sends to and receives from every host together, as a hand-off does, and prints GB/s.
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <atomic>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

#include "io/sockets.h"

namespace {

using sluice::Check;
using sluice::io::Descriptor;

constexpr std::size_t kChunkBytes = 256 * sluice::kKiB;
constexpr std::chrono::seconds kWarmUp{3};

std::atomic<std::uint64_t> sent_bytes;
std::atomic<std::uint64_t> received_bytes;

// Keeps both directions of the connection full until it closes.
void Pump(Descriptor connection) {
  const auto socket = std::make_shared<Descriptor>(std::move(connection));
  for (const bool sending : {true, false}) {
    std::thread([socket, sending] {
      std::vector<char> chunk(kChunkBytes, 1);
      for (;;) {
        const ssize_t moved = sending
                                  ? send(socket->get(), chunk.data(), chunk.size(), MSG_NOSIGNAL)
                                  : recv(socket->get(), chunk.data(), chunk.size(), 0);
        if (moved <= 0) return;
        (sending ? sent_bytes : received_bytes) += moved;
      }
    }).detach();
  }
}

std::pair<Descriptor, sluice::io::Endpoint> SocketFor(const std::string& host, std::uint16_t port) {
  const auto endpoints = sluice::io::Resolve({host, port});
  Check(endpoints.has_value(), "the host's name resolves");
  return {Descriptor(socket(endpoints->front().storage.ss_family, SOCK_STREAM, 0)),
          endpoints->front()};
}

[[noreturn]] void Serve(std::uint16_t port) {
  auto [listener, endpoint] = SocketFor("0.0.0.0", port);
  sluice::io::SetOption(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  Check(bind(listener.get(), endpoint.get(), endpoint.length) == 0 &&
            listen(listener.get(), SOMAXCONN) == 0,
        "the port is free");
  for (;;) {
    std::thread([connection = Descriptor(accept(listener.get(), nullptr, nullptr))]() mutable {
      char first = 0;  // The loader sends it when the load is to begin.
      if (recv(connection.get(), &first, 1, 0) == 1) Pump(std::move(connection));
    }).detach();
  }
}

void Load(std::uint16_t port, int seconds, std::span<const std::string> hosts) {
  std::vector<Descriptor> connections;
  for (const std::string& host : hosts) {
    auto [connection, endpoint] = SocketFor(host, port);
    Check(connect(connection.get(), endpoint.get(), endpoint.length) == 0, "the host is serving");
    connections.push_back(std::move(connection));
  }
  // Connecting over full links takes seconds, and loaders that measure at different times would
  // each see more than their share.
  std::this_thread::sleep_for(kWarmUp);
  for (Descriptor& connection : connections) Pump(std::move(connection));
  std::this_thread::sleep_for(kWarmUp);
  sent_bytes = received_bytes = 0;
  std::this_thread::sleep_for(std::chrono::seconds(seconds));
  fmt::print("sent {:.4f} received {:.4f}\n", static_cast<double>(sent_bytes) / 1e9 / seconds,
             static_cast<double>(received_bytes) / 1e9 / seconds);
  // Other loaders, which started a little later, are still measuring.
  std::this_thread::sleep_for(kWarmUp);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() == 2 && words[0] == "serve") Serve(std::stoi(words[1]));
  if (words.size() < 4 || words[0] != "load") {
    fmt::print(stderr, "usage: bare_tcp serve PORT | bare_tcp load PORT SECONDS HOST...\n");
    return 2;
  }
  Load(std::stoi(words[1]), std::stoi(words[2]), std::span(words).subspan(3));
}
