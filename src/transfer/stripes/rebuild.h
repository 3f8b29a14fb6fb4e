// Gets a range of one fragment by whatever means remain, or proves it lost.
#pragma once

#include <functional>
#include <list>

#include <boost/container/static_vector.hpp>

#include "transfer/stripes/checked_read.h"
#include "transfer/stripes/erasure_code.h"

namespace sluice::transfer {

// For a placement from a peer.
[[nodiscard]] Status CheckPlacement(const Placement& placement);

// Whether the fragment's node is slow, and enough of the rest of its stripe is on good nodes.
[[nodiscard]] bool QuickerFromParity(const Links& links, const Placement& placement,
                                     std::uint32_t fragment);

// Asks the most promising set of nodes, then the next, until one set delivers or none is left. That
// is a round. A round that finds too much absent is repeated: fragments move, and only two rounds
// show that they were all absent at one time. It stops waiting for a doubtful node as soon as there
// is a more promising set, and meanwhile gives nodes that failed it another try.
class Rebuild {
 public:
  // May destroy the Rebuild, and may be called from inside Start.
  using Done = std::function<void(Status)>;

  // Fills `out` from `offset`, a block boundary, in the fragment.
  Rebuild(Context& context, Job& job, const StripedFragment& fragment, std::uint32_t offset,
          ByteSpan out);
  Rebuild(Context& context, Job& job, Generation generation, const Placement& placement,
          std::uint32_t fragment, std::uint32_t offset, ByteSpan out)
      : Rebuild(context, job, StripedFragment::Of(generation, placement, fragment), offset, out) {}

  // From then on only the selection is rebuilt, from the same selection of the other fragments,
  // and into `out`. False, with no effect, if one of them ends within the range.
  [[nodiscard]] bool NarrowTo(wire::ReadSelection selection, ByteSpan out);

  // The bytes that it may have in flight.
  [[nodiscard]] std::uint64_t cost() const { return out_.size() * data_; }

  // Takes account of a failed read of the fragment itself, which the caller tried first.
  void NoteFailure(const Answer& answer) { Note(columns_[target_], answer); }
  void MarkAsRepair() { for_repair_ = true; }
  void Start(Done done);

  // Called for each fragment that is found absent. It must not destroy this.
  std::function<void()> on_absent;

 private:
  static constexpr std::size_t kMaxWidth = kMaxDataFragments + kMaxParityFragments;
  using ColumnNumbers = boost::container::static_vector<std::uint32_t, kMaxWidth>;

  // What this round has shown.
  struct Findings {
    bool delivered = false;
    bool ruled_out = false;
    int failures = 0;
    Instant failed_at;
    std::optional<Incarnation> absent_from;
  };
  struct Column {
    NodeId node = kNoNode;
    std::uint32_t length = 0;          // To read. 0: the range is all zeros here.
    bool last_resort = false;          // It was not in good standing when last asked.
    std::uint64_t replies_before = 0;  // From its node, when it was asked.
    bool awaited = false;
    Findings now{};
    std::optional<Incarnation> was_absent_from{};  // in the round before
  };

  void Advance();
  [[nodiscard]] Standing StandingOf(std::uint32_t column) const;
  [[nodiscard]] ColumnNumbers Candidates();
  void Ask(const ColumnNumbers& sources, const Weights& weights, bool sufficient);
  void ReconsiderLater();
  [[nodiscard]] bool BetterSetExists();
  void Forgive();
  void Note(Column& column, const Answer& answer);
  void EndRound();
  void Finish(Status status);

  Context& context_;
  Job& job_;
  std::uint32_t data_;  // columns
  FragmentId stripe_start_;
  std::uint32_t target_;  // column
  std::uint32_t offset_;
  ByteSpan out_;
  std::optional<wire::ReadSelection> selection_;
  bool for_repair_ = false;
  Done done_;

  boost::container::static_vector<Column, kMaxWidth> columns_;
  int round_ = 1;
  std::list<CheckedRead> reads_;
  std::size_t awaited_ = 0;
  WeightedSum sum_;
  bool sum_is_good_ = false;
  std::optional<io::Lifetime> reconsidering_;
};

}  // namespace sluice::transfer
