// Puts three steps of a 4 x 6 field.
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
  const uint64_t shape[] = {4, 6};
  const sluice_array array = {.name = "temp", .dtype = SLUICE_FLOAT64, .axes = 2, .shape = shape};
  sluice_declaration* layout;
  Check(sluice_declaration_new(/*participants=*/1, &layout));
  Check(sluice_declaration_set_array(layout, &array));
  Check(sluice_declaration_add_consumers(layout, "analysis", /*ranks=*/1));

  sluice_client* client;
  sluice_writer* writer;
  Check(sluice_connect(NULL, SLUICE_DEFAULT_TIMEOUT, &client));
  Check(sluice_open_writer(client, "demo", /*participant=*/0, SLUICE_DEFAULT_TIMEOUT, &writer));

  double temp[4][6];
  const sluice_source piece = {
      .array = "temp", .dtype = SLUICE_FLOAT64, .axes = 2, .count = shape, .data = temp};
  for (int step = 0; step < 3; ++step) {
    for (int j = 0; j < 4; ++j) {
      for (int i = 0; i < 6; ++i) temp[j][i] = 100 * step + 10 * j + i;
    }
    Check(sluice_put(writer, step, layout, &piece, 1, SLUICE_SEAL, SLUICE_DEFAULT_TIMEOUT));
  }
  Check(sluice_writer_close(writer, SLUICE_DEFAULT_TIMEOUT));

  sluice_writer_free(writer);
  sluice_client_free(client);
  sluice_declaration_free(layout);
}
