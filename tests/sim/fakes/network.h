// A network of named hosts that carries frames as TCP would, and fails as TCP does.
#pragma once

#include <map>
#include <set>
#include <string>

#include "io/own_cards.h"
#include "sim/fakes/scheduler.h"

namespace sluice::sim {

// A host's link. Traffic between two hosts gets the worse of each figure.
struct Link {
  Duration latency = 50us;  // One way.
  Duration jitter = 50us;
  std::uint64_t bytes_per_s = 2 * kGiB;
  // What a sender may be ahead of a receiver that is not reading, as socket buffers allow.
  std::size_t window_bytes = 512 * kKiB;
  // Of packets. Each is sent again after a timeout, and holds up those behind it until then.
  std::uint64_t loss_percent = 0;
  // If set, a switch joins the hosts. Each link then has its own rate, and packets queue again at
  // the receiver's port, which holds so many bytes and loses the rest.
  std::uint64_t port_bytes = 0;
  // What the host sends queues in one line, where its kernel cannot see it.
  bool queues_beyond_host = false;
};

// How long a connection is held up by a partition or a lost machine before it fails.
inline constexpr Duration kGiveUpAfter = 30s;

struct Host {
  std::string name;
  std::string number;  // Its IPv4 address.
  Link link;
  Instant sending_until{};
  bool powered = true;
  bool isolated = false;
  std::uint64_t lookups = 0;  // Connections that it has made by name.
  // By host, and by the port that the connection was made to.
  std::map<std::string, std::map<std::uint16_t, std::uint64_t>> messages_to{};

  // A host stands for its first card. Each further one is a Host too, in a subnet of its own.
  std::vector<io::OwnCard> own_cards{};
  const Host* card_of = nullptr;
  std::size_t card = 0;
  bool unplugged = false;

  Instant receiving_until{};  // With Link::port_bytes.
  std::uint64_t overflows = 0;
  Duration clock_ahead{};
  std::int64_t clock_gain_ppm = 0;

  [[nodiscard]] Instant ClockAt(Instant now) const {
    return now + clock_ahead + now.time_since_epoch() / 1'000'000 * clock_gain_ppm;
  }
  [[nodiscard]] const Host& machine() const { return card_of != nullptr ? *card_of : *this; }
};

// Where a channel lives.
struct Site {
  Host* host = nullptr;
  Strand* strand = nullptr;
};

class Connection;

class Network {
 public:
  using Accept = std::function<void(std::unique_ptr<io::Channel>)>;
  struct Listener {
    Site site;
    Accept accept;
  };

  Network(Scheduler& scheduler, const Link& link) : scheduler_(scheduler), default_link_(link) {}

  // Before any host is named: each will have so many cards.
  void GiveCards(std::size_t count) { cards_ = count; }
  // None if it has only one.
  [[nodiscard]] std::vector<Card> CardsOf(const std::string& host);
  // For SetLink, Unplug and SentBytes.
  [[nodiscard]] static std::string CardName(const std::string& host, std::size_t card);
  void Unplug(const std::string& card) { HostNamed(card).unplugged = true; }
  // That card of this share of all hosts.
  void UnplugSome(std::size_t card, std::uint64_t percent);
  void PlugAllIn();
  // Each takes the other's address.
  void SwapNumbers(const std::string& card, const std::string& other);

  void SetLink(const std::string& host, const Link& link) { HostNamed(host).link = link; }
  // Before anything runs there. Timers keep the world's time.
  void SetClock(const std::string& host, Duration ahead, std::int64_t gain_ppm) {
    HostNamed(host).clock_ahead = ahead;
    HostNamed(host).clock_gain_ppm = gain_ppm;
  }
  // Holds up what `from` sends to `to`, and new connections either way. Call it twice for both
  // ways.
  void Cut(const std::string& from, const std::string& to) { cuts_.emplace(from, to); }
  // Cuts the host off from all others, both ways.
  void Isolate(const std::string& host) { HostNamed(host).isolated = true; }
  // Ends every Cut and Isolate. What was held up arrives a little later.
  void Heal();
  // Nothing leaves the host for that long, as if its hypervisor had stopped it.
  void Stall(const std::string& host, Duration duration);
  // Breaks this share of the host's connections. Both ends are told.
  void Reset(const std::string& host, std::uint64_t percent = 100);

  // Heads and bodies that have left the host so far.
  [[nodiscard]] std::uint64_t SentBytes(const std::string& host) { return sent_bytes_[host]; }
  [[nodiscard]] std::uint64_t Messages(const std::string& from, const std::string& to,
                                       std::uint16_t port) {
    return HostNamed(from).messages_to[to][port];
  }
  [[nodiscard]] std::uint64_t Lookups(const std::string& host) { return HostNamed(host).lookups; }
  // Packets that the switch's port to the host had no room for.
  [[nodiscard]] std::uint64_t Overflows(const std::string& host) {
    return HostNamed(host).overflows;
  }
  // The host's old address leads nowhere from now on.
  void Renumber(const std::string& host) { Number(HostNamed(host)); }
  // Connections whose end on this host is open.
  [[nodiscard]] std::size_t OpenConnections(const std::string& host);

 private:
  friend class Connection;
  friend class FakeLoop;
  friend class Process;
  friend class World;

  Host& HostNamed(const std::string& name);
  void Number(Host& host);
  void AddCards(Host& host);
  [[nodiscard]] bool Passes(const Host& from_card, const Host& to_card) const;
  void Listen(std::uint16_t port, Listener listener);
  [[nodiscard]] const Listener* ListenerAt(const Host& host, std::uint16_t port) const;
  std::unique_ptr<io::Channel> Connect(Site from, const Address& address);
  // Closes the listeners and channels of strands that have died.
  void Reap();
  void RetryHeldUp();
  std::vector<std::shared_ptr<Connection>> Connections();

  Scheduler& scheduler_;
  Link default_link_;
  std::size_t cards_ = 1;
  std::map<std::string, Host> hosts_;
  std::map<std::string, const Host*> by_number_;
  std::map<std::string, std::uint64_t> sent_bytes_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::map<std::pair<std::string, std::uint16_t>, Listener> listeners_;
  std::vector<std::weak_ptr<Connection>> connections_;
};

}  // namespace sluice::sim
