// The arrays that the C and C++ drivers move.
#pragma once

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

struct Field {
  const char* stream;
  uint64_t steps, arrays, shape[3], halo, subscribes;
  int64_t strides[3];
  double* values;  // From calloc.
};

enum Action { kFill, kClear, kVerify };

struct Field NewField(int argc, char** argv);
double* Interior(const struct Field* field, uint64_t array);
// Acts on every value inside the halos.
void Visit(const struct Field* field, uint64_t step, enum Action action);
__attribute__((noreturn)) void Die(const char* message);

#ifdef __cplusplus
}
#endif
