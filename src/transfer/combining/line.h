// Where a host's processes leave work while they wait for their turn, so that a neighbour whose
// turn comes first may do it with its own. It knows requests and replies only as bytes.
//
// Nobody is elected, and nobody relies on it: the owner of a request that comes back, or whose
// carrier falls silent, does the work itself. So work may be done twice. Whatever the memory holds
// can cost time, and nothing else. See journal/combined-gets.md.
#pragma once

#include <boost/intrusive/list.hpp>

#include "io/loop.h"
#include "io/vigil.h"
#include "transfer/combining/parcel_ring.h"

namespace sluice::transfer {

// A carrier renews its fares this often,
inline constexpr Duration kFareRenewal = 20ms;
// and their owners go on without it after so much silence, as an io::Vigil counts that.
inline constexpr Duration kFarePatience = 80ms;

class Line {
  struct Slot;

 public:
  // Of the rings, in whole cache lines. Requests lie there for as long as they wait, and replies
  // only for a moment.
  struct Sizes {
    std::size_t request_bytes = 0;
    std::size_t reply_bytes = 0;
  };
  // Only advice, so a request must itself say whatever a right reply depends on.
  struct Terms {
    std::uint64_t kind = 0;    // Only those of one kind go together,
    std::uint64_t place = 0;   // and preferably those that are near each other.
    std::uint64_t weight = 0;  // What it adds to a carrier's work.
    std::uint32_t lane = 0;    // A carrier takes those of one lane, and then of the next.
  };
  enum class News : std::uint8_t {
    kCarried,   // Told again and again while that lasts.
    kAnswered,  // Nothing follows these.
    kReturned,
    kStranded,  // Its carrier has fallen silent.
  };
  class Fare;
  using Fares = std::vector<std::unique_ptr<Fare>>;

  // A request, to its owner. Destroying it gives it up.
  class Ticket : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // Is called in a task of its own, and may destroy the ticket.
    using Listener = std::function<void(News)>;

    Ticket(Line& line, Slot& slot, std::uint64_t id, Listener listener);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // False if it has been taken. There is then news to come.
    [[nodiscard]] bool Withdraw();
    // False if the reply is lost, or has another size.
    [[nodiscard]] bool ReadReply(ByteSpan into) const;
    // For one that is stranded: takes over the others of its load, which would each be slow alone.
    // A load changes hands only once, since a starved host would otherwise pass it on and on.
    [[nodiscard]] Fares TakeOver();

   private:
    friend Line;

    void LookIn(Duration delay);
    void Look();
    [[nodiscard]] bool CarrierIsSilent(Instant now);

    Line& line_;
    Slot& slot_;
    std::uint64_t id_;
    Listener listener_;
    std::uint64_t seen_state_;
    std::uint64_t seen_beat_ = 0;
    io::Vigil vigil_;
    bool relaxes_ = false;
    bool waits_ = true;        // Once that has ended, no state of the slot brings it back.
    std::uint64_t looks_ = 0;  // Only the last one that was planned takes place.
    io::Lifetime lifetime_;
  };

  // A request, to its carrier. Destroying it unanswered returns it.
  class Fare {
   public:
    Fare(Line& line, Slot& slot, std::uint64_t id, std::uint64_t load)
        : line_(line), slot_(slot), id_(id), load_(load) {}
    Fare(const Fare&) = delete;
    Fare& operator=(const Fare&) = delete;
    ~Fare();

    // Nothing if it is lost.
    [[nodiscard]] std::optional<Bytes> ReadRequest() const;
    // False once its owner has gone on, or another carries it.
    bool Renew();
    // Its owner may look seldom, since another's will take it over if this carrier falls silent.
    void LetRelax();
    void Answer(ByteView reply);

   private:
    Line& line_;
    Slot& slot_;
    std::uint64_t id_;
    std::uint64_t load_;
  };

  // The requests of one kind that waited when it was made. What is taken from it is one load.
  class Choice {
   public:
    Choice(Line& line, Terms own);

    [[nodiscard]] std::uint64_t Weight() const;
    [[nodiscard]] std::uint64_t WeightIn(std::uint32_t lane) const;
    // Takes the lane's nearest, while they fit the room. Gives the room that is left.
    [[nodiscard]] std::uint64_t Take(std::uint32_t lane, std::uint64_t room, Fares& fares);

   private:
    struct Candidate {
      std::uint64_t distance = 0;
      std::uint64_t weight = 0;
      std::uint32_t lane = 0;
      std::uint64_t id = 0;
      Slot* slot = nullptr;
    };

    Line& line_;
    std::uint64_t load_;
    std::vector<Candidate> candidates_;  // The nearest first.
  };

  // It meets those who give the same name and sizes, and outlives its tickets and fares.
  Line(io::Loop& loop, std::string_view name, Sizes sizes);

  // Null if the line is full or the request too long. `make_request` is called only if need be.
  [[nodiscard]] std::unique_ptr<Ticket> Offer(Terms terms,
                                              const std::function<Bytes()>& make_request,
                                              Ticket::Listener listener);

 private:
  struct Memory;

  void OnRing();

  io::Loop& loop_;
  std::unique_ptr<io::Neighbours> neighbours_;
  Memory& memory_;
  ParcelRing requests_;
  ParcelRing replies_;
  boost::intrusive::list<Ticket, boost::intrusive::constant_time_size<false>> tickets_;
};

}  // namespace sluice::transfer
