// What an import does to a stream and its steps. See protocol/import_commands.h.
#pragma once

#include "core/rules/rules.h"

namespace sluice::core {

// `epoch` is the command's.
[[nodiscard]] Status Apply(StreamContext& context, Epoch epoch, Import& import);
// For a stream that is new here.
void TakeRecord(const State& state, Stream& stream, const Stream& record,
                const ImportStream& import);
// For a step that has just become complete.
void NoteImported(const Stream& stream, StagedStep& staged);

// The declaration that readers are shown, and its digest.
[[nodiscard]] Declaration ShownDeclaration(const StagedStep& staged);
[[nodiscard]] const Digest& ShownDigest(const StagedStep& staged);
// What anyone but an importer gets for declaring or putting an imported step.
[[nodiscard]] Error WasImported(const StagedStep& staged);

}  // namespace sluice::core
