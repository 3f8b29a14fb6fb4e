#include "layer/shares.h"

#include <cstring>
#include <ranges>

#include "settings/journal_file.h"

namespace sluice::netcdf {
namespace {

constexpr std::uint64_t kMostCopiedBytes = 1024;
constexpr std::uint64_t kLastRecord = UINT32_MAX;
constexpr std::uint64_t kMostGatheredRuns = 1U << 18U;
constexpr std::size_t kMostKnownSets = 1024;

// A bijection that spreads each bit over all others.
std::uint64_t Stirred(std::uint64_t word) {
  for (int round = 0; round < 3; ++round) word = (word ^ word >> 32U) * 0xd6e8feb86659fd93U;
  return word ^ word >> 32U;
}

// Adds a term for each element, which depends on its place and its value.
void AddTerms(std::size_t id, const Variable& variable, const Box& box, ByteView values,
              std::span<std::uint64_t, 2> sum) {
  const std::size_t width = SizeOf(variable.dtype);
  const std::uint64_t origin = HashOf(id);
  const std::size_t axes = variable.shape.size();
  ForEachRun(variable.shape, {{box.start.data(), axes}, {box.count.data(), axes}},
             [&](std::size_t at, std::size_t done, std::size_t run) {
               for (std::size_t i = 0; i < run; ++i) {
                 std::uint64_t value = 0;
                 std::memcpy(&value, &values[(done + i) * width], width);
                 const std::uint64_t term = Stirred(Stirred(origin + at + i) ^ value);
                 sum[0] += term;
                 sum[1] += Stirred(term);
               }
             });
}

}  // namespace

bool Shares::IsSpread(const Variable& variable) const {
  return !keeps_all_ && variable.bytes() > kMostCopiedBytes;
}

// ---- This rank's writes

bool Shares::Write(std::uint64_t record, std::size_t id, const Variable& variable, Slab slab,
                   Memory<const std::byte> from, Timing timing) {
  has_written_ = true;
  if (IsSpread(variable)) {
    Part& part = Begun(record, id);
    if (timing.ticket == 0) {
      NoteUntold(record, part);
    } else {
      posted_[timing.ticket].spread.emplace(record, id);
    }
    return part.scatter.Write(variable, slab, from, timing.ticket);
  }
  SharedWrite write{record,
                    id,
                    {slab.start.begin(), slab.start.end()},
                    {slab.count.begin(), slab.count.end()},
                    {slab.stride.begin(), slab.stride.end()},
                    Bytes(slab.elements() * SizeOf(variable.dtype))};
  const bool fits =
      Convert(from, {write.values.data(), variable.dtype}, slab.elements(), variable.fill);
  if (timing.ticket == 0) {
    NoteUntold(std::move(write), timing.is_collective);
  } else {
    posted_[timing.ticket].small.push_back(std::move(write));
  }
  return fits;
}

void Shares::NoteFixedWrite(std::size_t id, std::vector<Run> runs, Ticket ticket) {
  if (ticket != 0) {
    posted_[ticket].fixed.emplace_back(id, std::move(runs));
    return;
  }
  has_fixed_news_ = true;
  std::ranges::copy(runs, std::back_inserter(fixed_runs_[id]));
}

void Shares::Complete(Timing timing) {
  auto posted = posted_.extract(timing.ticket);
  if (!posted) return;
  for (SharedWrite& write : posted.mapped().small)
    NoteUntold(std::move(write), timing.is_collective);
  // If the record has left meanwhile, the part is new, and the exchange finds the write late.
  for (const auto& [record, id] : posted.mapped().spread) {
    Part& part = Begun(record, id);
    part.scatter.Complete(timing.ticket);
    NoteUntold(record, part);
  }
  for (auto& [id, runs] : posted.mapped().fixed) NoteFixedWrite(id, std::move(runs), 0);
}

Shares::Part& Shares::Begun(std::uint64_t record, std::size_t id) {
  const auto [open, is_new] = open_.try_emplace(record);
  if (is_new) open->second = std::exchange(spare_, {});
  return open->second[id];
}

Shares::Part* Shares::Find(std::uint64_t record, std::size_t id) {
  const auto open = open_.find(record);
  return open != open_.end() && open->second.contains(id) ? &open->second[id] : nullptr;
}

void Shares::NoteUntold(std::uint64_t record, Part& part) {
  if (!std::exchange(part.is_untold, true)) untold_records_.insert(record);
  untold_end_ = std::max(untold_end_, record + 1);
}

void Shares::NoteUntold(SharedWrite write, bool is_collective) {
  if (!is_collective) write.NoteMoment();
  untold_end_ = std::max(untold_end_, write.record + 1);
  small_writes_.push_back(std::move(write));
}

// ---- What all ranks have written

Result<Shares::News> Shares::Exchange(const Header& header) {
  plans_.most_parts = kMaxPieces / 2 / std::max<std::size_t>(header.variables.size(), 1);
  const std::set<std::uint64_t> untold = std::exchange(untold_records_, {});
  untold_end_ = 0;
  std::array<std::uint64_t, 4> most{std::exchange(has_fixed_news_, false) ? 1U : 0U,
                                    small_writes_.size(), untold.empty() ? 0 : *untold.rbegin() + 1,
                                    untold.empty() ? 0 : kLastRecord - *untold.begin()};
  team_->Max(most);
  const auto [fixed, small, end, first_from_last] = most;
  News news{std::exchange(small_writes_, {}), fixed > 0};
  if (small > 0 && team_->size() > 1) {
    Bytes own;
    for (const SharedWrite& write : std::exchange(news.writes, {})) AppendFrame(Encode(write), own);
    const Bytes all = team_->Gather(own);
    for (const ByteView frame : FramesOf(all))
      news.writes.push_back(Decode<SharedWrite>(frame).value());
  }
  return (end > 0 ? Tally(header, kLastRecord - first_from_last, end, news.writes) : Status())
      .and_then([&] { return PutInOrder(news.writes, header); })
      .map([&] { return std::move(news); });
}

// Sorting out overwrites is dear, so it waits until enough has been written for a whole variable.
Status Shares::Tally(const Header& header, std::uint64_t first, std::uint64_t end,
                     std::vector<SharedWrite>& writes) {
  const std::size_t variables = header.variables.size();
  std::vector<std::uint64_t> sums(2 * (end - first) * variables);
  std::vector<Part*> untold;
  for (auto& [record, parts] :
       std::ranges::subrange(open_.lower_bound(first), open_.lower_bound(end))) {
    for (auto& [id, part] : parts) {
      const std::size_t place = 2 * ((record - first) * variables + id);
      sums[place] = part.scatter.elements();
      sums[place + 1] = part.is_untold ? 1 : 0;
      if (part.is_untold) untold.push_back(&part);
    }
  }
  team_->Sum(sums);

  std::vector<SharedWrite> likely;
  std::vector<Portion> own;
  for (std::size_t place = 0; 2 * place < sums.size(); ++place) {
    if (sums[2 * place + 1] == 0) continue;
    const SharedWrite write{.record = first + place / variables,
                            .variable = place % variables,
                            .elements = sums[2 * place]};
    const Variable& variable = header.variables[write.variable];
    (write.elements < variable.elements() ? writes : likely).push_back(write);
    if (write.elements >= variable.elements())
      own.push_back(OwnPortion(variable, write.record, write.variable));
  }
  const std::vector<Portion> all = Sum(own);
  for (std::size_t i = 0; i < likely.size(); ++i) {
    SharedWrite& write = writes.emplace_back(std::move(likely[i]));
    const Variable& variable = header.variables[write.variable];
    write.elements = all[i].elements;
    write.is_whole = all[i].IsAllOf(variable.elements());
    if (write.is_whole || write.elements < variable.elements()) continue;
    if (Status sorted = SortOutCopies(variable, write); !sorted) return sorted;
  }
  for (Part* const part : untold) part->is_untold = false;
  return {};
}

// A plan that cannot be made fails when its record leaves.
Portion Shares::OwnPortion(const Variable& variable, std::uint64_t record, std::size_t id) {
  const Part* const part = Find(record, id);
  if (part == nullptr || part->scatter.elements() == 0) return {};
  const auto plan = part->scatter.PlanOf(variable, plans_);
  return plan ? (*plan)->portion : Portion::Of(part->scatter.Runs(variable));
}

std::vector<Portion> Shares::Sum(std::span<const Portion> own) const {
  std::vector<std::uint64_t> sums;
  for (const Portion& portion : own) sums.insert(sums.end(), {portion.elements, portion.hash});
  team_->Sum(sums);
  std::vector<Portion> all;
  for (std::size_t i = 0; i < own.size(); ++i) all.push_back({sums[2 * i], sums[2 * i + 1]});
  return all;
}

std::vector<Run> Shares::Union(const std::vector<Run>& own) const {
  const ByteView bytes = std::as_bytes(std::span(own));
  const Bytes all = team_->Gather({bytes.begin(), bytes.end()});
  std::vector<Run> runs(all.size() / sizeof(Run));
  std::ranges::copy(all, std::as_writable_bytes(std::span(runs)).begin());
  return United(std::move(runs));
}

// Ranks have written the same elements. Until they have written all, they may be under way.
Status Shares::SortOutCopies(const Variable& variable, SharedWrite& write) {
  Part& part = Begun(write.record, write.variable);
  const std::vector<Run> own = part.scatter.Runs(variable);
  write.elements = Portion::Of(Union(own)).elements;
  write.is_whole = write.elements == variable.elements();
  if (!write.is_whole) return {};

  const bool has_all = Portion::Of(own).IsAllOf(variable.elements());
  const std::optional<Rank> keeper = team_->FirstThat(has_all && part.is_untold);
  const Bytes digest = has_all ? Encode(part.scatter.DigestOfWhole(variable)) : Bytes();
  const bool is_copy = team_->Broadcast(digest, keeper.value_or(0)) == digest;
  // A rank that had all before this exchange has been overwritten.
  const bool yields = keeper && has_all && (is_copy || !part.is_untold);
  if (yields && team_->rank() != keeper) part.scatter.Withdraw();
  if (!team_->FirstThat(!own.empty() && !yields)) return {};
  return Fail(
      Code::kOverlap,
      "several ranks write the same elements of {} in record {}, counting from 0. They may do "
      "so only if each writes all of it, and with the same values if they do so at once",
      Quoted(variable.name), write.record);
}

std::vector<Portion> Shares::Measure(const Header& header, std::uint64_t record,
                                     std::span<const std::size_t> ids) {
  std::vector<Portion> own;
  for (const std::size_t id : ids) own.push_back(OwnPortion(header.variables[id], record, id));
  std::vector<Portion> all = Sum(own);
  // Records are written alike, so the runs are gathered only for a set that is new.
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (lattices_.size() >= kMostKnownSets) lattices_.clear();
    const auto [known, is_new] = lattices_.try_emplace(all[i].hash);
    if (is_new) {
      const std::vector<Run> runs = Begun(record, ids[i]).scatter.Runs(header.variables[ids[i]]);
      std::uint64_t count = runs.size();
      team_->Sum({&count, 1});
      if (count <= kMostGatheredRuns) known->second = Portion::Of(Union(runs)).lattices;
    }
    all[i].lattices = known->second;
  }
  return all;
}

