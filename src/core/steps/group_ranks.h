// Readers of different sizes never count together.
//
// Each rank reads its part, and the parts go by the size of its job. So a step is dealt to a group
// in one size at a time, at first the one that it declares, and only readers of that size may open
// or release it. When a reader begins with the group's present size, every step that the group has
// yet to finish is dealt anew in that size, and its earlier releases are void.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// As the newest step that still has a record, and declares it, has it. That step may be freed.
[[nodiscard]] const ConsumerGroup* FindDeclared(const State& state, const Stream& stream,
                                                const std::string& group);
// That of the group's subscription, or the declared one if that is more.
[[nodiscard]] std::uint32_t PresentRanks(const State& state, const Stream& stream,
                                         const std::string& group);
// Before steps are dealt to the group in this size. A rank was retired from a job of one size, and
// has another part in any other, so a new size ends the retirements of single ranks.
void NoteLatestRanks(Stream& stream, const std::string& group, std::uint32_t ranks);
// `place` is in StepHolders::groups.
void SetRanks(State& state, StagedStep& staged, std::size_t place, std::uint32_t ranks);
// For a reader that begins, and says that its job has `ranks`.
[[nodiscard]] Status DealToJob(State& state, Stream& stream, const std::string& group,
                               std::uint32_t ranks);

// Refuses a caller that has `stated` another size than its group's subscription. One that has
// stated none gives 0, and is refused once the group has had two.
[[nodiscard]] Status CheckStatedRanks(const std::string& name, const Stream& stream,
                                      const std::string& group, std::uint32_t stated);
// Refuses a reader whose group holds a step from `first` to `last` in another size.
[[nodiscard]] Status CheckDealtTo(const State& state, const Stream& stream,
                                  const std::string& group, std::uint32_t stated, Step first,
                                  Step last);
// The same for an open. One whose reader has had no step says when that began. It waits if it is
// ahead of its model, and is told to resume, as in wire::Open, if that would deal the steps to it.
[[nodiscard]] Status CheckDealtToReader(const State& state, const Stream& stream,
                                        const std::string& group, std::uint32_t stated, Step first,
                                        Step last, LogIndex began_at);
// Refuses a reader that would take the news that is due to its successor.
[[nodiscard]] Status CheckMayTakeNews(const std::string& name, const Stream& stream,
                                      const std::string& group, std::uint32_t stated);
// For a reader at the end of the stream, whose successor may have freed every step that it lacks.
[[nodiscard]] Status CheckNotReplaced(const State& state, const std::string& name,
                                      const Stream& stream, const std::string& group,
                                      std::uint32_t stated);

}  // namespace sluice::core
