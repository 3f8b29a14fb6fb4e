// Divides a transfer into sections, which separate data paths can move at the same time.
#pragma once

#include <optional>
#include <vector>

#include "transfer/jobs/transfer.h"

namespace sluice::transfer {

// At most `count` gets, of about equal bytes, that together do the job. Each takes neighbouring
// parts of few puts, so that hardly a fragment is read by two.
[[nodiscard]] std::vector<GetJob> Divide(const GetJob& job, std::size_t count);

// At most `count` runs of one try's stripes, from stripe `from` on. None of them reports that it is
// abandoned.
[[nodiscard]] std::vector<PutJob> Divide(const PutJob& job, PutId put, const Striping& striping,
                                         std::size_t count, std::uint64_t from = 0);

// What DataPath::Put returns, if that runs on one thread.
class DivisiblePut {
 public:
  virtual ~DivisiblePut() = default;

  // Makes it the first of `count` sections of the stripes that it has yet to begin, and gives the
  // rest, whose try is then the caller's to abandon. Nothing if it has no try, or too little of one
  // is left.
  [[nodiscard]] virtual std::optional<PutJob::Section> HandOver(std::size_t count) = 0;
};

// Adds one stored section to the others. Fails if a node restarted between them, since it may
// have lost what it took before.
[[nodiscard]] Status Join(StoredPut& others, const StoredPut& section);

}  // namespace sluice::transfer
