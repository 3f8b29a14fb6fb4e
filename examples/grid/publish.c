// Two ranks publish a model's levels, with attributes, for whoever cares to look.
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
  const double depth[3] = {5, 15, 30};
  const uint64_t levels = 3;
  const double range[2] = {0, 6000};
  const sluice_array array = {
      .name = "depth", .dtype = SLUICE_FLOAT64, .axes = 1, .shape = &levels};
  const sluice_attribute valid_range = {
      .name = "valid_range", .is_list = true, .dtype = SLUICE_FLOAT64, .count = 2, .values = range};
  sluice_declaration* layout;
  Check(sluice_declaration_new(/*participants=*/2, &layout));
  Check(sluice_declaration_set_keep_newest(layout, true));
  Check(sluice_declaration_set_array(layout, &array));
  Check(sluice_declaration_set_shared(layout, "depth", true));
  Check(sluice_declaration_set_attribute(layout, "depth", &valid_range));
  Check(sluice_declaration_set_text(layout, /*array=*/NULL, "title", "Bay of Fundy"));

  sluice_client* client;
  Check(sluice_connect(NULL, SLUICE_DEFAULT_TIMEOUT, &client));
  const sluice_source piece = {
      .array = "depth", .dtype = SLUICE_FLOAT64, .axes = 1, .count = &levels, .data = depth};
  for (uint32_t rank = 0; rank < 2; ++rank) {
    sluice_writer* writer;
    Check(sluice_open_writer(client, "grid", rank, SLUICE_DEFAULT_TIMEOUT, &writer));
    Check(sluice_put(writer, 0, layout, &piece, 1, SLUICE_SEAL, SLUICE_DEFAULT_TIMEOUT));
    Check(sluice_writer_close(writer, SLUICE_DEFAULT_TIMEOUT));
    sluice_writer_free(writer);
  }
  sluice_declaration_free(layout);
  sluice_client_free(client);
}