Coverage Shares::MeasureFixed(const Header& header) {
  std::vector<Portion> own(header.variables.size());
  for (auto& [id, runs] : fixed_runs_) own[id] = Portion::Of(runs = United(std::move(runs)));
  std::vector<Portion> all = Sum(own);
  Coverage coverage{all.size()};
  for (std::size_t id = 0; id < all.size(); ++id) {
    const std::uint64_t elements = header.variables[id].elements();
    if (all[id].elements >= elements && !all[id].IsAllOf(elements))
      all[id] = Portion::Of(Union(fixed_runs_[id]));
    if (!header.variables[id].has_records && !all[id].IsAllOf(elements))
      coverage.parts[id] = all[id];
  }
  return coverage;
}

// ---- Fixed variables

Box Shares::BlockOf(const Variable& variable) const {
  Box box{Dims(variable.shape.size()), variable.shape};
  if (variable.shape.empty()) return box;
  const auto axis =
      static_cast<std::size_t>(std::ranges::max_element(variable.shape) - variable.shape.begin());
  const std::uint64_t length = variable.shape[axis];
  box.start[axis] = length * team_->rank() / team_->size();
  box.count[axis] = length * (team_->rank() + 1) / team_->size() - box.start[axis];
  return box;
}

Result<Shares::Blocks> Shares::LoadBlocks(const Header& header, Skeleton& skeleton) {
  Status loaded;
  std::array<std::uint64_t, 4> sum{};
  for (std::size_t id = 0; id < header.variables.size(); ++id) {
    const Variable& variable = header.variables[id];
    if (variable.has_records || !IsSpread(variable)) continue;
    Block& block = blocks_[id] = {BlockOf(variable)};
    block.values.resize(ElementsOf(block.box) * SizeOf(variable.dtype));
    if (Status read = skeleton.Load(id, variable, block.box, block.values); !read) loaded = read;
    if (!header.record_dimension) continue;  // No later step is compared with it.
    AddTerms(id, variable, block.box, block.values, std::span(sum).first<2>());
    const Digest digest = DigestOf(block.values);
    sum[2] += HashOf(digest.low, id, team_->rank());
    sum[3] += HashOf(digest.high, id, team_->rank());
  }
  team_->Sum(sum);
  return team_->Agree(loaded).map([&] { return Blocks{{sum[0], sum[1]}, {sum[2], sum[3]}}; });
}

