// What the transfers of one host share, across its processes: a budget of bytes in flight for each
// kind of traffic and network card, the queue for it, where each node is, and how promptly it has
// been answering.
//
// Each transfer writes only its own seat, and works its allowance out from everybody's. So nothing
// is locked or lent, and one that stops is simply passed over. All of it is advice: whatever the
// memory holds can cost time, and nothing else.
#pragma once

#include <optional>
#include <vector>

#include <boost/container/flat_map.hpp>

#include "base/striping.h"
#include "io/loop.h"
#include "transfer/flow/address_book.h"
#include "transfer/flow/answer.h"
#include "transfer/flow/budget.h"
#include "transfer/flow/card_loads.h"
#include "transfer/flow/node_path.h"
#include "wire/handshake.h"

namespace sluice::transfer {

// Each has a budget of its own, so none can starve another.
enum class Traffic : std::uint8_t { kPuts, kGets, kFlashGets, kRepairs };
inline constexpr std::size_t kTrafficKinds = 4;

// A seat must be updated this often,
inline constexpr Duration kSeatRenewal = 25ms;
// since its claim no longer counts once it has shown no life for this long.
inline constexpr Duration kClaimLapse = 60ms;
// One that is far from its turn may say that it will not be for this long. Those behind it may be
// dozing too, so it holds them up for twice this and a lapse if it stops.
inline constexpr Duration kLongestDoze = 100ms;

// Tells a cluster from others on the host. Only those who hold the key can guess it.
[[nodiscard]] std::string BoardName(const wire::Credentials& credentials);

class Board {
 public:
  // A transfer's place in the queue: older steps first, and then in order of arrival. For reads,
  // only the steps of one stream and group are compared.
  struct Seat {
    Traffic traffic{};
    Generation generation{};
    std::uint64_t bytes = 0;   // It does not wait for transfers that are many times larger,
    std::uint64_t stream = 0;  // nor for a stream that has much more in the queue than its own.
    std::uint64_t ticket = 0;
    std::size_t index = 0;
    bool first = false;  // It has had its turn once, and goes before all that have not.
    bool leads = false;  // It takes the place of the first of its step.
    // It may take others along at its turn. So only a few such go at once, whatever the budget.
    bool gathers = false;
  };
  struct Claim {
    std::uint64_t bytes = 0;    // Kept from those behind.
    std::uint64_t ring_at = 0;  // The allowance that is worth a ring of its bell. 0: none is.
    Instant alive_at;           // In the future, for one that dozes.
    BytesByCard on_cards{};     // Of all the transfers of its thread, if it speaks for them.
  };

  // `name` tells clusters apart. `on_ring` is called when a claim's `ring_at` has been reached,
  // or a seat has come free.
  Board(io::Loop& loop, std::string_view name, io::Task on_ring);

  // Fills in its ticket and index. None unless more are free than the caller has `held` already, so
  // that a client with thousands of transfers leaves some to its neighbours. A caller that is left
  // with none is rung when its turn has come.
  [[nodiscard]] std::optional<Seat> Sit(Seat wanted, std::size_t held = 0);
  // False if the seat was given away, after seconds with no sign of life.
  [[nodiscard]] bool Update(const Seat& seat, const Claim& claim);
  void Leave(const Seat& seat);

  // Shares the budget out along the queue, and rings for those whose time has come.
  void Allot(Traffic traffic);
  // What it may have in flight, as of the last Allot.
  [[nodiscard]] std::uint64_t AllowanceOf(const Seat& seat) const;
  // What those that it waits for have claimed, as of the last Allot.
  [[nodiscard]] std::uint64_t ClaimedAhead(const Seat& seat) const;
  // Whether it passes any that came before it, as of the last Allot.
  [[nodiscard]] bool Overtakes(const Seat& seat) const;
  // The budget over the number of claims, as of the last Allot.
  [[nodiscard]] std::uint64_t EvenShare(Traffic traffic) const;
  // The sum of the claims, as of the last Allot.
  [[nodiscard]] std::uint64_t Claimed(Traffic traffic) const;

