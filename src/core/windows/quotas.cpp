#include "core/windows/quotas.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/windows/window.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// They are not counted against the ledger's memory, and admission walks them.
constexpr std::size_t kMaxQuotas = 1024;
constexpr std::uint64_t kMaxQuotaBytes = std::uint64_t{1} << 60U;

std::uint64_t SumOver(const State& state, std::string_view pattern, const auto& bytes_of) {
  std::uint64_t sum = 0;
  for (auto stream = state.streams.lower_bound(StemOf(pattern));
       stream != state.streams.end() && Matches(pattern, stream->first); ++stream) {
    for (const Generation generation : std::views::values(stream->second.steps.live)) {
      sum += bytes_of(state.steps.at(generation));
    }
  }
  return sum;
}

// It counts from when the step is sent there.
std::uint64_t FlashTakenBy(const StagedStep& staged) {
  return staged.flash.sent() ? staged.contents.stored_bytes : 0;
}

// On each node, with its part of what it shares with other steps.
std::uint64_t SettledRecordsOf(const State& state, const StagedStep& staged) {
  if (!staged.settled()) return 0;
  const auto part_of = [](const auto& shared) {
    return shared.metadata_bytes / shared.settled_references;
  };
  const CatalogRecord* catalog = state.catalogs.Find(staged.generation);
  return staged.metadata.settled + part_of(state.declarations.at(staged.pooled_as())) +
         (staged.contents.tiling != kNoTiling ? part_of(state.tilings.at(staged.contents.tiling))
                                              : 0) +
         (catalog != nullptr ? catalog->settled_metadata : 0);
}

}  // namespace

std::string_view StemOf(std::string_view pattern) {
  return pattern.substr(0, pattern.size() - (pattern.ends_with('*') ? 1 : 0));
}

bool Matches(std::string_view pattern, std::string_view stream) {
  return pattern.ends_with('*') ? stream.starts_with(StemOf(pattern)) : stream == pattern;
}

Status Apply(State& state, const SetQuota& set) {
  if (Status named = CheckName("stream", set.streams); !named) return named;
  if (StemOf(set.streams).find('*') != std::string_view::npos) {
    return Fail(Code::kInvalidArgument, "a star can only end a quota's name, unlike that of {}",
                Quoted(set.streams));
  }
  if (set.quota.memory_bytes == 0) {
    return Fail(Code::kInvalidArgument, "a cap of 0 on memory would let no step in");
  }
  if (std::max(set.quota.memory_bytes, set.quota.flash_bytes) > kMaxQuotaBytes) {
    return Fail(Code::kTooLarge, "a quota cannot pass 2^60 bytes");
  }
  const auto found = state.quotas.find(set.streams);
  if (set.quota == (found != state.quotas.end() ? found->second : Quota{})) return {};
  if (state.quotas_changed_at > set.as_of) {
    return Fail(Code::kUnavailable, "the quotas have changed; look at them again");
  }
  if (found == state.quotas.end() && state.quotas.size() >= kMaxQuotas) {
    return Fail(Code::kTooLarge, "there are {} quotas already; remove some, or cap a prefix",
                kMaxQuotas);
  }
  state.quotas_sized_for.erase(set.streams);
  if (set.quota == Quota{}) {
    state.quotas.erase(found);
  } else {
    state.quotas[set.streams] = set.quota;
    if (set.sized_for != 0) state.quotas_sized_for[set.streams] = set.sized_for;
  }
  for (auto& [name, stream] : state.streams) {
    if (Matches(set.streams, name)) stream.room.accepted_bytes = 0;
  }
  state.quotas_changed_at = state.disk_due = state.index;
  state.changes->room = true;
  return {};
}

std::optional<std::pair<std::string_view, std::int64_t>> MemoryCapOf(const State& state,
                                                                     std::string_view stream) {
  std::optional<std::pair<std::string_view, std::int64_t>> lowest;
  for (const auto& [pattern, quota] : state.quotas) {
    if (!quota.memory_bytes || !Matches(pattern, stream)) continue;
    const auto bytes = static_cast<std::int64_t>(*quota.memory_bytes);
    if (!lowest || bytes < lowest->second) lowest.emplace(pattern, bytes);
  }
  return lowest;
}

std::uint64_t BorrowedForRecords(const State& state, std::string_view pattern) {
  if (state.backlog_loan_bytes == 0) return 0;
  const std::uint64_t settled = SumOver(
      state, pattern, [&](const StagedStep& staged) { return SettledRecordsOf(state, staged); });
  return std::min(settled, state.backlog_loan_bytes) * Members(state);
}

std::vector<QuotaStatus> StatusOfQuotas(const State& state) {
  std::vector<QuotaStatus> quotas;
  for (const auto& [pattern, quota] : state.quotas) {
    quotas.push_back(
        {pattern, quota,
         SumOver(state, pattern, [&](const StagedStep& staged) { return HeldBy(state, staged); }) +
             BorrowedForRecords(state, pattern),
         SumOver(state, pattern, FlashTakenBy)});
  }
  return quotas;
}

FlashQuotas::FlashQuotas(const State& state) {
  for (const auto& [pattern, quota] : state.quotas) {
    if (!quota.flash_bytes) continue;
    left_.emplace_back(pattern, Excess(*quota.flash_bytes, SumOver(state, pattern, FlashTakenBy)));
  }
}

bool FlashQuotas::TryTake(const StagedStep& staged) {
  auto own =
      std::views::filter(left_, [&](const auto& cap) { return Matches(cap.first, staged.stream); });
  const auto too_low = [&](const auto& cap) { return cap.second < staged.contents.stored_bytes; };
  if (std::ranges::any_of(own, too_low)) return false;
  for (auto& [pattern, left] : own) left -= staged.contents.stored_bytes;
  return true;
}

}  // namespace sluice::core
