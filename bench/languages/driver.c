// The C driver. run.py describes the arguments and the output.
#include <inttypes.h>
#include <sluice/sluice.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include "field.h"

static void Must(sluice_code code) {
  if (code != SLUICE_OK) Die(sluice_error_message());
}

static double Now(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + 1e-9 * now.tv_nsec;
}

int main(int argc, char** argv) {
  const struct Field field = NewField(argc, argv);
  const int64_t timeout = SLUICE_DEFAULT_TIMEOUT;
  char names[field.arrays][24];
  sluice_source sources[field.arrays];
  sluice_target targets[field.arrays];
  sluice_declaration* layout;
  Must(sluice_declaration_new(1, &layout));
  if (!field.subscribes) Must(sluice_declaration_add_consumers(layout, "bench", 1));
  for (uint64_t n = 0; n < field.arrays; ++n) {
    snprintf(names[n], sizeof names[n], "a%" PRIu64, n);
    const sluice_array array = {
        .name = names[n], .dtype = SLUICE_FLOAT64, .axes = 3, .shape = field.shape};
    Must(sluice_declaration_set_array(layout, &array));
    double* data = Interior(&field, n);
    sources[n] = (sluice_source){names[n], array.dtype, 3, NULL, field.shape, data, field.strides};
    targets[n] = (sluice_target){names[n], array.dtype, 3, NULL, field.shape, data, field.strides};
  }
  sluice_client* client;
  sluice_writer* writer;
  sluice_reader* reader;
  Must(sluice_connect(NULL, timeout, &client));
  Must(sluice_open_writer(client, field.stream, 0, timeout, &writer));
  const sluice_subscription terms = {.max_lag = 1};
  if (field.subscribes)
    Must(sluice_subscribe(client, field.stream, "bench", &terms, timeout, NULL));
  Must(field.subscribes == 2
           ? sluice_open_worker(client, field.stream, "bench", true, timeout, &reader)
           : sluice_open_reader(client, field.stream, "bench", 0, &reader));

  for (uint64_t number = 0; number < field.steps; ++number) {
    Visit(&field, number, kFill);
    const double put_start = Now();
    Must(sluice_put(writer, number, layout, sources, field.arrays, SLUICE_SEAL, timeout));
    const double put_s = Now() - put_start;

    Visit(&field, number, kClear);
    const double get_start = Now();
    sluice_step* step;
    Must(sluice_next(reader, timeout, &step));
    Must(sluice_get(step, targets, field.arrays, timeout));
    Must(sluice_release(step, timeout));
    sluice_step_free(step);
    printf("%.9f %.9f\n", put_s, Now() - get_start);
    Visit(&field, number, kVerify);
  }
  Must(sluice_writer_close(writer, timeout));
  sluice_reader_free(reader);
  sluice_writer_free(writer);
  sluice_client_free(client);
  sluice_declaration_free(layout);
  free(field.values);
}
