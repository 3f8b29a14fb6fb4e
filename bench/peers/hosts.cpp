#include "hosts.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "handoff.h"

namespace peers {
namespace {

constexpr const char* kPort = "7099";
constexpr int kMostTries = 600;

int Socket() {
  const int made = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  setsockopt(made, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(made, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  return made;
}

sockaddr AddressOf(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), kPort, &hints, &found) != 0) Die("cannot resolve " + host);
  const sockaddr address = *found->ai_addr;
  freeaddrinfo(found);
  return address;
}

}  // namespace

Hosts::Hosts() {
  if (std::getenv("HOSTS") == nullptr) return;
  count_ = std::stoi(Setting("HOSTS"));
  index_ = std::stoi(Setting("HOST_INDEX"));
  const sockaddr address = AddressOf(index_ == 0 ? "0.0.0.0" : Setting("COORDINATOR"));
  if (index_ == 0) {
    const int listener = Socket();
    if (bind(listener, &address, sizeof address) != 0 || listen(listener, SOMAXCONN) != 0) {
      Die("cannot listen for the other hosts");
    }
    while (std::ssize(sockets_) + 1 < count_)
      sockets_.push_back(accept(listener, nullptr, nullptr));
    close(listener);
    return;
  }
  for (int tries = 0; tries < kMostTries; ++tries, usleep(100'000)) {
    sockets_ = {Socket()};
    if (connect(sockets_[0], &address, sizeof address) == 0) return;
    close(sockets_[0]);
  }
  Die("cannot reach host 0");
}

double Hosts::Most(double figure) const {
  const auto tell = [&] {
    for (const int other : sockets_) send(other, &figure, sizeof figure, MSG_NOSIGNAL);
  };
  if (index_ != 0) tell();
  for (const int other : sockets_) {
    double theirs = 0;
    if (recv(other, &theirs, sizeof theirs, MSG_WAITALL) != sizeof theirs) Die("a host has failed");
    figure = std::max(figure, theirs);
  }
  if (index_ == 0) tell();
  return figure;
}

}  // namespace peers
