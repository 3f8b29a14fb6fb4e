// Prints part of a row of each step.
#include <inttypes.h>
#include <sluice/sluice.h>
#include <stdio.h>
#include <stdlib.h>

static void Check(sluice_code code) {
  if (code != SLUICE_OK) {
    fprintf(stderr, "%s\n", sluice_error_message());
    exit(EXIT_FAILURE);
  }
}

int main(void) {
  sluice_client* client;
  sluice_reader* reader;
  Check(sluice_connect(NULL, SLUICE_DEFAULT_TIMEOUT, &client));
  Check(sluice_open_reader(client, "demo", "analysis", /*rank=*/0, &reader));

  double row[3];
  const sluice_target piece = {.array = "temp",
                               .dtype = SLUICE_FLOAT64,
                               .axes = 2,
                               .start = (uint64_t[]){1, 2},
                               .count = (uint64_t[]){1, 3},
                               .data = row};
  sluice_step* step;
  sluice_code code;
  while ((code = sluice_next(reader, SLUICE_DEFAULT_TIMEOUT, &step)) != SLUICE_END_OF_STREAM) {
    Check(code);
    Check(sluice_get(step, &piece, 1, SLUICE_DEFAULT_TIMEOUT));
    printf("step %" PRIu64 ": %g %g %g\n", sluice_step_number(step), row[0], row[1], row[2]);
    Check(sluice_release(step, SLUICE_DEFAULT_TIMEOUT));
    sluice_step_free(step);
  }

  sluice_reader_free(reader);
  sluice_client_free(client);
}
