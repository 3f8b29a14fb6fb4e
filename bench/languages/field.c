#include "field.h"

#include <stdio.h>
#include <stdlib.h>

void Die(const char* message) {
  fprintf(stderr, "%s\n", message);
  exit(EXIT_FAILURE);
}

static uint64_t Number(const char* text) {
  char* end;
  const uint64_t number = strtoull(text, &end, 10);
  if (end == text || *end != '\0') Die("an argument is not a number");
  return number;
}

struct Field NewField(int argc, char** argv) {
  if (argc != 9) Die("usage: driver STREAM STEPS ARRAYS NZ NY NX HALO SUBSCRIBES");
  struct Field field = {.stream = argv[1],
                        .steps = Number(argv[2]),
                        .arrays = Number(argv[3]),
                        .shape = {Number(argv[4]), Number(argv[5]), Number(argv[6])},
                        .halo = Number(argv[7]),
                        .subscribes = Number(argv[8])};
  field.strides[2] = sizeof(double);
  field.strides[1] = field.strides[2] * (field.shape[2] + 2 * field.halo);
  field.strides[0] = field.strides[1] * (field.shape[1] + 2 * field.halo);
  field.values = calloc(field.arrays * field.shape[0], field.strides[0]);
  if (field.values == NULL) Die("out of memory");
  return field;
}

static double* Row(const struct Field* field, uint64_t plane, uint64_t row) {
  const uint64_t bytes = plane * field->strides[0] + (row + field->halo) * field->strides[1];
  return (double*)((char*)field->values + bytes) + field->halo;
}

double* Interior(const struct Field* field, uint64_t array) {
  return Row(field, array * field->shape[0], 0);
}

void Visit(const struct Field* field, uint64_t step, enum Action action) {
  int64_t expected = step;
  for (uint64_t plane = 0; plane < field->arrays * field->shape[0]; ++plane) {
    for (uint64_t row = 0; row < field->shape[1]; ++row) {
      double* values = Row(field, plane, row);
      for (uint64_t i = 0; i < field->shape[2]; ++i, ++expected) {
        if (action != kVerify) {
          values[i] = action == kFill ? expected : -1;
        } else if (values[i] != expected) {
          Die("a value came back wrong");
        }
      }
    }
  }
}
