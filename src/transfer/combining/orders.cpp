#include "transfer/combining/orders.h"

#include <algorithm>
#include <bitset>

#include <boost/unordered/unordered_flat_map.hpp>

namespace sluice::transfer {

std::uint64_t WeightOf(const GetJob& job) {
  // About as many bytes as a carrier passes on in the time that it spends on one of these.
  constexpr std::uint64_t kRunWeight = 128;
  constexpr std::uint64_t kFragmentWeight = 64;
  std::uint64_t listing = 0;
  for (const GetJob::Part& part : job.parts) {
    if (part.from >= part.end()) continue;
    listing += DivideUp(part.end() - part.from, part.source.run_bytes) * kRunWeight;
  }
  for (const Placement& put : job.puts) listing += put.nodes.size() * kFragmentWeight;
  return std::max(job.bytes(), listing);
}

Division Divide(const GetJob& job, std::uint32_t lanes) {
  std::vector<Share> shares(lanes);
  std::bitset<kMaxNodes> nodes;
  for (const GetJob::Part& part : job.parts) {
    const Placement& put = job.puts[part.put];
    const Striping& striping = put.striping;
    for (std::uint64_t from = part.from, end = part.end(); from < end;) {
      std::uint64_t to = end;
      NodeId node = 0;
      if (lanes > 1) {
        const std::uint64_t preceding = part.source.OffsetOf(from) / striping.fragment_bytes;
        const auto next = static_cast<std::int64_t>((preceding + 1) * striping.fragment_bytes);
        to = std::min(end, part.source.PositionsBefore(next));
        node = put.nodes[preceding / striping.data * striping.width() + preceding % striping.data];
        nodes.set(node % kMaxNodes);
      }
      Share& share = shares[node % lanes];
      share.lane = node % lanes;
      share.bytes += to - from;
      share.slices.push_back({&part, std::exchange(from, to), to});
    }
  }
  std::erase_if(shares, [](const Share& share) { return share.slices.empty(); });
  return {std::move(shares), nodes.count()};
}

Order OrderOf(const GetJob& job, const Share& share) {
  constexpr std::uint32_t kUnlisted = std::numeric_limits<std::uint32_t>::max();
  Order order{job.generation, {}, {}};
  std::vector<std::uint32_t> numbers(job.puts.size(), kUnlisted);
  for (const auto& [part, first, end] : share.slices) {
    std::uint32_t& put = numbers[part->put];
    if (put == kUnlisted) {
      put = order.puts.size();
      order.puts.push_back(job.puts[part->put]);
    }
    const std::uint64_t run_bytes = part->source.run_bytes;
    for (std::uint64_t from = first; from < end;) {
      const std::uint64_t bytes = std::min(run_bytes - from % run_bytes, end - from);
      order.runs.push_back({put, static_cast<std::uint64_t>(part->source.OffsetOf(from)),
                            static_cast<std::uint32_t>(bytes)});
      from += bytes;
    }
  }
  return order;
}

void Deliver(ByteView bytes, const Share& share) {
  for (const auto& [part, from, to] : share.slices) {
    geometry::Scatter(bytes.first(to - from), part->base, part->target, from);
    bytes = bytes.subspan(to - from);
  }
}

struct MergedOrders::Range {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  std::uint64_t at = 0;
};

MergedOrders::MergedOrders(std::vector<Order> orders, GrowingScratch& pool) {
  struct Wanted {
    std::uint64_t offset = 0;
    std::size_t piece = 0;
  };
  std::vector<std::vector<Wanted>> by_put;
  boost::unordered_flat_map<PutId, std::uint32_t> numbers;
  job_.generation = orders.front().generation;
  for (Order& order : orders) {
    std::vector<std::uint32_t> own_numbers;
    for (Placement& put : order.puts) {
      const auto [number, is_new] = numbers.try_emplace(put.put, job_.puts.size());
      if (is_new) job_.puts.push_back(std::move(put));
      own_numbers.push_back(number->second);
    }
    by_put.resize(job_.puts.size());
    firsts_.push_back(pieces_.size());
    for (const Order::Run& run : order.runs) {
      by_put[own_numbers.at(run.put)].push_back({run.offset, pieces_.size()});
      pieces_.push_back({.bytes = run.bytes});
    }
  }
  firsts_.push_back(pieces_.size());

  std::vector<Range> ranges;
  for (std::uint32_t put = 0; put < by_put.size(); ++put) {
    std::ranges::sort(by_put[put], {}, &Wanted::offset);
    ranges.clear();
    for (const auto& [offset, piece] : by_put[put]) {
      if (ranges.empty() || offset > ranges.back().offset + ranges.back().bytes) {
        ranges.push_back({offset});
      }
      Range& last = ranges.back();
      last.bytes = std::max(last.bytes, offset - last.offset + pieces_[piece].bytes);
    }
    AddParts(put, ranges);
    auto range = ranges.begin();
    for (const auto& [offset, piece] : by_put[put]) {
      if (offset > range->offset + range->bytes) ++range;
      pieces_[piece].at = range->at + offset - range->offset;
    }
  }
  image_ = pool.Take(image_bytes_);
  for (GetJob::Part& part : job_.parts) part.base = image_.bytes.data();
}

// Ranges of one length share a part, which a request names in a few bytes for each. Unless they are
// evenly spaced, a pattern needs them to be whole lengths apart.
void MergedOrders::AddParts(std::uint32_t put, std::span<Range> ranges) {
  using Alike = std::span<Range*>;
  const auto for_each_alike = [](Alike all, auto key, auto visit) {
    std::ranges::sort(all, {}, [&](Range* range) { return std::pair(key(range), range); });
    while (!all.empty()) {
      const Alike alike = std::ranges::equal_range(all, key(all.front()), {}, key);
      visit(alike);
      all = all.subspan(alike.size());
    }
  };
  const auto add = [&](Alike alike, geometry::Strided source) {
    const geometry::Strided target{static_cast<std::int64_t>(image_bytes_), source.bytes()};
    job_.parts.push_back({.put = put, .source = std::move(source), .target = target});
    for (Range* range : alike) range->at = std::exchange(image_bytes_, image_bytes_ + range->bytes);
  };
  const auto add_picks = [&](Alike alike) {
    const auto [offset, bytes, at] = *alike.front();
    std::vector<std::int64_t> picks;
    for (const Range* range : alike)
      picks.push_back(static_cast<std::int64_t>((range->offset - offset) / bytes));
    geometry::Strided source{static_cast<std::int64_t>(offset), bytes};
    source.Repeat(geometry::Choice::Of(geometry::Picks(std::move(picks))),
                  static_cast<std::int64_t>(bytes));
    add(alike, std::move(source));
  };
  const auto add_length = [&](Alike alike) {
    const auto [offset, bytes, at] = *alike.front();
    const std::uint64_t step = alike[alike.size() > 1 ? 1 : 0]->offset - offset;
    const auto uneven = [&](Range* one, Range* next) { return next->offset - one->offset != step; };
    if (std::ranges::adjacent_find(alike, uneven) != alike.end()) {
      return for_each_alike(
          alike, [](Range* range) { return range->offset % range->bytes; }, add_picks);
    }
    geometry::Strided source{static_cast<std::int64_t>(offset), bytes};
    source.Repeat({.count = alike.size()}, static_cast<std::int64_t>(step));
    add(alike, std::move(source));
  };
  std::vector<Range*> all;
  all.reserve(ranges.size());
  for (Range& range : ranges) all.push_back(&range);
  for_each_alike(
      all, [](Range* range) { return range->bytes; }, add_length);
}

std::span<const MergedOrders::Piece> MergedOrders::PiecesOf(std::size_t order) const {
  return std::span(pieces_).subspan(firsts_[order], firsts_[order + 1] - firsts_[order]);
}

std::uint64_t MergedOrders::BytesOf(std::size_t order) const {
  std::uint64_t bytes = 0;
  for (const Piece& piece : PiecesOf(order)) bytes += piece.bytes;
  return bytes;
}

void MergedOrders::Gather(std::size_t order, ByteSpan into) const {
  const ByteView image = image_.bytes;
  auto next = into.begin();
  for (const auto& [at, bytes] : PiecesOf(order)) {
    next = std::ranges::copy(image.subspan(at, bytes), next).out;
  }
}

}  // namespace sluice::transfer
