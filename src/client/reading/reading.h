// A session's readers and observers: opening steps, getting from them, and releasing them.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "client/carriers/carrier.h"
#include "client/gateway/liaison.h"
#include "client/lists/covering.h"
#include "client/lists/memory_turn.h"
#include "client/reading/own_pins.h"
#include "client/states/states.h"
#include "client/tables/step_lists.h"
#include "sluice/statistics.h"

namespace sluice::client {

class ListedGet;

class Reading {
 public:
  Reading(Liaison& liaison, Carrier& carrier, StepLists& lists)
      : liaison_(liaison), carrier_(carrier), lists_(lists) {}
  Reading(const Reading&) = delete;
  Reading& operator=(const Reading&) = delete;

  // reading.cpp. With no step, Open is Reader::Next.
  Steps<StepPtr> Open(Tries& tries, ReaderPtr reader, std::optional<Step> step);
  // For a caller that does not wait yet. When it begins to, it sets `awaited` and calls
  // NoteAwaited.
  using Flag = std::shared_ptr<const std::atomic<bool>>;
  Steps<StepPtr> OpenAhead(Tries& tries, ReaderPtr reader, std::optional<Step> step, Flag awaited);
  static void NoteAwaited(const ReaderState& reader);
  Steps<void> Release(Tries& tries, ReaderPtr reader, Step step);
  Steps<void> Release(Tries& tries, StepPtr step);
  Steps<void> Unpin(Tries& tries, StepPtr step);
  Steps<std::vector<StepRange>> ListSkipped(Tries& tries, ReaderPtr reader);
  // Ends the pin without waiting.
  void Abandon(StepState& step);
  // For an open's error, once the caller has it. Until then, the step numbers that the caller gives
  // are those of the old attempt. The caller may be dying of the news, so only its next call
  // confirms that, on this reader or on a new one.
  void NoteTaken(ReaderState& reader, const Error& error);
  // Tells the ledger of the news that the caller has taken. Opens and releases begin with it.
  Steps<void> Confirm(Tries& tries, ReaderState& reader);
  Steps<bool> Postpone(Tries& tries, const ReaderState& reader);
  Steps<void> ConfirmPostponed(Tries& tries, const ReaderState& reader);
  // For an outcome that the caller never saw. What a reader tells only once, it will tell again.
  void UndoOpen(ReaderState& reader, const Result<StepPtr>& unseen);

  // any_reader.cpp. Gives the place of a reader whose Next would probably not have to wait.
  Steps<std::size_t> AwaitAny(Tries& tries, std::vector<ReaderPtr> readers);

  // With no step, the newest. With `unseen`, one that is newer than any that it has opened.
  Steps<StepPtr> Observe(Tries& tries, ReaderPtr observer, std::optional<Step> step, bool unseen);
  Steps<std::vector<Step>> ListSteps(Tries& tries, ReaderPtr observer);

  // getting.cpp
  Steps<void> Get(Tries& tries, StepPtr step, std::vector<Target> pieces);
  // With `within`, it may have only the boxes and cells that meet that.
  // Of at least one array from `first` on, and of up to `most` if one request can ask for so many.
  Steps<std::vector<Covering>> CoveringsFrom(Tries& tries, StepPtr step, std::uint32_t first,
                                             std::size_t most,
                                             std::optional<Box> within = std::nullopt);
  Steps<std::vector<Statistics>> GetStatistics(Tries& tries, StepPtr step,
                                               std::vector<Region> regions);
  Steps<std::vector<Box>> Holes(Tries& tries, StepPtr step, std::string array) {
    return HolesWithin(tries, std::move(step), std::move(array), std::nullopt);
  }
  Steps<std::vector<Box>> HolesWithin(Tries& tries, StepPtr step, std::string array,
                                      std::optional<Box> within);

 protected:
  // Adds the session's pins to a renewal of its lease, and ends those that are overdue.
  void ListPins(wire::Ping& ping);

