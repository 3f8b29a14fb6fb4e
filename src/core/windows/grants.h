// Deals memory out to the streams' windows, and says what is left for a step.
//
// A stream is *allowed* as much of its window as the cluster would hold if it had no backlog, and
// backlogs leave all of that. What is allowed is *granted* once memory is really free for it, and
// only another stream's needed step takes a grant, down to the floor. So a window that has to wait
// holds up backlogs alone.
#pragma once

#include <vector>

#include "core/cluster/room.h"
#include "core/records/state.h"
#include "core/windows/window.h"

namespace sluice::core {

// As of its construction, which walks all streams.
class Grants {
 public:
  explicit Grants(const State& state);

  // The most that a waiting step may have of `free`: in its stream's window,
  [[nodiscard]] std::int64_t InWindow(const StagedStep& staged, const Room& free) const;
  // and beyond it, in what the other windows leave.
  [[nodiscard]] std::int64_t BeyondWindow(const StagedStep& staged, std::int64_t need,
                                          const Room& free) const;
  // The most that a needed step may have, also under its caps. It leaves other streams only their
  // floors, or all their grants if its own stream is new.
  [[nodiscard]] std::int64_t BesideFloors(const StagedStep& staged, const Room& free,
                                          Margins margins) const;
  // The most that its stream may hold behind a waiting step that will need `skipped`.
  [[nodiscard]] std::int64_t BehindSkipped(const StagedStep& staged, std::int64_t skipped) const;
  // What all windows and the reserve for a lost host leave.
  [[nodiscard]] std::int64_t BeyondWindows(const Room& free) const;
  // The quota under which a waiting step cannot have `need`, if there is one.
  [[nodiscard]] const std::string* QuotaThatHolds(const StagedStep& staged,
                                                  std::int64_t need) const;
  // Whether its stream has declared a window, and cannot start until all of that is granted.
  [[nodiscard]] bool AwaitsDeclaredWindow(const StagedStep& staged) const;
  // Whether it has room that its stream's window has no place for.
  [[nodiscard]] bool IsBeyondWindow(const StagedStep& staged) const;
  // The empty part of what the stream is allowed.
  [[nodiscard]] std::int64_t OwedTo(std::string_view stream) const;
  // What is kept for the next step of each stream that has at most one step out of memory.
  [[nodiscard]] std::int64_t KeptForNextSteps() const;

  // The step has been admitted with so much.
  void Take(const StagedStep& staged, std::int64_t bytes);
  // Stores the grants, which the next deal then honours before it makes new ones.
  void Record(State& state) const;

 private:
  // Of a stream, of the streams under a quota, or of all.
  struct Sums {
    std::int64_t allowed = 0;
    std::int64_t owed = 0;          // The part of that which is empty,
    std::int64_t owed_to_gaps = 0;  // some of it for gaps,
    std::int64_t kept = 0;          // the part of that which is granted,
    std::int64_t firm = 0;          // and the part of that which is no guess.
    std::int64_t floors = 0;        // Of the streams that have not ended.
    std::int64_t kept_for_floors = 0;
    std::int64_t floors_lack =
        0;  // What is owed to the floors of streams that have begun, and not kept.
    std::int64_t margins_kept = 0;  // Among `kept_for_floors`, as they were dealt,
    std::int64_t margins_owed = 0;  // and among that and `floors_lack`.
    std::int64_t headroom = 0;      // See Window.
    std::int64_t unknown = 0;       // How many streams have steps of unknown size.
    // Window's, of the streams that have a floor, and the parts of those that are empty.
    std::int64_t least = 0;
    std::int64_t least_empty = 0;
    std::int64_t usual = 0;
    std::int64_t usual_empty = 0;
  };
  struct Guesses {
    std::int64_t larger = 0;   // Steps as large as any before.
    std::int64_t unknown = 0;  // First steps.
  };
  struct Cap {
    const std::string* pattern = nullptr;
    std::int64_t bytes = 0;
    std::int64_t held = 0;
    std::int64_t borrowed = 0;  // For records. That holds up only backlogs.
    Sums sums{};
  };
  struct Holder {
    std::string_view name;
    const Stream* stream = nullptr;
    Window window;
    Sums sums{};
    boost::container::small_vector<std::size_t, 1> caps{};
    bool is_new = false;
    bool cut_short = false;  // During a pass: one part was left out, and so are the later ones.
  };
  struct Request {
    Holder* holder = nullptr;
    Window::Part part;
    std::int64_t place = 0;  // The steps that come before it in its window.
    bool granted = false;    // In part at least, by the last deal.
    std::int64_t kept = 0;
  };

  void FindCaps();
  void FindWindows();
  [[nodiscard]] std::vector<Request> RequestsInOrder();
  void Allow(std::vector<Request>& requests);
  void Grant(std::vector<Request>& requests);
  void SumLeanNeeds();
  void Add(Holder& holder, std::int64_t Sums::*sum, std::int64_t bytes);
  [[nodiscard]] static bool IsForRunningFloor(const Request& request);
  [[nodiscard]] std::size_t PlaceOf(std::string_view stream) const;
  [[nodiscard]] const Holder& HolderOf(const StagedStep& staged) const;
  // Memory holds a step of every stream only with the reserve for a lost host.
  [[nodiscard]] bool FirstsNeedReserve() const { return firsts_.bytes > empty_.safe; }
  // What a backlog leaves of so much room, for steps that other streams may yet have.
  [[nodiscard]] Guesses GuessesFor(const StagedStep& staged, std::int64_t need, const Sums& sums,
                                   std::int64_t loans, std::int64_t room) const;
  // What a backlog leaves for the largest steps of the other streams in these sums. It
  // is nothing unless so much room holds the floors of all at that size.
  [[nodiscard]] std::int64_t ForLargestSteps(const StagedStep& staged, const Sums& sums,
                                             std::int64_t room) const;
  [[nodiscard]] std::int64_t SlackBeside(std::int64_t others) const;
  [[nodiscard]] std::int64_t GapInReserve(const Holder& holder) const;
  [[nodiscard]] std::int64_t KeptFromStep(const StagedStep& staged) const;
  [[nodiscard]] std::int64_t LeftUnder(const Cap& cap, const StagedStep& staged,
                                       std::int64_t need) const;

  const State& state_;
  std::vector<Holder> holders_;  // Every stream, by name.
  std::vector<Cap> caps_;
  Sums all_;
  Window::Part firsts_;  // The first part of every window, together.
  Room empty_;           // Of the cluster with no step.
  Room free_;
  std::int64_t for_repair_;
  // Sums of the windows' own. No stream's bytes may fill these, and no cap counts them.
  std::int64_t loans_ = 0;
  std::int64_t largest_loans_ = 0;
};

// How much the node may be taking over at once of what was evicted, if it has no flash for that. No
// reserve was kept for it, so it leaves the node's part of all that is promised or needed next.
[[nodiscard]] std::uint64_t RoomToAdoptEvicted(const State& state, NodeId node);

}  // namespace sluice::core