Status Shares::StoreFill(std::size_t id, const Variable& variable, Skeleton& skeleton) const {
  const Box box = BlockOf(variable);
  Bytes values(ElementsOf(box) * SizeOf(variable.dtype));
  FillWith(variable.fill, values);
  return team_->Agree(skeleton.Store(id, variable, box, values));
}

// ---- Leaving

// Each rank fills those in its own stretch of the variable.
void Shares::FillHoles(std::uint64_t record, std::size_t id, const Variable& variable) {
  Scatter& own = Begun(record, id).scatter;
  std::vector<Run> written = Union(own.Runs(variable));
  const std::uint64_t stretch = DivideUp(variable.elements(), team_->size());
  const std::uint64_t end = std::min(stretch * (team_->rank() + 1), variable.elements());
  written.push_back({variable.elements(), 0});
  std::uint64_t done = stretch * team_->rank();
  for (const Run run : written) {
    if (const std::uint64_t hole_end = std::min(run.first, end); hole_end > done)
      own.WriteFill(variable, {done, hole_end - done});
    done = std::max(done, run.end());
  }
}

Status Shares::AddPieces(const Header& header, std::uint64_t record, std::size_t first_fixed,
                         std::vector<Source>& pieces) {
  for (const auto& [id, block] : blocks_) {
    const Variable& variable = header.variables[id];
    if (id < first_fixed || block.values.empty()) continue;
    pieces.push_back({variable.name, block.box, variable.dtype, block.values.data()});
  }
  for (const auto& [id, part] : open_[record]) {
    if (part.scatter.elements() == 0) continue;
    const auto plan = part.scatter.PlanOf(header.variables[id], plans_);
    if (!plan) return Fail(plan.error());
    part.scatter.AddPieces(header.variables[id], **plan, pieces);
  }
  return {};
}

void Shares::Retire(std::uint64_t record) {
  spare_ = std::exchange(flying_, std::move(open_[record]));
  open_.erase(record);
  for (Part& part : std::views::values(spare_)) part.scatter.Clear();
}

}  // namespace sluice::netcdf
