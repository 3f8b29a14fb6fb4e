// Learns how index lists cut a step up, for a consumer to plan its gets and for a producer to check
// its put. Used only on the session's loop.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "client/carriers/carrier.h"
#include "client/gateway/liaison.h"
#include "client/lists/cut_turn.h"
#include "client/lists/known_cuts.h"
#include "client/states/states.h"

namespace sluice::directory {
class Enquiry;
}

namespace sluice::client {

using CutPtr = std::shared_ptr<KnownCut>;
using Targets = std::span<const Numbered<Target>>;

class StepLists {
 public:
  // A step whose tables are to be read, by a consumer or by a producer.
  struct Lookup {
    const std::string& stream;
    LogIndex& index;
    // With layouts, its answer has at least the puts that have those.
    std::function<Steps<core::Plan>(core::Layout wanted, std::vector<Digest> layouts)> locate;
  };

  StepLists(Liaison& liaison, Carrier& carrier) : liaison_(liaison), carrier_(carrier) {}
  StepLists(const StepLists&) = delete;
  StepLists& operator=(const StepLists&) = delete;

  Steps<CutPtr> CutOf(Tries& tries, StepState& step, Lookup lookup);
  // As much of the step's cut as these pieces need.
  Steps<CutPtr> CutFor(Tries& tries, StepState& step, Lookup lookup, Targets pieces);
  // For a cut to which a get has added its routes.
  void Recount(KnownCut& known) { known_cuts_.Recount(known); }
  // Checks that no index list of the step, with this put in it, overlaps anything else. Lost lists
  // are left out, since nobody can read what was put against them either.
  Steps<void> CheckLists(Tries& tries, const WriterState& writer, PutCall& call,
                         const wire::Commit& commit, const PutContents& contents,
                         const wire::Outcome& asked);

  // For tests, whose steps are too small to be worth it.
  void AlwaysAskDirectory() { always_asks_directory_ = true; }
  // How many tables of index lists it has had to read itself.
  [[nodiscard]] std::uint64_t tables_read() const { return tables_read_; }

 private:
  // tables.cpp
  struct Table;
  Steps<core::Plan> Inspect(Tries& tries, wire::Inspect inspect, Generation generation);
  // Leaves out those that are lost.
  Steps<std::vector<Table>> ReadTables(Tries& tries, const Lookup& lookup,
                                       std::optional<Error>& lost);
  // Makes an empty cut that of these tables, and frees them as it goes.
  Steps<void> JoinTables(std::span<Table> tables, Cut& cut);
  Steps<void> FetchTables(Tries& tries, const Lookup& lookup, std::span<Table> tables,
                          std::optional<Error>& lost);
  static Steps<transfer::GetJob> PrepareTables(const Lookup& lookup, std::span<Table> tables);
  static Steps<std::vector<core::Patch>> BoxesAmong(const Lookup& lookup, const Schema& schema,
                                                    std::vector<std::uint32_t> arrays);

  // excerpts.cpp
  // 0 if the tables are to be read instead.
  [[nodiscard]] std::uint32_t DirectoryPartsFor(const Declaration& declaration) const;
  // It has the step's numberings, and says which arrays have boxes too.
  Steps<CutPtr> OutlineOfLists(StepState& step, const Lookup& lookup,
                               const directory::Enquiry& bands);
  // Null if the pieces touch most cells.
  Steps<CutPtr> ExcerptFor(StepState& step, const Lookup& lookup, const directory::Enquiry& bands,
                           Targets pieces);
  // As CheckLists. False if the directory cannot tell.
  Steps<bool> CheckByDirectory(const Lookup& lookup, const PutCall& call,
                               directory::Subject subject, const wire::Commit& commit,
                               const PutContents& contents);

  Liaison& liaison_;
  Carrier& carrier_;
  io::Loop& loop_ = liaison_.loop();
  GatewayLink& gateway_ = liaison_.gateway();
  BackgroundWork& background_ = liaison_.background();
  bool always_asks_directory_ = false;
  std::uint64_t tables_read_ = 0;
  KnownCuts known_cuts_;
  CutTurn::Lines awaited_cuts_;
  // By their puts' places: the tables that unfinished calls found lost, and under which map.
  std::map<Digest, Error> lost_tables_;
  // Likewise, the fewest tables among which each has been in a fetch that met a loss.
  std::map<Digest, std::size_t> suspects_;
  std::uint64_t lost_tables_in_ = 0;
};

}  // namespace sluice::client
