// A step that is written piece by piece.
#include "boundary.h"

using namespace sluice;
using namespace sluice::c;

struct sluice_draft {
  Draft draft;
};

sluice_code sluice_begin(const sluice_writer* writer, uint64_t step,
                         const sluice_declaration* declaration, sluice_draft** draft) {
  return Create(draft, [&]() -> Result<Draft> {
    const Writer& owner = Required(writer, "writer")->writer;
    return declaration != nullptr ? owner.Begin(step, declaration->declaration) : owner.Begin(step);
  });
}

sluice_code sluice_draft_add(const sluice_draft* draft, const sluice_source* pieces,
                             size_t piece_count, int64_t timeout_ms) {
  return sluice_draft_add_buffered(draft, pieces, nullptr, piece_count, timeout_ms, 0);
}

sluice_code sluice_draft_add_buffered(const sluice_draft* draft, const sluice_source* pieces,
                                      const sluice_along* along, size_t piece_count,
                                      int64_t timeout_ms, uint64_t buffer_bytes) {
  bool was_judged = false;
  const sluice_code code = Guard([&] {
    const std::vector<Source> sources = ToPieces(pieces, along, piece_count);
    const AddOptions options{ToTimeout(timeout_ms), buffer_bytes};
    was_judged = true;
    return Required(draft, "draft")->draft.Add(sources, options);
  });
  if (!was_judged) sluice_draft_drop(draft);
  return code;
}

sluice_code sluice_draft_seal(const sluice_draft* draft, int64_t timeout_ms) {
  return Guard([&] { return Required(draft, "draft")->draft.Seal(ToTimeout(timeout_ms)); });
}

void sluice_draft_drop(const sluice_draft* draft) {
  if (draft != nullptr) draft->draft.Drop();
}

void sluice_draft_free(sluice_draft* draft) { Destroy(draft); }
