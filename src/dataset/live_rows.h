// A stream's complete steps, as an observer reads them.
#pragma once

#include <map>
#include <mutex>

#include "base/basics.h"
#include "sluice/client.h"

namespace sluice::dataset {

class LiveRows {
 public:
  LiveRows(Client client, std::string stream, Timeout timeout)
      : client_(std::move(client)), stream_(std::move(stream)), timeout_(timeout) {}

  // That very step. kAlreadyFreed if the cluster no longer has it.
  [[nodiscard]] Result<OpenStep> Open(Step step, std::uint64_t fingerprint) const;
  [[nodiscard]] Result<bool> Has(Step step, std::uint64_t fingerprint) const;
  // What nobody put becomes `mark`. With none, holes are as in a get.
  [[nodiscard]] Status Get(const OpenStep& step, const Target& piece, const ArraySpec& array,
                           ByteView mark) const;
  // Holes become `mark`, whatever the array declares. Gives the other parts of the piece.
  [[nodiscard]] Result<std::vector<Target>> GetAroundHoles(const OpenStep& step,
                                                           const Target& piece,
                                                           ByteView mark) const;

 private:
  const Client client_;
  const std::string stream_;
  const Timeout timeout_;
  mutable std::mutex mutex_;
  mutable std::map<Step, OpenStep> opened_;
};

// Whether a get that succeeds has given what LiveRows::Get would.
[[nodiscard]] bool PlainGetServes(const ArraySpec& array, ByteView mark);
[[nodiscard]] bool IsGone(const Error& error);

}  // namespace sluice::dataset
