// Rank 1 of a model of 12 cells and 2 levels. Its second cell is a halo, which it does not put.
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
  const int64_t timeout = SLUICE_DEFAULT_TIMEOUT;
  const uint64_t shape[] = {12, 2};
  const sluice_array array = {.name = "temp", .dtype = SLUICE_FLOAT64, .axes = 2, .shape = shape};
  sluice_declaration* layout;
  Check(sluice_declaration_new(/*participants=*/4, &layout));
  Check(sluice_declaration_set_array(layout, &array));
  Check(sluice_declaration_add_consumers(layout, "analysis", /*ranks=*/1));

  sluice_client* client;
  sluice_writer* writer;
  Check(sluice_connect(NULL, timeout, &client));
  Check(sluice_open_writer(client, "mesh", /*participant=*/1, timeout, &writer));

  const int64_t own[] = {11, SLUICE_SKIP, 2, 5};
  sluice_list* cells;
  Check(sluice_list_new(own, 4, /*axes=*/1, &cells));
  double temp[4][2];
  const uint64_t count[] = {4, 2};
  const sluice_source piece = {
      .array = "temp", .dtype = SLUICE_FLOAT64, .axes = 2, .count = count, .data = temp};
  const sluice_along along = {.list = cells, .axis = 0};
  for (int step = 0; step < 2; ++step) {
    for (int i = 0; i < 4; ++i) {
      for (int k = 0; k < 2; ++k) temp[i][k] = (double)(1000 * step + 100 * k + own[i]);
    }
    Check(sluice_put_along(writer, step, layout, &piece, &along, 1, SLUICE_SEAL, timeout));
  }
  sluice_list_free(cells);
  Check(sluice_writer_close(writer, timeout));

  sluice_writer_free(writer);
  sluice_client_free(client);
  sluice_declaration_free(layout);
}
