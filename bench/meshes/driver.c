// The C driver: STREAM RANK_FILE.
#include <inttypes.h>
#include <sluice/sluice.h>
#include <stdio.h>

#include "rank.h"

typedef char Name[24];

static void Must(sluice_code code) {
  if (code != SLUICE_OK) Quit(sluice_error_message());
}

static sluice_dtype TypeOf(const struct MeshArray* array) {
  return array->element_bytes == 8 ? SLUICE_FLOAT64 : SLUICE_FLOAT32;
}

static sluice_declaration* Declare(const struct MeshRank* rank, Name* names, int64_t step) {
  static const double zero = 0;
  sluice_declaration* layout;
  Must(sluice_declaration_new(rank->writers, &layout));
  Must(sluice_declaration_add_consumers(layout, "bench", rank->readers));
  Must(sluice_declaration_set_fill_timeout(layout, 300000));
  Must(sluice_declaration_set_queue_limit(layout, 2));
  for (int64_t n = 0; n < rank->array_count; ++n) {
    const struct MeshArray* own = &rank->arrays[n];
    const sluice_array array = {.name = names[n],
                                .dtype = TypeOf(own),
                                .axes = 3,
                                .shape = own->shape,
                                .fill = own->has_fill ? &zero : NULL};
    if (step % own->every == 0) Must(sluice_declaration_set_array(layout, &array));
  }
  return layout;
}

// Lists the step's pieces both ways, and returns how many it has.
static size_t PiecesAt(const struct MeshRank* rank, Name* names, sluice_list** lists, int64_t step,
                       sluice_source* sources, sluice_target* targets, sluice_along* along) {
  size_t count = 0;
  for (const struct MeshPiece* p = rank->pieces; p < rank->pieces + rank->piece_count; ++p) {
    if (step % rank->arrays[p->array].every != 0) continue;
    const char* name = names[p->array];
    const sluice_dtype dtype = TypeOf(&rank->arrays[p->array]);
    sources[count] = (sluice_source){name, dtype, (int)p->axes, p->start, p->count, p->data, NULL};
    targets[count] = (sluice_target){name, dtype, (int)p->axes, p->start, p->count, p->data, NULL};
    along[count++] = (sluice_along){p->list < 0 ? NULL : lists[p->list], (int)p->axis};
  }
  return count;
}

int main(int argc, char** argv) {
  if (argc != 3) Quit("usage: STREAM RANK_FILE");
  const struct MeshRank* rank = LoadRank(argv[2]);
  const int64_t timeout = SLUICE_DEFAULT_TIMEOUT;
  Name names[rank->array_count];
  for (int64_t n = 0; n < rank->array_count; ++n) snprintf(names[n], sizeof(Name), "a%" PRId64, n);
  sluice_declaration* layouts[rank->period];
  for (int64_t step = 0; step < rank->period; ++step) layouts[step] = Declare(rank, names, step);
  sluice_list* lists[rank->list_count + 1];
  for (int64_t n = 0; n < rank->list_count; ++n) {
    const struct MeshList* list = &rank->lists[n];
    Must(sluice_list_new(list->indices, list->count, (int)list->axes, &lists[n]));
  }

  sluice_client* client;
  sluice_writer* writer = NULL;
  sluice_reader* reader = NULL;
  Must(sluice_connect(NULL, timeout, &client));
  Must(rank->is_writer ? sluice_open_writer(client, argv[1], rank->rank, timeout, &writer)
                       : sluice_open_reader(client, argv[1], "bench", rank->rank, &reader));
  sluice_source sources[rank->piece_count + 1];
  sluice_target targets[rank->piece_count + 1];
  sluice_along along[rank->piece_count + 1];
  for (int64_t number = 0; number < rank->steps; ++number) {
    const size_t count = PiecesAt(rank, names, lists, number, sources, targets, along);
    if (writer != NULL) {
      FillStep(number);
      Must(sluice_put_along(writer, number, layouts[number % rank->period], sources, along, count,
                            SLUICE_SEAL, timeout));
      continue;
    }
    sluice_step* step;
    Must(sluice_open(reader, number, timeout, &step));
    Must(sluice_get_along(step, targets, along, count, timeout));
    Must(sluice_release(step, timeout));
    sluice_step_free(step);
    VerifyStep(number);
  }
  if (writer != NULL) Must(sluice_writer_close(writer, timeout));
  sluice_reader_free(reader);
  sluice_writer_free(writer);
  sluice_client_free(client);
  for (int64_t n = 0; n < rank->list_count; ++n) sluice_list_free(lists[n]);
  for (int64_t step = 0; step < rank->period; ++step) sluice_declaration_free(layouts[step]);
}
