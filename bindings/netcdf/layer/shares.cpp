#include "layer/shares.h"

#include <ranges>

#include "settings/journal_file.h"

namespace sluice::netcdf {
namespace {

constexpr std::uint64_t kMostCopiedBytes = 1024;
constexpr std::uint64_t kLastRecord = UINT32_MAX;

}  // namespace

bool Shares::IsSpread(const Variable& variable) { return variable.bytes() > kMostCopiedBytes; }

bool Shares::Write(std::uint64_t record, std::size_t id, const Variable& variable, Slab slab,
                   Memory<const std::byte> from) {
  if (!IsSpread(variable)) {
    SharedWrite& write =
        small_writes_.emplace_back(SharedWrite{record,
                                               id,
                                               {slab.start.begin(), slab.start.end()},
                                               {slab.count.begin(), slab.count.end()},
                                               {slab.stride.begin(), slab.stride.end()},
                                               Bytes(slab.elements() * SizeOf(variable.dtype))});
    return Convert(from, {write.values.data(), variable.dtype}, slab.elements(), variable.fill);
  }
  const auto [open, is_new] = open_.try_emplace(record);
  if (is_new) open->second = std::exchange(spare_, {});
  Part& part = open->second[id];
  if (!std::exchange(part.is_untold, true)) untold_records_.insert(record);
  return part.scatter.Write(variable, slab, from);
}

bool Shares::HasUntold(std::size_t id) const {
  return std::ranges::count(small_writes_, id, &SharedWrite::variable) > 0;
}

Result<Shares::News> Shares::Exchange(const Header& header) {
  const std::set<std::uint64_t> untold = std::exchange(untold_records_, {});
  std::array<std::uint64_t, 4> most{std::exchange(has_fixed_news_, false) ? 1U : 0U,
                                    small_writes_.size(), untold.empty() ? 0 : *untold.rbegin() + 1,
                                    untold.empty() ? 0 : kLastRecord - *untold.begin()};
  team_->Max(most);
  const auto [fixed, small, end, first_from_last] = most;
  News news{.has_fixed = fixed > 0};
  if (small > 0) {
    Bytes own;
    for (const SharedWrite& write : std::exchange(small_writes_, {}))
      AppendFrame(Encode(write), own);
    const Bytes all = team_->Gather(own);
    for (const ByteView frame : FramesOf(all))
      news.writes.push_back(Decode<SharedWrite>(frame).value());
  }
  if (const Status told =
          end > 0 ? Tally(header, kLastRecord - first_from_last, end, news.writes) : Status();
      !told) {
    return Fail(told.error());
  }
  std::ranges::stable_sort(news.writes, {}, &SharedWrite::record);
  return news;
}

// Sorting out overwrites is dear, so it waits until enough has been written for a whole variable.
Status Shares::Tally(const Header& header, std::uint64_t first, std::uint64_t end,
                     std::vector<SharedWrite>& writes) {
  const std::size_t variables = header.variables.size();
  std::vector<std::uint64_t> sums(2 * (end - first) * variables);
  for (auto& [record, parts] :
       std::ranges::subrange(open_.lower_bound(first), open_.lower_bound(end))) {
    for (auto& [id, part] : parts) {
      const std::size_t place = 2 * ((record - first) * variables + id);
      sums[place] = part.scatter.elements();
      sums[place + 1] = std::exchange(part.is_untold, false) ? 1 : 0;
    }
  }
  team_->Sum(sums);

  std::vector<SharedWrite> likely;
  std::vector<std::uint64_t> own;
  Status planned;
  for (std::size_t place = 0; 2 * place < sums.size(); ++place) {
    if (sums[2 * place + 1] == 0) continue;
    const SharedWrite write{.record = first + place / variables,
                            .variable = place % variables,
                            .elements = sums[2 * place]};
    const Variable& variable = header.variables[write.variable];
    (write.elements < variable.elements() ? writes : likely).push_back(write);
    if (write.elements < variable.elements()) continue;
    const Scatter* const scatter = Find(write);
    const Result<Plan> plan = scatter != nullptr ? scatter->PlanOf(variable, plans_) : Plan();
    if (!plan) planned = Fail(plan.error());
    own.push_back(plan.value_or(Plan()).elements);
  }
  if (likely.empty()) return {};
  if (planned = team_->Agree(planned); !planned) return planned;
  sums = own;
  team_->Sum(sums);
  for (std::size_t i = 0; i < likely.size(); ++i) {
    SharedWrite& write = writes.emplace_back(std::move(likely[i]));
    const Variable& variable = header.variables[write.variable];
    write.elements = sums[i];
    write.is_whole = write.elements >= variable.elements();
    if (write.elements <= variable.elements()) continue;
    if (Status kept = KeepOneCopy(variable, write, own[i]); !kept) return kept;
  }
  return {};
}

Status Shares::KeepOneCopy(const Variable& variable, SharedWrite& write, std::uint64_t own) {
  Scatter* const scatter = Find(write);
  const bool has_all = own == variable.elements();
  const Rank keeper = team_->FirstThat(has_all).value_or(0);
  const Bytes digest = has_all ? Encode(scatter->DigestOfWhole(variable)) : Bytes();
  const bool is_copy = team_->Broadcast(digest, keeper) == digest && has_all;
  if (is_copy && team_->rank() != keeper) scatter->Clear();
  write.elements = variable.elements();
  if (!team_->FirstThat(own > 0 && !is_copy)) return {};
  return Fail(
      Code::kOverlap,
      "several ranks write the same elements of {} in record {}, counting from 0. They may do "
      "so only if each writes all of it, with the same values",
      Quoted(variable.name), write.record);
}

Scatter* Shares::Find(const SharedWrite& write) {
  const auto record = open_.find(write.record);
  if (record == open_.end() || !record->second.contains(write.variable)) return nullptr;
  return &record->second[write.variable].scatter;
}

Result<Digest> Shares::LoadBlocks(const Header& header, Skeleton& skeleton) {
  Status loaded;
  std::array<std::uint64_t, 2> sum{};
  for (std::size_t id = 0; id < header.variables.size(); ++id) {
    const Variable& variable = header.variables[id];
    if (variable.has_records || !IsSpread(variable)) continue;
    const auto axis =
        static_cast<std::size_t>(std::ranges::max_element(variable.shape) - variable.shape.begin());
    const std::uint64_t length = variable.shape[axis];
    Block& block = blocks_[id] = {{Dims(variable.shape.size()), variable.shape}};
    block.box.start[axis] = length * team_->rank() / team_->size();
    block.box.count[axis] = length * (team_->rank() + 1) / team_->size() - block.box.start[axis];
    block.values.resize(variable.bytes() / length * block.box.count[axis]);
    if (Status read = skeleton.Load(id, variable, block.box, block.values); !read) loaded = read;
    const Digest digest = DigestOf(block.values);
    sum[0] += HashOf(digest.low, id, team_->rank());
    sum[1] += HashOf(digest.high, id, team_->rank());
  }
  team_->Sum(sum);
  return team_->Agree(loaded).map([&] { return Digest{sum[0], sum[1]}; });
}

void Shares::FillText(std::uint64_t record, std::size_t id, const Variable& variable) {
  if (variable.dtype != DType::kText || variable.fill == Bytes(1) || !variable.has_records ||
      !IsSpread(variable)) {
    return;
  }
  Scatter& own = open_[record][id].scatter;
  const Bytes runs = team_->Gather(own.Runs());
  if (team_->rank() == 0) own.FillAround(variable, runs);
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
    const Result<Plan> plan = part.scatter.PlanOf(header.variables[id], plans_);
    if (!plan) return Fail(plan.error());
    part.scatter.AddPieces(header.variables[id], *plan, pieces);
  }
  return {};
}

void Shares::Retire(std::uint64_t record) {
  spare_ = std::exchange(flying_, std::move(open_[record]));
  open_.erase(record);
  for (Part& part : std::views::values(spare_)) part.scatter.Clear();
}

}  // namespace sluice::netcdf
