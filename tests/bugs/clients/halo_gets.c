// Gets two tiles of "t" that overlap in a halo into one array, by two non-blocking gets or ("one")
// by one get.
#include <sluice/sluice.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kCells = 1000, kHalo = 10, kTile = kCells / 2 + kHalo };

static void Check(sluice_code code) {
  if (code == SLUICE_OK) return;
  fprintf(stderr, "%s\n", sluice_error_message());
  exit(1);
}

int main(int count, char** words) {
  static double t[kCells];
  sluice_client* client;
  sluice_reader* reader;
  sluice_step* step;
  Check(sluice_connect(NULL, SLUICE_DEFAULT_TIMEOUT, &client));
  Check(sluice_open_reader(client, "s", "g", 0, &reader));
  const uint64_t starts[] = {0, kCells - kTile}, length = kTile;
  sluice_target tiles[2];
  for (int n = 0; n < 2; ++n) {
    tiles[n] = (sluice_target){.array = "t",
                               .dtype = SLUICE_FLOAT64,
                               .axes = 1,
                               .start = &starts[n],
                               .count = &length,
                               .data = &t[starts[n]]};
  }
  int wrong = 0, outside = 0;
  while (sluice_next(reader, SLUICE_DEFAULT_TIMEOUT, &step) == SLUICE_OK) {
    if (count > 1 && strcmp(words[1], "one") == 0) {
      Check(sluice_get(step, tiles, 2, SLUICE_DEFAULT_TIMEOUT));
    } else {
      sluice_call* calls[2];
      for (int n = 0; n < 2; ++n)
        Check(sluice_start_get(step, &tiles[n], 1, SLUICE_DEFAULT_TIMEOUT, &calls[n]));
      for (int n = 0; n < 2; ++n) Check(sluice_call_wait(calls[n], NULL));
      for (int n = 0; n < 2; ++n) sluice_call_free(calls[n]);
    }
    for (int cell = 0; cell < kCells; ++cell) {
      wrong += t[cell] != cell;
      outside += t[cell] != cell && (cell < kCells - kTile || cell >= kTile);
    }
    Check(sluice_release(step, SLUICE_DEFAULT_TIMEOUT));
    sluice_step_free(step);
  }
  printf("%d %d\n", wrong, outside);
}
