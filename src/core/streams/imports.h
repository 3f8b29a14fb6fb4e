// What an import does to a stream and its steps. See protocol/import_commands.h.
#pragma once

#include "core/rules.h"

namespace sluice::core {

// `epoch` is the command's.
[[nodiscard]] Status Apply(StreamContext& context, Epoch epoch, Import& import);
// For a buffer that has just become complete.
void NoteImported(const Stream& stream, Buffer& buffer);

// Whether the step is in the export that the stream's record came from. A loss that came with that
// record neither covers such a step, nor keeps it from being put.
[[nodiscard]] bool ComesByImport(const Stream& stream, Step step);
// Whether a reader in `epoch` began before the stream's record came. The rewinds in that record are
// news to it only if they are to its consumer, so it must resume as a new reader does.
[[nodiscard]] bool PredatesImport(const Stream& stream, Epoch epoch, const Consumer& consumer);

// The declaration that readers are shown, and its digest.
[[nodiscard]] Declaration ShownDeclaration(const Buffer& buffer);
[[nodiscard]] const Digest& ShownDigest(const Buffer& buffer);
// What anyone but an importer gets for declaring or putting an imported step.
[[nodiscard]] Error WasImported(const Buffer& buffer);

}  // namespace sluice::core
