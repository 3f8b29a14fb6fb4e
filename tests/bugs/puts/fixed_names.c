/* Usage: STEP fixed|plain fill|none seal|open. Puts station names, and with "seal" a field too. */
#include <sluice/sluice.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void Check(sluice_code code) {
  if (code == SLUICE_OK) return;
  fprintf(stderr, "%s\n", sluice_error_message());
  exit(1);
}

int main(int count, char** words) {
  if (count != 5) return 2;
  const uint64_t step = strtoull(words[1], NULL, 10), shape[] = {2, 4}, two[] = {2};
  const sluice_array names = {.name = "station",
                              .dtype = SLUICE_TEXT,
                              .axes = 2,
                              .shape = shape,
                              .fill = strcmp(words[3], "fill") == 0 ? "" : NULL};
  const sluice_array field = {.name = "t", .dtype = SLUICE_FLOAT64, .axes = 1, .shape = two};
  sluice_declaration* layout;
  Check(sluice_declaration_new(1, &layout));
  Check(sluice_declaration_set_array(layout, &names));
  Check(sluice_declaration_set_array(layout, &field));
  if (strcmp(words[2], "fixed") == 0) Check(sluice_declaration_set_fixed(layout, "station", 1));
  Check(sluice_declaration_add_consumers(layout, "g", 1));
  sluice_client* client;
  sluice_writer* writer;
  Check(sluice_connect(NULL, SLUICE_DEFAULT_TIMEOUT, &client));
  Check(sluice_open_writer(client, "s", 0, SLUICE_DEFAULT_TIMEOUT, &writer));
  const double values[] = {1, 2};
  const sluice_source pieces[] = {
      {.array = "station", .dtype = SLUICE_TEXT, .axes = 2, .count = shape, .data = "Rye\0Deal"},
      {.array = "t", .dtype = SLUICE_FLOAT64, .axes = 1, .count = two, .data = values}};
  Check(sluice_put(writer, step, layout, &pieces[0], 1, SLUICE_MORE, SLUICE_DEFAULT_TIMEOUT));
  if (strcmp(words[4], "seal") == 0)
    Check(sluice_put(writer, step, layout, &pieces[1], 1, SLUICE_SEAL, SLUICE_DEFAULT_TIMEOUT));
  Check(sluice_writer_detach(writer, SLUICE_DEFAULT_TIMEOUT));
}
