// From the caller's pieces to what the ledger and the data path need.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/plan.h"
#include "transfer/transfer.h"

namespace sluice::client {

// A valid declaration, with its digest and its arrays by name.
class Schema {
 public:
  [[nodiscard]] static Result<std::shared_ptr<const Schema>> Of(Declaration declaration);

  [[nodiscard]] const Declaration& declaration() const { return declaration_; }
  [[nodiscard]] const Digest& digest() const { return digest_; }
  // kNoSuchArray if there is none.
  [[nodiscard]] Result<std::uint32_t> Find(const std::string& array) const;

 private:
  Declaration declaration_;
  Digest digest_;
  boost::unordered_flat_map<std::string, std::uint32_t> arrays_;
};

// Checked pieces without the empty ones, by array and then by place, so that the order in which
// they were given makes no difference. It points into the caller's list.
template <class P>
struct Arranged {
  core::Layout layout;
  std::vector<const P*> pieces;  // One for each array of each patch.
};

template <class P>
[[nodiscard]] Result<Arranged<P>> Arrange(const Schema& schema, const std::vector<P>& pieces);

[[nodiscard]] std::vector<transfer::PutJob::Part> PartsOf(const Arranged<Source>& sources);

// A plan's own, or those of the earlier one that it repeats.
using Matches = std::span<const core::Plan::Match>;

// A node's plan decides where this process reads and writes, so it is checked. Safe on any plan.
[[nodiscard]] Status CheckPlan(const Schema& schema, const core::Layout& wanted,
                               const core::Plan& plan, Matches matches);

// Writes the fill value into the targets' holes, and returns the job that reads the rest.
[[nodiscard]] Result<transfer::GetJob> PrepareGet(const Schema& schema,
                                                  const Arranged<Target>& targets,
                                                  const core::Plan& plan, Matches matches);

}  // namespace sluice::client
