// `ranks STREAM PARTICIPANTS`, like its twins in other languages, puts each rank's number. If that
// fills the step, each reads it all as a rank of group "g". It prints the sum, or its error.
#include <sluice/mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kMostRanks = 8, kConnectMs = 5000 };

static sluice_code Write(const sluice_client* client, const char* stream, sluice_ranks ranks,
                         uint64_t participants) {
  const int32_t own = (int32_t)ranks.rank;
  const sluice_array array = {
      .name = "a", .dtype = SLUICE_INT32, .axes = 1, .shape = &participants};
  const sluice_source piece = {.array = "a",
                               .dtype = SLUICE_INT32,
                               .axes = 1,
                               .start = (uint64_t[]){ranks.rank},
                               .count = (uint64_t[]){1},
                               .data = &own};
  sluice_declaration* layout = NULL;
  sluice_writer* writer = NULL;
  sluice_code code = sluice_open_writer_together(client, stream, ranks, NULL, NULL,
                                                 SLUICE_DEFAULT_TIMEOUT, &writer);
  if (!code) code = sluice_declaration_new((uint32_t)participants, &layout);
  if (!code) code = sluice_declaration_set_array(layout, &array);
  if (!code) code = sluice_declaration_add_consumers(layout, "g", (uint32_t)participants);
  if (!code) code = sluice_put(writer, 0, layout, &piece, 1, SLUICE_SEAL, SLUICE_DEFAULT_TIMEOUT);
  if (!code) code = sluice_writer_close(writer, SLUICE_DEFAULT_TIMEOUT);
  sluice_writer_free(writer);
  sluice_declaration_free(layout);
  return code;
}

static sluice_code Read(const sluice_client* client, const char* stream, sluice_ranks ranks,
                        int* sum) {
  int32_t all[kMostRanks] = {0};
  const sluice_target piece = {.array = "a",
                               .dtype = SLUICE_INT32,
                               .axes = 1,
                               .count = (uint64_t[]){ranks.size},
                               .data = all};
  sluice_reader* reader = NULL;
  sluice_step* step = NULL;
  sluice_code code = sluice_open_reader_together(client, stream, "g", ranks, &reader);
  if (!code) code = sluice_next(reader, SLUICE_DEFAULT_TIMEOUT, &step);
  if (!code) code = sluice_get(step, &piece, 1, SLUICE_DEFAULT_TIMEOUT);
  if (!code) code = sluice_release(step, SLUICE_DEFAULT_TIMEOUT);
  for (int rank = 0; rank < kMostRanks; ++rank) *sum += all[rank];
  sluice_step_free(step);
  sluice_reader_free(reader);
  return code;
}

int main(int count, char** words) {
  MPI_Init(&count, &words);
  const sluice_ranks ranks = sluice_ranks_of(MPI_COMM_WORLD);
  const uint64_t participants = strtoull(words[2], NULL, 0);
  sluice_client* client = NULL;
  int sum = 0;
  sluice_connect(NULL, kConnectMs, &client);
  sluice_code code = Write(client, words[1], ranks, participants);
  if (!code && participants == ranks.size) code = Read(client, words[1], ranks, &sum);
  code ? printf("%d %s\n", code, sluice_error_message()) : printf("0 %d\n", sum);
  sluice_client_free(client);
  return MPI_Finalize();
}
