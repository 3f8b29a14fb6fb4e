#include "transfer/stripes/rebuild.h"

#include <algorithm>

#include "base/periods.h"

namespace sluice::transfer {
namespace {

constexpr int kMaxRounds = 3;
// For a node that keeps answering pings and failing reads.
constexpr int kMaxTimesUnreached = 3;
// Of the pause before another try. The longest outlasts any wait for a silent node.
constexpr int kMostDoublings = 9;

}  // namespace

Status CheckPlacement(const Placement& placement) {
  if (placement.Valid()) return {};
  return Fail(Code::kSystem, "the placement of a put of {} bytes is malformed",
              placement.striping.bytes);
}

bool QuickerFromParity(const Links& links, const Placement& placement, std::uint32_t fragment) {
  const std::uint32_t width = placement.striping.width();
  const auto stripe = std::span(placement.nodes).subspan(fragment - fragment % width, width);
  const auto good = [&](NodeId node) {
    return node == kNoNode || links.StandingOf(node) == Standing::kGood;
  };
  return !good(placement.nodes[fragment]) &&
         std::cmp_greater_equal(std::ranges::count_if(stripe, good), placement.striping.data);
}

Rebuild::Rebuild(Context& context, Job& job, const StripedFragment& fragment, std::uint32_t offset,
                 ByteSpan out)
    : context_(context),
      job_(job),
      data_(fragment.data),
      stripe_start_{fragment.id.generation, fragment.id.put, fragment.id.index - fragment.column()},
      target_(fragment.column()),
      offset_(offset),
      out_(out) {
  const std::uint32_t end = RoundUp(offset + out.size(), kBlockBytes);
  for (const auto [node, length] : fragment.columns) {
    columns_.push_back({node, std::clamp(length, offset, end) - offset});
  }
}

bool Rebuild::NarrowTo(wire::ReadSelection selection, ByteSpan out) {
  const auto ends_within = [this](const Column& column) {
    return column.length > 0 && column.length < out_.size();
  };
  if (std::ranges::any_of(columns_, ends_within)) return false;
  out_ = out;
  selection_ = std::move(selection);
  return true;
}

void Rebuild::Start(Done done) {
  done_ = std::move(done);
  Advance();
}

void Rebuild::Advance() {
  ColumnNumbers others = Candidates();
  const bool sufficient = others.size() >= data_;
  if (sufficient) others.resize(data_);
  if (!columns_[target_].now.ruled_out &&
      (!sufficient || StandingOf(target_) <= StandingOf(others.back()))) {
    return Ask({target_}, {1}, true);
  }
  if (sufficient) return Ask(others, WeightsToRebuild(target_, {others.data(), data_}), true);

  // Too few are left, but what they say may yet tell "lost" from "unreachable".
  ColumnNumbers unheard;
  std::ranges::copy_if(others, std::back_inserter(unheard), [this](std::uint32_t column) {
    return columns_[column].length > 0 && !columns_[column].now.delivered;
  });
  if (unheard.empty()) return EndRound();
  Ask(unheard, Weights(unheard.size(), 0), false);
}

Standing Rebuild::StandingOf(std::uint32_t column) const {
  if (columns_[column].length == 0) return Standing::kGood;
  return context_.links.StandingOf(columns_[column].node);
}

// The other columns that may yet deliver, best first.
Rebuild::ColumnNumbers Rebuild::Candidates() {
  ColumnNumbers candidates;
  for (std::uint32_t column = 0; column < columns_.size(); ++column) {
    Findings& findings = columns_[column].now;
    if (StandingOf(column) == Standing::kRemoved) findings.absent_from = Incarnation{};
    if (StandingOf(column) >= Standing::kUnknown) findings.ruled_out = true;
    if (column != target_ && !findings.ruled_out) candidates.push_back(column);
  }
  std::ranges::sort(candidates, {},
                    [this](std::uint32_t column) { return std::pair(StandingOf(column), column); });
  return candidates;
}

void Rebuild::Ask(const ColumnNumbers& sources, const Weights& weights, bool sufficient) {
  reads_.clear();
  awaited_ = 0;
  reconsidering_.reset();
  for (Column& column : columns_) column.awaited = false;
  sum_ = WeightedSum(out_);
  sum_is_good_ = sufficient;
  for (std::size_t i = 0; i < sources.size(); ++i) {
    Column& column = columns_[sources[i]];
    if (column.length == 0) continue;
    column.last_resort = StandingOf(sources[i]) > Standing::kSilent;
    column.replies_before = context_.links.RepliesFrom(column.node);
    wire::ReadBlocks request{stripe_start_, offset_, column.length, for_repair_};
    request.fragment.index += sources[i];
    const auto on_read = [this, &column, weight = weights[i]](const Answer& answer,
                                                              ByteView bytes) {
      column.awaited = false;
      Note(column, answer);
      sum_is_good_ = sum_is_good_ && Succeeded(answer);
      if (sum_is_good_) sum_.Add(weight, bytes);
      if (--awaited_ > 0) return;
      sum_is_good_ ? Finish({}) : Advance();
    };
    ++awaited_;
    column.awaited = true;
    if (selection_) selection_->fragment = request.fragment;
    CheckedRead& read =
        selection_ ? reads_.emplace_back(context_, job_, column.node, *selection_, on_read)
                   : reads_.emplace_back(context_, job_, column.node, request, ByteSpan(), on_read);
    read.on_shunned = [this] { ReconsiderLater(); };
    if (StandingOf(sources[i]) != Standing::kGood) ReconsiderLater();
  }
}

void Rebuild::ReconsiderLater() {
  context_.loop.After(kTickPeriod, reconsidering_.emplace().Guard([this] {
    BetterSetExists() ? Advance() : ReconsiderLater();
  }));
}

bool Rebuild::BetterSetExists() {
  Standing awaited = Standing::kGood;
  for (std::uint32_t column = 0; column < columns_.size(); ++column) {
    if (columns_[column].awaited) awaited = std::max(awaited, StandingOf(column));
  }
  if (awaited > Standing::kSlow) Forgive();
  const ColumnNumbers others = Candidates();
  return (!columns_[target_].now.ruled_out && StandingOf(target_) < awaited) ||
         (others.size() >= data_ && StandingOf(others[data_ - 1]) < awaited);
}

// A node that was restarting or short of memory may well deliver before a silent one returns.
void Rebuild::Forgive() {
  for (std::uint32_t column = 0; column < columns_.size(); ++column) {
    Findings& findings = columns_[column].now;
    const Duration pause = kTickPeriod * (1 << std::min(findings.failures, kMostDoublings));
    if (!findings.absent_from && StandingOf(column) <= Standing::kSlow &&
        context_.loop.Now() >= findings.failed_at + pause) {
      findings.ruled_out = false;
    }
  }
}

void Rebuild::Note(Column& column, const Answer& answer) {
  Findings& findings = column.now;
  if (Succeeded(answer)) {
    findings.delivered = true;
    return;
  }
  ++findings.failures;
  findings.failed_at = context_.loop.Now();
  if (answer) {
    findings.ruled_out = true;
    if (answer->outcome == wire::DataOutcome::kAbsent) {
      findings.absent_from = answer->from.incarnation;
      if (on_absent) on_absent();
    }
  } else {
    // Any reply since then has ended the long patience that a last resort is given.
    const bool silent = context_.links.RepliesFrom(column.node) == column.replies_before;
    findings.ruled_out = (column.last_resort && silent) || findings.failures >= kMaxTimesUnreached;
  }
}

void Rebuild::EndRound() {
  std::vector<NodeId> failed;
  std::vector<NodeId> absent_twice;
  std::size_t absent = 0;
  for (Column& column : columns_) {
    const Findings findings = std::exchange(column.now, {});
    if (findings.ruled_out) failed.push_back(column.node);
    if (findings.absent_from) ++absent;
    if (findings.absent_from && findings.absent_from == column.was_absent_from) {
      absent_twice.push_back(column.node);
    }
    column.was_absent_from = findings.absent_from;
  }
  const std::size_t parity = columns_.size() - data_;
  if (absent_twice.size() > parity) {
    return Finish(Fail(Code::kDataLost,
                       "data is lost: a stripe may lose {} of its fragments, and is gone from {}",
                       parity, DescribeAll(context_.links, absent_twice)));
  }
  if (absent > parity && ++round_ <= kMaxRounds) return Advance();
  Finish(Fail(Code::kUnavailable, "too much of a stripe cannot be read now, on {}",
              DescribeAll(context_.links, failed)));
}

void Rebuild::Finish(Status status) {
  reconsidering_.reset();
  std::exchange(done_, nullptr)(std::move(status));
}

}  // namespace sluice::transfer
