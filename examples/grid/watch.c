// Looks at the newest step of the grid, as no consumer.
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
  sluice_observer* observer;
  sluice_step* step;
  Check(sluice_connect(NULL, SLUICE_DEFAULT_TIMEOUT, &client));
  Check(sluice_open_observer(client, "grid", &observer));
  Check(sluice_observe_latest(observer, SLUICE_DEFAULT_TIMEOUT, &step));

  sluice_attribute title;
  sluice_attribute range;
  Check(sluice_step_find_attribute(step, /*array=*/NULL, "title", &title));
  Check(sluice_step_find_attribute(step, "depth", "valid_range", &range));
  if (!title.is_text || range.dtype != SLUICE_FLOAT64 || range.count != 2) return EXIT_FAILURE;

  double depth[3];
  const sluice_target piece = {.array = "depth",
                               .dtype = SLUICE_FLOAT64,
                               .axes = 1,
                               .count = (uint64_t[]){3},
                               .data = depth};
  Check(sluice_get(step, &piece, 1, SLUICE_DEFAULT_TIMEOUT));
  printf("%s: %g %g %g of %g\n", *(const char* const*)title.values, depth[0], depth[1], depth[2],
         ((const double*)range.values)[1]);

  sluice_step_free(step);
  sluice_observer_free(observer);
  sluice_client_free(client);
}
