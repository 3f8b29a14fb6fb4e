// Asking the parts of one directory, wherever they are. Clients ask bands, and bands ask shares.
#pragma once

#include <functional>

#include "directory/cells.h"
#include "io/coroutine.h"
#include "transfer/jobs/transfer.h"

namespace sluice::directory {

// It outlives its coroutines, as must all that they are given by reference.
class Enquiry {
 public:
  Enquiry(transfer::DataPath& path, Subject subject, Question::Of of)
      : path_(path), subject_(std::move(subject)), of_(of) {}

  [[nodiscard]] std::uint32_t parts() const { return subject_.parts; }

  // If a node cannot answer, a few others are asked.
  io::Coroutine<Result<Answer>> Ask(std::uint32_t part, Question::For what) const;
  // Gives `take` all that the part has of those cells that lie in a band, a page at a time.
  io::Coroutine<Status> Collect(std::uint32_t part, const Numbering& numbering, Cells cells,
                                std::uint32_t band, std::function<Status(Excerpt)> take) const;
  // Does so for every part, many at once, from `first` on. It ends at the first error.
  io::Coroutine<Status> ForEachPart(
      std::uint32_t first, std::function<io::Coroutine<Status>(std::uint32_t part)> task) const;

 private:
  io::Coroutine<Result<Answer>> Put(Question question) const;

  transfer::DataPath& path_;
  const Subject subject_;
  const Question::Of of_;
};

}  // namespace sluice::directory
