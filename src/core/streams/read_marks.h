// Two programs that read as one consumer would each get some of its steps, and both end cleanly.
//
// So the stream notes how far each consumer has read, which is one past the highest step that it
// has opened and released. A reader knows how much of that is its own doing, or was done before it
// began. If there is more, another reader has had its share. A script opens and releases
// in different processes. A release with no open at all, as an operator's is, counts for nothing.
//
// A script remembers nothing, so the stream notes for it that a program has read since it began.
// A step that the script had opened first does not count: it may have run the program on that one.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Before the pin of a step that its program has had is ended.
void NoteDropped(StagedStep& staged, const Unpin& unpin);
void NoteReadAndReleased(Stream& stream, const Consumer& consumer, Step step);
void ForgetReadFrom(Stream& stream, Step first);

// For a new reader. It counts what earlier ones have opened, since their releases may come late.
[[nodiscard]] Step ReadByEarlierReaders(const State& state, const Stream& stream,
                                        const Consumer& consumer);
// Refuses a reader that can account only for the steps before `known_to`.
[[nodiscard]] Status CheckSoleReader(const std::string& name, const Stream& stream,
                                     const Consumer& consumer, Step known_to);

void NoteScriptReads(Stream& stream, const Consumer& consumer);
void NoteScriptDisplaced(Stream& stream, const Consumer& consumer);
void NoteScriptTold(Stream& stream, const Consumer& consumer);
[[nodiscard]] Status CheckScriptNotDisplaced(const std::string& name, const Stream& stream,
                                             const Consumer& consumer);

}  // namespace sluice::core
