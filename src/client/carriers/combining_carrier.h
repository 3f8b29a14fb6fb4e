// Carries a host's small puts together while they queue. See journal/combined-puts.md.
//
// A put that has waited a while for its turn leaves its bytes and its commit for its neighbours.
// One whose turn comes takes theirs, and stores and commits them with its own, as one batch. That
// is only ever good news: a put that it does not save goes alone, and has its errors there.
#pragma once

#include "client/carriers/direct_carrier.h"
#include "transfer/combining/hold.h"
#include "transfer/combining/line.h"

namespace sluice::client {

class CombiningCarrier final : public Carrier {
 public:
  struct Counts {
    std::size_t carrying = 0;  // Of its neighbours' puts, just now.
    std::uint64_t rides = 0;   // Its own that a neighbour has saved.
  };

  explicit CombiningCarrier(Liaison& liaison) : liaison_(liaison), direct_(liaison) {}

  Steps<void> Put(Tries& tries, PreparedPut put) override;
  Steps<std::vector<core::Unaccepted>> PutBatch(Tries& tries, PreparedBatch batch) override {
    return direct_.PutBatch(tries, std::move(batch));
  }
  Steps<void> Get(Tries& tries, transfer::GetJob job, LogIndex& index) override {
    return direct_.Get(tries, std::move(job), index);
  }

  [[nodiscard]] const Counts& counts() const { return counts_; }

 private:
  class Journey;
  struct Meeting {
    Meeting(io::Loop& loop, const std::string& name, std::uint64_t unit);

    transfer::Line line;
    transfer::Hold hold;
  };

  [[nodiscard]] bool MayHaveCompany(const Tries& tries, const PreparedPut& put) const;
  Steps<void> PutInCompany(Tries& tries, PreparedPut put);
  // All sizes are multiples of this, so that they shrink with a cluster's fragments.
  [[nodiscard]] std::uint64_t unit() const;
  // It is joined when a put has first waited long. Null if there is no memory for that.
  [[nodiscard]] Meeting* Meet();

  Liaison& liaison_;
  DirectCarrier direct_;
  std::optional<Meeting> meeting_;
  Counts counts_;
  bool is_under_way_ = false;  // It has one berth, and so one put at a time that may have company.
  // What its earlier puts have shown.
  int puts_to_expect_wait_ = 0;
  bool has_carried_ = false;
  int puts_to_go_alone_ = 0;
  int next_puts_to_go_alone_ = 0;
};

}  // namespace sluice::client
