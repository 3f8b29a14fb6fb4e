// What one rank of a case does, and its values. Every driver uses this, so that only the calls to
// Sluice differ between the languages. cases.py writes the file that describes the rank.
#pragma once

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// Named "a" and its number. It has three axes, and is in the steps that are multiples of `every`.
struct MeshArray {
  int64_t element_bytes, every, has_fill;
  uint64_t shape[3];
};

struct MeshList {
  int64_t axes, count;
  const int64_t* indices;
};

struct MeshPiece {
  int64_t array, axes, list, axis;  // `list` is -1 for none.
  uint64_t start[3], count[3];
  void* data;
};

struct MeshRank {
  int64_t is_writer, rank, writers, readers, steps;
  int64_t period;  // Steps this far apart have the same arrays.
  int64_t array_count, list_count, piece_count;
  const struct MeshArray* arrays;
  const struct MeshList* lists;
  const struct MeshPiece* pieces;
};

// Call it once.
const struct MeshRank* LoadRank(const char* path);
// Writes the step's values into the pieces.
void FillStep(int64_t step);
// Checks every value of the pieces, and prints the time.
void VerifyStep(int64_t step);
__attribute__((noreturn)) void Quit(const char* message);

#ifdef __cplusplus
}
#endif
