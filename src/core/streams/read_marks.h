// Two programs that read as one consumer would each get some of its steps, and both end cleanly.
//
// So the stream notes the last few steps that each consumer has opened and released, in any order.
// A reader is shown them when it asks for the next step, and whenever its own release pushes one
// out. If it has not had one, and no earlier reader had that before it began, another reader has
// had its share. The marks name no reader, so ranks that keep in step share one record. A script
// opens and releases in different processes. A release with no open, as an operator's is, leaves no
// mark.
//
// A rewind that leaves a consumer no mark would hide the earlier ones that those had pushed out. So
// they are set aside, and a reader is shown them when it confirms the rewind.
//
// A script remembers nothing, so the stream notes for it that a program has read since it began.
// A step that the script had opened first does not count: it may have run the program on that one.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Before the pin of a step that its program has had is ended.
void NoteDropped(StagedStep& staged, const Unpin& unpin);
void NoteReadAndReleased(Stream& stream, const Consumer& consumer, Step step);
// For a rewind, before it begins the next attempt.
void ForgetReadFrom(Stream& stream, Step first);
void ForgetMarksOf(Stream& stream, const std::string& group);

[[nodiscard]] ReadMarks MarksOf(const Stream& stream, const Consumer& consumer);
[[nodiscard]] std::optional<DiscardedMarks> DiscardedMarksOf(const Stream& stream,
                                                             const Consumer& consumer);
// For a new reader. It counts what earlier ones have opened, since their releases may come late.
[[nodiscard]] std::vector<Step> ReadByEarlierReaders(const State& state, const Stream& stream,
                                                     const Consumer& consumer);
// Refuses a reader that has yet to see one of the marks. It says which it has `seen`, and `opened`.
[[nodiscard]] Status CheckMarksSeen(const Stream& stream, const Consumer& consumer,
                                    const std::vector<Step>& seen, const std::set<Step>& opened);

void NoteScriptReads(Stream& stream, const Consumer& consumer);
void NoteScriptDisplaced(Stream& stream, const Consumer& consumer);
void NoteScriptTold(Stream& stream, const Consumer& consumer);
[[nodiscard]] Status CheckScriptNotDisplaced(const std::string& name, const Stream& stream,
                                             const Consumer& consumer);

}  // namespace sluice::core
