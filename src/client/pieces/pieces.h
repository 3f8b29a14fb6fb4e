// From the caller's pieces to what the ledger and the data path need.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/plan.h"
#include "transfer/jobs/transfer.h"

namespace sluice::client {

// A valid declaration, with its digest and its arrays by name.
class Schema {
 public:
  [[nodiscard]] static Result<std::shared_ptr<const Schema>> Of(Declaration declaration);

  [[nodiscard]] const Declaration& declaration() const { return declaration_; }
  [[nodiscard]] const Digest& digest() const { return digest_; }
  [[nodiscard]] bool has_shared() const { return has_shared_; }
  [[nodiscard]] bool has_fixed() const { return has_fixed_; }
  // kNoSuchArray if there is none.
  [[nodiscard]] Result<std::uint32_t> Find(const std::string& array) const;

 private:
  Declaration declaration_;
  Digest digest_;
  bool has_shared_ = false;
  bool has_fixed_ = false;
  boost::unordered_flat_map<std::string, std::uint32_t> arrays_;
};

// A piece in the caller's list, with the number of its array.
template <class P>
struct Numbered {
  std::uint32_t array = 0;
  const P* piece = nullptr;
};

// What its holes read as. That of text is NUL, whether or not its declaration says so.
[[nodiscard]] ByteView FillOf(const ArraySpec& array);
// The declaration that differs only in whether it says so. Null if it has no text, or fixed text.
[[nodiscard]] std::shared_ptr<const Schema> WithOtherFillOfText(const Schema& schema);

// The error names the array.
[[nodiscard]] Status CheckInside(const Box& box, const ArraySpec& array);

// Gives the number of its array.
[[nodiscard]] Result<std::uint32_t> CheckSource(const Schema& schema, const Source& piece);

// The pieces without the empty ones, by array and then by place, so that the order in which they
// were given makes no difference.
template <class P>
[[nodiscard]] Result<std::vector<Numbered<P>>> CheckPieces(const Schema& schema,
                                                           const std::vector<P>& pieces);

// Moves the pieces that are `wanted` to a list of their own. Both keep their order.
template <class P, class Wanted>
std::vector<Numbered<P>> TakeOut(std::vector<Numbered<P>>& pieces, Wanted wanted) {
  std::vector<Numbered<P>> taken;
  std::ranges::copy_if(pieces, std::back_inserter(taken), wanted);
  if (!taken.empty()) std::erase_if(pieces, wanted);
  return taken;
}

// Checked pieces that have no index list.
template <class P>
struct Arranged {
  core::Layout layout;
  std::vector<const P*> pieces;  // One for each array of each patch.
};

template <class P>
[[nodiscard]] Arranged<P> Arrange(std::span<const Numbered<P>> pieces);

// What is stored of the piece's memory at `pattern`, with the precision that the array declares.
[[nodiscard]] transfer::PutJob::Part StoredPart(const Source& piece, const ArraySpec& array,
                                                geometry::Strided pattern);
// Of a piece with no index list.
[[nodiscard]] transfer::PutJob::Part StoredPart(const Source& piece, const ArraySpec& array);

// A plan's own, or those of the earlier one that it repeats.
using Matches = std::span<const core::Plan::Match>;

// A node's plan decides where this process reads and writes, so it is checked. Safe on any plan.
[[nodiscard]] Status CheckPlan(const Schema& schema, const core::Layout& wanted,
                               const core::Plan& plan, Matches matches);

// Writes one element all over a pattern.
void Fill(std::byte* base, const geometry::Strided& pattern, ByteView element,
          const geometry::Scatterer& out);

// Writes the fill value into the targets' holes, and returns the job that reads the rest.
[[nodiscard]] Result<transfer::GetJob> PrepareGet(const Schema& schema,
                                                  const Arranged<Target>& targets,
                                                  const core::Plan& plan, Matches matches);

}  // namespace sluice::client
