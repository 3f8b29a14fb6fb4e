#include "rank.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

// A piece's memory as rows and columns. An element's bits are the sum of its row's term, its
// column's and the step's, or 0 where its column's mask says that nobody puts it.
struct Terms {
  int64_t rows, columns;
  const uint32_t* row_terms;
  const uint32_t* column_terms;
  const uint32_t* column_masks;
};

// NOLINTBEGIN(*-avoid-non-const-global-variables): a process is one rank.
static struct MeshRank rank;
static struct Terms* terms;  // By piece.
// NOLINTEND(*-avoid-non-const-global-variables)

void Quit(const char* message) {
  fprintf(stderr, "%s\n", message);
  exit(EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe)
}

static void* Allocate(size_t bytes) {
  void* memory = malloc(bytes + 1);
  if (memory == NULL) Quit("out of memory");
  return memset(memory, 0xDE, bytes);
}

static void* Read(FILE* file, void* into, size_t bytes) {
  if (into == NULL) into = Allocate(bytes);
  if (fread(into, 1, bytes, file) != bytes) Quit("the rank's file ends early");
  return into;
}

// NOLINTBEGIN(*-unix.Malloc): what is loaded lasts as long as the process.
const struct MeshRank* LoadRank(const char* path) {
  FILE* file = fopen(path, "rb");
  if (file == NULL) Quit("cannot open the rank's file");
  Read(file, &rank, 9 * sizeof(int64_t));
  rank.arrays = Read(file, NULL, rank.array_count * sizeof *rank.arrays);
  struct MeshList* lists = Allocate(rank.list_count * sizeof *lists);
  for (struct MeshList* list = lists; list < lists + rank.list_count; ++list) {
    Read(file, list, 2 * sizeof(int64_t));
    list->indices = Read(file, NULL, list->count * sizeof(int64_t));
  }
  struct MeshPiece* pieces = Allocate(rank.piece_count * sizeof *pieces);
  terms = Allocate(rank.piece_count * sizeof *terms);
  for (int64_t n = 0; n < rank.piece_count; ++n) {
    Read(file, &pieces[n], 10 * sizeof(int64_t));
    int64_t same_as;  // An earlier piece that has the same terms, or this one.
    Read(file, &same_as, sizeof same_as);
    struct Terms* own = &terms[n];
    if (same_as < n) {
      *own = terms[same_as];
    } else {
      Read(file, own, 2 * sizeof(int64_t));
      own->row_terms = Read(file, NULL, own->rows * sizeof(uint32_t));
      own->column_terms = Read(file, NULL, own->columns * sizeof(uint32_t));
      own->column_masks = Read(file, NULL, own->columns * sizeof(uint32_t));
    }
    pieces[n].data =
        Allocate(own->rows * own->columns * rank.arrays[pieces[n].array].element_bytes);
  }
  fclose(file);
  rank.lists = lists;
  rank.pieces = pieces;
  return &rank;
}
// NOLINTEND(*-unix.Malloc)

// Returns the bits that differ. `wide` and `fill` are constants, so each use is one vector loop.
__attribute__((always_inline)) static inline uint64_t VisitPiece(void* data, struct Terms own,
                                                                 uint32_t salt, int wide,
                                                                 int fill) {
  uint64_t wrong_wide = 0;
  uint32_t wrong = 0;
  for (int64_t row = 0; row < own.rows; ++row) {
    const uint32_t first = salt + own.row_terms[row];
    uint32_t* restrict narrow_row = (uint32_t*)data + row * own.columns;
    uint64_t* restrict wide_row = (uint64_t*)data + row * own.columns;
    for (int64_t at = 0; at < own.columns; ++at) {
      const uint32_t bits = (first + own.column_terms[at]) & own.column_masks[at];
      const uint64_t twice = (uint64_t)bits << 32U | bits;
      if (fill && wide) wide_row[at] = twice;
      if (fill && !wide) narrow_row[at] = bits;
      if (!fill && wide) wrong_wide |= wide_row[at] ^ twice;
      if (!fill && !wide) wrong |= narrow_row[at] ^ bits;
    }
  }
  return wrong_wide | wrong;
}

__attribute__((always_inline)) static inline void Visit(int64_t step, int fill) {
  for (int64_t n = 0; n < rank.piece_count; ++n) {
    const struct MeshPiece* piece = &rank.pieces[n];
    const struct MeshArray* array = &rank.arrays[piece->array];
    if (step % array->every != 0) continue;
    const uint32_t salt = (uint32_t)step * 0x85EBCA6BU + (uint32_t)piece->array * 0xC2B2AE35U;
    const uint64_t wrong = array->element_bytes == 8
                               ? VisitPiece(piece->data, terms[n], salt, 1, fill)
                               : VisitPiece(piece->data, terms[n], salt, 0, fill);
    if (wrong != 0) Quit("a value came back wrong");
  }
}

void FillStep(int64_t step) { Visit(step, 1); }

void VerifyStep(int64_t step) {
  Visit(step, 0);
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  printf("%.9f\n", now.tv_sec + 1e-9 * now.tv_nsec);
}