 private:
  // One round of AwaitAny.
  Steps<std::size_t> PeekAtAll(Tries& tries, const std::vector<ReaderPtr>& readers, bool waits);
  // Finds where a new reader resumes, and confirms what any has been told.
  Steps<StepPtr> SeekPastLeap(Tries& tries, ReaderPtr reader, std::optional<Step> step,
                              core::Epoch counted);
  Steps<void> PrepareToOpen(Tries& tries, ReaderState& reader);
  // Open, for as long as no other call changes what the reader knows.
  Steps<StepPtr> Seek(Tries& tries, ReaderPtr reader, std::optional<Step> step);
  // Tells the ledger what an open is about to return.
  io::Signal<bool> NoteDelivered(const Tries& tries, const wire::Open& open, Step step,
                                 bool incomplete);
  // Fills in what a gateway has said of the step. The schema is the one that the request named.
  Status Describe(StepState& step, wire::Opened& opened);
  // Confirms the news that the consumer has taken from its other readers.
  Steps<void> ConfirmForOthers(Tries& tries, const ReaderState& reader);
  // Only a stream that has had a step is sure to have a record, and so to remember it. A reader
  // may never get one, so it repeats this while it waits.
  Steps<void> TellOfJob(Tries& tries, ReaderState& reader);
  // Finds where the consumer left off, for a new reader or one that has met a salvage.
  Steps<wire::Outcome> Resume(Tries& tries, ReaderState& reader);
  // Once it has `enough` matches, and all those of a patch, it leaves the rest.
  Steps<core::Plan> Locate(Tries& tries, StepState& step, const core::Layout& wanted,
                           std::vector<Digest> past_layouts = {}, std::size_t enough = SIZE_MAX);
  // For an answer that needs no plan: fails if the step has been discarded since it was opened.
  Steps<void> CheckNotDiscarded(Tries& tries, StepState& step);
  // Whether what came with the step's open may still be taken as current.
  [[nodiscard]] bool JustOpened(const StepState& step) const;
  // It fills in what the reader knows.
  Steps<void> ReleaseIn(Tries& tries, ReaderState& reader, core::Epoch epoch,
                        wire::Release release);

  // getting.cpp
  Steps<void> GetInTurn(Tries& tries, StepPtr step, std::vector<Target> pieces);
  // For more boxes than there is room to look up or plan at once.
  Steps<void> GetInParts(Tries& tries, const StepPtr& step, Targets pieces, std::size_t part_size);
  Steps<void> GetBoxes(Tries& tries, const StepPtr& step, Targets pieces);
  // If the plan would be too large, it fails, and sets `part_size` to fewer pieces.
  Steps<transfer::GetJob> PrepareBoxes(Tries& tries, StepState& step,
                                       const Arranged<Target>& targets, std::size_t& part_size);
  Steps<void> GetListed(Tries& tries, const StepPtr& step, std::shared_ptr<KnownCut> known,
                        Targets pieces);
  using MakeJob = std::function<Result<transfer::GetJob>(const core::Plan& of_layouts,
                                                         const core::Plan& of_boxes)>;
  Steps<transfer::GetJob> PrepareListed(Tries& tries, StepState& step, const ListedGet& get,
                                        const MakeJob& make_job);
  Steps<void> Summarize(Tries& tries, StepState& step, std::span<const Region> regions,
                        std::span<Statistics> found);
  // Locates the boxes, and the puts with these layouts, again and again while any of their
  // fragments is on a dead node.
  Steps<void> FollowRepair(StepState& step, const core::Layout& boxes,
                           std::span<const Digest> layouts, transfer::Whereabouts& whereabouts);
  // These two are as StepLists'.
  Steps<CutPtr> CutOf(Tries& tries, StepState& step);
  Steps<CutPtr> CutFor(Tries& tries, StepState& step, Targets pieces);
  StepLists::Lookup LookupOf(Tries& tries, StepState& step);

  Liaison& liaison_;
  Carrier& carrier_;
  StepLists& lists_;
  io::Loop& loop_ = liaison_.loop();
  GatewayLink& gateway_ = liaison_.gateway();
  BackgroundWork& background_ = liaison_.background();
  OwnPins pins_;
  MemoryTurn::Line listed_gets_;
  std::vector<TakenNews> unconfirmed_;
};

}  // namespace sluice::client
