#include "core/steps/repeats.h"

#include <algorithm>
#include <ranges>

#include "core/budget/reckoning.h"

namespace sluice::core {
namespace {

const Repeats::Run& PartsOf(const StagedStep& staged, std::string_view run) {
  static const Repeats::Run nothing{.shared = StepSet()};
  const auto found = std::ranges::find(staged.repeats.runs, run, &Repeats::Run::name);
  return found != staged.repeats.runs.end() ? *found : nothing;
}

void Add(Repeats::Run& run, const RunsPart& part) {
  if (part.put && part.puts == 1) run.puts.Add(*part.put);
  if (part.put && part.puts > 1) run.puts.AddAll({{{*part.put, *part.put + part.puts}}});
  if (part.seal) run.seals.Add(*part.seal);
  if (part.shared == nullptr || !run.shared) return;
  for (const std::uint32_t array : std::views::keys(*part.shared)) run.shared->Add(array);
}

std::optional<std::uint32_t> FirstSharedOwed(const Repeats::Run& run, const StagedStep& staged) {
  for (const std::uint32_t array : std::views::keys(staged.contents.shared)) {
    if (run.shared && !run.shared->Has(array)) return array;
  }
  return std::nullopt;
}

bool IsAllButShared(const Repeats::Run& run, const StagedStep& staged) {
  const Rank seals =
      staged.repeats.awaited ? staged.declaration().participants : staged.sealed.count;
  return run.puts.Count() == staged.contents.CountPuts() && run.seals.Count() == seals;
}

bool IsAll(const Repeats::Run& run, const StagedStep& staged) {
  return IsAllButShared(run, staged) && !FirstSharedOwed(run, staged);
}

bool HasItAlone(const StagedStep& staged, std::string_view run) {
  return staged.repeats.runs.empty() && run == staged.authors.run.name;
}

Rank RankOf(const StagedStep& staged, std::uint64_t put) {
  return staged.contents.puts[staged.contents.batches.PlaceOf(put)].participant;
}

}  // namespace

bool IsUntouched(const StagedStep& staged) {
  return staged.contents.puts.empty() && staged.sealed.count == 0 && !staged.repeats.awaited &&
         staged.contents.shared.empty();
}

bool HasSealed(const StagedStep& staged, Rank rank) {
  return rank < staged.declaration().participants &&
         (staged.sealed.Has(rank) || staged.repeats.awaited);
}

bool HasAll(const StagedStep& staged, std::string_view run) {
  return HasItAlone(staged, run) || IsAll(PartsOf(staged, run), staged);
}

bool HasAllButShared(const StagedStep& staged, std::string_view run) {
  return HasItAlone(staged, run) || IsAllButShared(PartsOf(staged, run), staged);
}

std::optional<std::uint32_t> SharedLeftOwed(const StagedStep& staged, std::string_view run,
                                            const RunsPart& part) {
  if (!part.seal || staged.contents.shared.empty() || HasItAlone(staged, run)) return std::nullopt;
  Repeats::Run after = PartsOf(staged, run);
  Add(after, part);
  if (after.seals.Count() < staged.declaration().participants) return std::nullopt;
  return FirstSharedOwed(after, staged);
}

bool IsMixed(const StagedStep& staged) { return !HasAll(staged, staged.authors.run.name); }

std::uint64_t CountRepeated(const StagedStep& staged, std::string_view run) {
  const Repeats::Run& own = PartsOf(staged, run);
  return own.puts.Count() + own.seals.Count();
}

bool Owes(const StagedStep& staged, std::string_view run, Rank rank) {
  if (!HasSealed(staged, rank)) return OwesPut(staged, run, rank);
  return !HasAll(staged, run) && !PartsOf(staged, run).seals.Has(rank);
}

bool OwesPut(const StagedStep& staged, std::string_view run, Rank rank,
             std::optional<std::uint64_t> but) {
  if (HasAll(staged, run)) return false;
  const Repeats::Run& own = PartsOf(staged, run);
  const std::vector<Put>& puts = staged.contents.puts;
  for (std::size_t put = 0; put < puts.size(); ++put) {
    if (puts[put].participant != rank) continue;
    Step owed = own.puts.FirstAbsentFrom(staged.contents.batches.NumberAt(put));
    if (owed == but) owed = own.puts.FirstAbsentFrom(owed + 1);
    if (owed < staged.contents.batches.NumberAt(put + 1)) return true;
  }
  return false;
}

Rank FirstRankThatOwes(const StagedStep& staged, std::string_view run) {
  const Repeats::Run& own = PartsOf(staged, run);
  const Step put = own.puts.FirstAbsentFrom(0);
  if (put < staged.contents.CountPuts()) return RankOf(staged, put);
  Rank rank = 0;
  while (rank + 1 < staged.declaration().participants &&
         (!HasSealed(staged, rank) || own.seals.Has(rank))) {
    ++rank;
  }
  return rank;
}

void CountRunsApart(StagedStep& staged) {
  std::vector<Repeats::Run>& runs = staged.repeats.runs;
  if (!runs.empty()) return;
  const Step puts = staged.contents.CountPuts();
  runs.push_back(
      {staged.authors.run.name, puts > 0 ? StepSet{{{0, puts}}} : StepSet(), {}, StepSet()});
  Add(runs.back(), {.shared = &staged.contents.shared});
  for (const Rank rank : staged.sealed.Members()) runs.back().seals.Add(rank);
}

void NoteRunHas(State& state, StagedStep& staged, std::string_view run, const RunsPart& part) {
  constexpr std::size_t kMostRuns = 4;
  std::vector<Repeats::Run>& runs = staged.repeats.runs;
  if (runs.empty()) return;
  auto own = std::ranges::find(runs, run, &Repeats::Run::name);
  if (own == runs.end()) {
    if (runs.size() == kMostRuns) {
      runs.erase(runs.begin() + (runs.front().name == staged.authors.run.name ? 1 : 0));
    }
    own = runs.insert(runs.end(), {std::string(run), {}, {}, StepSet()});
  }
  Add(*own, part);
  ReckonStep(state, staged);
}

bool IsLastRepeat(const StagedStep& staged, std::string_view run, const RunsPart& part) {
  if (!staged.repeats.awaited) return false;
  Repeats::Run after = PartsOf(staged, run);
  Add(after, part);
  return IsAll(after, staged);
}

void AwaitRepeats(StagedStep& staged, std::string_view run) {
  staged.sealed.AddAll();
  if (HasAll(staged, run)) {
    staged.repeats = {};
    return;
  }
  staged.repeats.awaited = true;
  const Step puts = staged.contents.CountPuts();
  const auto& [name, own, seals, shared] = PartsOf(staged, run);
  if (HasAllButShared(staged, run)) staged.sealed.Erase(0);
  for (Step rank = seals.FirstAbsentFrom(0); rank < staged.declaration().participants;
       rank = seals.FirstAbsentFrom(rank + 1)) {
    staged.sealed.Erase(static_cast<Rank>(rank));
  }
  for (Step put = own.FirstAbsentFrom(0); put < puts; put = own.FirstAbsentFrom(put + 1)) {
    staged.sealed.Erase(RankOf(staged, put));
  }
}

}  // namespace sluice::core
