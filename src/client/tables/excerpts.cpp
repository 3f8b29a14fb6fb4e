// Asking the nodes' directory about a step's index lists, in place of reading them all.
//
// Whatever keeps the directory from answering, the tables themselves can still be read. That also
// finds out what to tell the caller, if the step has ended or some of it is lost.
#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "client/lists/coverage.h"
#include "client/lists/wanted_cells.h"
#include "client/tables/step_lists.h"
#include "directory/cell_index.h"
#include "directory/enquiry.h"

namespace sluice::client {
namespace {

using directory::Enquiry;
using directory::Excerpts;
using directory::Question;

Digest NameWithin(const Digest& cut, const Digest& part) {
  return DigestOf(Encode(std::pair(cut, part)));
}

bool Suit(const directory::Numberings& numberings, const std::vector<ArraySpec>& arrays) {
  return std::ranges::all_of(numberings, [&](const auto& each) {
    const directory::Numbering& numbering = each.first;
    const auto has_shape = [&](std::size_t array) {
      return array < arrays.size() && std::ranges::equal(arrays[array].shape, numbering.shape);
    };
    return numbering.axes > 0 &&
           std::uint64_t{numbering.axis} + numbering.axes <= numbering.shape.size() &&
           std::ranges::all_of(each.second.values(), has_shape);
  });
}

// In order. One that has lists of several numberings comes as often.
std::vector<std::uint32_t> ArraysIn(const directory::Numberings& numberings) {
  std::set<std::pair<std::uint32_t, directory::Numbering>> uses;
  for (const auto& [numbering, arrays] : numberings) {
    for (const std::int64_t array : arrays.values()) uses.emplace(array, numbering);
  }
  const auto arrays = std::views::keys(uses);
  return {arrays.begin(), arrays.end()};
}

bool AreMostCells(const WantedCells::Sets& sets, const directory::Numberings& numberings) {
  double surplus = 0;
  for (const auto& [numbering, cells] : sets)
    surplus += 2 * static_cast<double>(directory::CountOf(cells));
  for (const auto& [numbering, arrays] : numberings)
    surplus -= static_cast<double>(AllOf(numbering).second);
  return surplus >= 0;
}

io::Coroutine<Status> CollectBand(const Enquiry& bands, const WantedCells::Sets& sets,
                                  Excerpts& excerpts, std::uint32_t band) {
  for (const auto& set : sets) {
    auto collecting =
        bands.Collect(band, set.first, set.second, band, [&](directory::Excerpt page) {
          excerpts.emplace_back(set.first, std::move(page));
          return Status();
        });
    const Status collected = co_await collecting;
    if (!collected) co_return collected;
  }
  co_return Status();
}

io::Coroutine<Status> CheckBand(const Enquiry& bands, std::span<directory::Answer> answers,
                                std::uint32_t band) {
  auto asked = bands.Ask(band, Question::For::kOverlap);
  Result<directory::Answer> answer = co_await asked;
  co_return answer.map([&](directory::Answer& given) { answers[band] = std::move(given); });
}

io::Coroutine<Result<Excerpts>> Collect(const Enquiry& bands, const WantedCells::Sets& sets) {
  Excerpts excerpts;
  auto collecting = bands.ForEachPart(
      0, std::bind_front(CollectBand, std::cref(bands), std::cref(sets), std::ref(excerpts)));
  const Status collected = co_await collecting;
  co_return collected.map([&] { return std::move(excerpts); });
}

Result<Excerpts> ListsOf(const PutContents& contents, std::span<const ArraySpec> arrays) {
  if (!contents.head) return {};
  const Bytes bytes = contents.Table();
  return directory::ReadTable(arrays, contents.layout.back(), bytes)
      .map([&](const directory::Table& table) {
        return ExcerptsOf(table, contents.packed.digest, arrays);
      });
}

// One array of each numbering stands for all of that numbering in a patch.
WantedCells::Sets CellsUnder(std::span<const core::Patch> boxes, const Excerpts& lists,
                             const directory::Numberings& numberings) {
  std::deque<Target> targets;
  std::vector<Numbered<Target>> pieces;
  for (const core::Patch& patch : boxes) {
    for (const auto& [numbering, arrays] : numberings) {
      const std::size_t at = arrays.CountBelow(patch.first_array);
      if (at == arrays.size() || arrays[at] - patch.first_array >= patch.arrays) continue;
      pieces.push_back({static_cast<std::uint32_t>(arrays[at]),
                        &targets.emplace_back(Target{.box = patch.box})});
    }
  }
  return WantedCells(numberings, pieces).Find(lists);
}

}  // namespace

std::uint32_t StepLists::DirectoryPartsFor(const Declaration& declaration) const {
  // With fewer, to read every table takes a client less time than to ask.
  constexpr std::uint64_t kRanksPerPart = 16;
  std::uint64_t readers = 0;
  for (const ConsumerGroup& group : declaration.consumers) readers += group.ranks;
  const std::uint64_t ranks = std::max<std::uint64_t>(declaration.participants, readers);
  const std::uint32_t most = std::min(liaison_.nodes(), directory::kMostParts);
  if (always_asks_directory_) return most;
  return ranks < 2 * kRanksPerPart ? 0 : std::min<std::uint64_t>(ranks / kRanksPerPart, most);
}

Steps<CutPtr> StepLists::CutFor(Tries& tries, StepState& step, Lookup lookup, Targets pieces) {
  const std::uint32_t parts = DirectoryPartsFor(step.schema->declaration());
  if (step.listed_cut && parts > 0 && !known_cuts_.Find(*step.listed_cut)) {
    const Enquiry bands(liaison_.data(),
                        {step.reader->stream, step.pin.step, step.index, *step.listed_cut, parts},
                        Question::Of::kBand);
    Result<CutPtr> known = co_await ExcerptFor(step, lookup, bands, pieces);
    if (known && *known) co_return known;
  }
  auto reading = CutOf(tries, step, std::move(lookup));
  co_return co_await reading;
}

Steps<CutPtr> StepLists::OutlineOfLists(StepState& step, const Lookup& lookup,
                                        const Enquiry& bands) {
  const Digest name = NameWithin(step.listed_cut.value(), {});
  if (CutPtr known = known_cuts_.Find(name)) co_return known;
  auto asked = bands.Ask(loop_.Random() % bands.parts(), Question::For::kNumberings);
  Result<directory::Answer> answer = co_await asked;
  if (!answer) co_return Fail(answer.error());
  if (!Suit(answer->numberings, step.schema->declaration().arrays)) {
    co_return directory::SenselessLists();
  }
  auto located = BoxesAmong(lookup, *step.schema, ArraysIn(answer->numberings));
  const Result<std::vector<core::Patch>> boxes = co_await located;
  if (!boxes) co_return Fail(boxes.error());
  auto known = std::make_shared<KnownCut>(step.schema, KnownCut::Extent::kExcerpt);
  known->numberings = std::move(answer->numberings);
  known->NoteBoxes(*boxes);
  known_cuts_.Keep(name, known);
  co_return known;
}

Steps<CutPtr> StepLists::ExcerptFor(StepState& step, const Lookup& lookup, const Enquiry& bands,
                                    Targets pieces) {
  const Result<CutPtr> outline = co_await OutlineOfLists(step, lookup, bands);
  if (!outline) co_return outline;
  const directory::Numberings& numberings = (*outline)->numberings;
  const WantedCells wanted(numberings, pieces);
  const Digest name = NameWithin(step.listed_cut.value(), wanted.Name());
  if (CutPtr known = known_cuts_.Find(name)) co_return known;

  auto finding = background_.Run([&] { return Result<WantedCells::Sets>(wanted.Find()); });
  const Result<WantedCells::Sets> sets = co_await finding;
  if (!sets) co_return Fail(sets.error());
  if (!always_asks_directory_ && AreMostCells(*sets, numberings)) co_return CutPtr();
  const Result<Excerpts> excerpts = co_await Collect(bands, *sets);
  if (!excerpts) co_return Fail(excerpts.error());
  auto joining = background_.Run([&] {
    auto known = std::make_shared<KnownCut>(step.schema, KnownCut::Extent::kExcerpt);
    known->with_boxes = (*outline)->with_boxes;
    return known->cut.Join(*excerpts).map([&] { return known; });
  });
  Result<CutPtr> known = co_await joining;
  if (known) known_cuts_.Keep(name, *known);
  co_return known;
}

Steps<bool> StepLists::CheckByDirectory(const Lookup& lookup, const PutCall& call,
                                        directory::Subject subject, const wire::Commit& commit,
                                        const PutContents& contents) {
  // A put that is too much for its step has not been stored, so the bands have only the others.
  const bool is_apart = commit.layout && !commit.placement;
  if (commit.layout && commit.placement) {
    subject.last_put = {commit.layout->digest, contents.layout.back(), *commit.placement};
  } else if (commit.layout) {
    subject.cut = core::CutWithout(subject.cut, commit.layout->digest);
  }
  const Enquiry bands(liaison_.data(), std::move(subject), Question::Of::kBand);
  std::vector<directory::Answer> answers(bands.parts());
  auto asking =
      bands.ForEachPart(0, std::bind_front(CheckBand, std::cref(bands), std::span(answers)));
  const Status answered = co_await asking;
  if (!answered) co_return false;
  const auto check = [&](const Excerpts& excerpts, std::span<const core::Patch> boxes) {
    return background_.Run([&call, &excerpts, boxes] {
      Cut cut(call.schema);
      return cut.Join(excerpts).and_then([&] { return CheckDisjoint(cut, boxes); });
    });
  };
  for (const directory::Answer& answer : answers) {
    if (answer.excerpts.empty()) continue;
    auto naming = check(answer.excerpts, {});
    const Status apart = co_await naming;
    co_return apart.map([] { return false; });
  }

  directory::Numberings& numberings = answers.front().numberings;
  const std::vector<ArraySpec>& specs = call.schema->declaration().arrays;
  if (!Suit(numberings, specs)) co_return false;
  auto reading = background_.Run([&] { return is_apart ? ListsOf(contents, specs) : Excerpts(); });
  const Result<Excerpts> own = co_await reading;
  if (!own) co_return Fail(own.error());
  for (const auto& [numbering, excerpt] : *own) {
    for (const TableEntry& entry : excerpt.entries)
      numberings.emplace_back(numbering, entry.arrays);
  }
  const std::vector<std::uint32_t> arrays = ArraysIn(numberings);
  // Lists of two numberings may have one element in different bands.
  if (std::ranges::adjacent_find(arrays) != arrays.end()) co_return false;
  auto located = BoxesAmong(lookup, *call.schema, arrays);
  Result<std::vector<core::Patch>> boxes = co_await located;
  if (!boxes) co_return Fail(boxes.error());
  boxes->insert(boxes->end(), contents.layout.begin(), contents.layout.end());
  auto finding = background_.Run(
      [&] { return Result<WantedCells::Sets>(CellsUnder(*boxes, *own, numberings)); });
  const Result<WantedCells::Sets> sets = co_await finding;
  if (!sets) co_return Fail(sets.error());
  Result<Excerpts> excerpts = co_await Collect(bands, *sets);
  if (!excerpts) co_return false;
  excerpts->insert(excerpts->end(), own->begin(), own->end());
  auto checking = check(*excerpts, *boxes);
  const Status apart = co_await checking;
  co_return apart.map([] { return true; });
}

}  // namespace sluice::client