  // As of the last Allot.
  [[nodiscard]] const HostLoads& Loads(Traffic traffic) const;

  // The sum over the cards that were in use at the last Allot.
  [[nodiscard]] std::uint64_t Budget(Traffic traffic) const;
  // Moves a card's budget, though not upwards unless it is `scarce`. Returns the pause that is now
  // due.
  Duration Adapt(Traffic traffic, std::uint64_t bytes, Delay delay, bool scarce,
                 std::uint8_t card = 0);
  // The host's count of the bytes that have been answered. It wraps.
  void CountMoved(Traffic traffic, std::uint64_t bytes);
  [[nodiscard]] std::uint64_t Moved(Traffic traffic) const;
  // A transfer has succeeded, or has failed to reach its nodes.
  void NoteEnded(Traffic traffic, bool reached);
  // Whether one has failed so, and none has succeeded since.
  [[nodiscard]] bool HasFailedWithin(Traffic traffic, Duration span) const;
  // How long the slower of the host's last requests took.
  [[nodiscard]] Duration UsualWait(Traffic traffic) const;

  void NoteAsked(NodeId node);
  [[nodiscard]] NodePath& PathTo(NodeId node);
  void NoteOnThisHost(NodeId node);
  // Splits the round trip, if that is known.
  std::optional<Delay> NoteAnswered(Traffic traffic, NodeId node, const Reply& reply);
  // How long a request to it would stand in queues, by all that this host has seen lately.
  [[nodiscard]] Duration ExpectedWait(NodeId node) const;

  [[nodiscard]] AddressBook addresses() const;

 private:
  struct Memory;
  struct Entry {
    Generation generation{};
    std::uint64_t ticket = 0;
    std::uint64_t claimed = 0;
    std::uint64_t bytes = 0;
    std::uint64_t stream = 0;
    std::uint32_t index = 0;
    bool first = false;
    bool leads = false;
    bool gathers = false;
    bool is_late = false;  // Its claim counts only if it waits for a core.
  };
  // Transfers that are alike in their own bytes and in their streams', to a power of two.
  struct SizeClass {
    std::uint32_t own = 0;
    std::uint32_t stream = 0;
    auto operator<=>(const SizeClass&) const = default;
  };
  struct Allotment {
    std::vector<std::uint64_t> ahead;  // By seat.
    std::vector<bool> overtakes;       // Likewise.
    std::uint64_t claims = 0;
    std::uint64_t budget = 0;
    std::uint64_t claimed = 0;
    HostLoads loads;
    std::bitset<kMaxCards> cards_in_use = 1;
  };

  [[nodiscard]] std::uint64_t OwnBudget(Traffic traffic, std::size_t card) const;
  [[nodiscard]] std::uint64_t CardBudget(Traffic traffic, std::size_t card) const;
  // Makes up for lost calls and abandoned seats, unless a neighbour has just done so.
  void Refill(Traffic traffic);
  void ReadQueue(Traffic traffic);
  [[nodiscard]] bool WaitsForCore(Traffic traffic, const Entry& late);
  // After ReadQueue.
  void ReadCards(Traffic traffic);
  // For a queue that is in the order of its steps.
  void LetLeadersPass();
  void TakeStreamsInTurn();

  io::Loop& loop_;
  std::unique_ptr<io::Neighbours> neighbours_;
  Memory& memory_;
  std::vector<Entry> queue_;
  boost::container::flat_map<std::uint64_t, std::uint64_t> bytes_by_stream_;
  boost::container::flat_map<SizeClass, std::uint64_t> claimed_by_class_;
  std::array<Allotment, kTrafficKinds> allotments_;
  std::array<std::uint64_t, kTrafficKinds> numbers_{};  // In the waiting rooms. 0: none.
  bool linkless_ = false;  // Every node that the host has asked is on it, as of the last Allot.
};

}  // namespace sluice::transfer
