// The C client (C99 or later). It mirrors sluice/client.h, which gives each call's full contract.
//
// A call that can fail returns SLUICE_OK or a code, and never throws, exits or prints. After a
// failure, handles that it would have returned are NULL. Shapes and boxes are in C order and count
// from 0. Handles may be shared between threads and freed in any order, but not used across
// fork(). Every sluice_*_free accepts NULL. The numbers and layouts here never change.
#ifndef SLUICE_SLUICE_H_
#define SLUICE_SLUICE_H_

// NOLINTBEGIN(modernize-*,readability-identifier-naming,*-macro-usage): this header is C.
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

// ---- Errors

typedef int sluice_code;
enum {
  SLUICE_OK = 0,
  // Try again later. The client has already retried until the call's timeout.
  SLUICE_BACKPRESSURE = 1,
  SLUICE_UNAVAILABLE = 2,
  SLUICE_NOT_YET = 3,
  // Decide what to do about the step or the stream.
  SLUICE_INCOMPLETE = 10,
  SLUICE_END_OF_STREAM = 11,
  SLUICE_PRODUCER_LOST = 12,
  SLUICE_ALREADY_FREED = 13,
  SLUICE_ABORTED = 14,
  SLUICE_REWOUND = 15,
  SLUICE_DATA_LOST = 16,
  SLUICE_FENCED = 17,
  // Fix the call.
  SLUICE_INVALID_ARGUMENT = 20,
  SLUICE_OVERLAP = 21,
  SLUICE_CONFLICT = 22,
  SLUICE_TOO_LARGE = 23,
  SLUICE_NO_SUCH_ARRAY = 24,
  SLUICE_HOLE = 25,
  SLUICE_DENIED = 26,

  SLUICE_CANCELLED = 30,
  SLUICE_SYSTEM = 31
};

// The message of this thread's last failed call. Valid until its next failed call.
const char* sluice_error_message(void);
// The step that this thread's last failure names, or -1. SLUICE_INCOMPLETE and SLUICE_REWOUND name
// one, and so does SLUICE_DATA_LOST if the ledger was salvaged.
int64_t sluice_error_step(void);
// A stable lower-case name, such as "end_of_stream".
const char* sluice_code_name(sluice_code code);
bool sluice_is_retryable(sluice_code code);
// The library's version, such as "0.1.0".
const char* sluice_version(void);

// ---- Arrays and pieces

#define SLUICE_MAX_AXES 8
// Timeouts are in milliseconds.
/* A minute in which nothing moves: it spares a put or a get whose bytes are on their way, or wait
 * behind the host's others. Any other timeout bounds the whole call. */
#define SLUICE_DEFAULT_TIMEOUT INT64_C(60001)
#define SLUICE_FOREVER INT64_MAX

typedef int sluice_dtype;
enum {
  SLUICE_INT8 = 0,
  SLUICE_UINT8 = 1,
  SLUICE_INT16 = 2,
  SLUICE_UINT16 = 3,
  SLUICE_INT32 = 4,
  SLUICE_UINT32 = 5,
  SLUICE_INT64 = 6,
  SLUICE_UINT64 = 7,
  SLUICE_FLOAT32 = 8,
  SLUICE_FLOAT64 = 9,
  SLUICE_COMPLEX64 = 10,
  SLUICE_COMPLEX128 = 11,
  SLUICE_FLOAT16 = 12,
  SLUICE_BFLOAT16 = 13,
  SLUICE_BOOL = 14,
  SLUICE_TEXT = 15  // One byte of text, which runs along the last axis.
};

// The bits of the nearest such float, as for a fill value. Past the largest, that is infinity.
uint16_t sluice_to_float16(double value);
uint16_t sluice_to_bfloat16(double value);

typedef struct sluice_array {
  const char* name;
  sluice_dtype dtype;
  int axes;  // 0 for a scalar.
  const uint64_t* shape;
  const void* fill;         // One element that holes read as. NULL: a hole is an error.
  const char* const* dims;  // A name for each axis, or NULL.
  const char* units;        // May be NULL.
} sluice_array;

// A number, a text, or a list of either, that describes a step or one of its arrays.
typedef struct sluice_attribute {
  const char* name;
  bool is_text;
  bool is_list;        // Otherwise `count` is 1.
  sluice_dtype dtype;  // Of numbers.
  size_t count;
  const void* values;  // Packed numbers, or for texts, an array of `const char*`.
} sluice_attribute;

// A box of an array, and the memory that it is put from.
typedef struct sluice_source {
  const char* array;
  sluice_dtype dtype;  // The declared type, unless the array is convertible.
  int axes;
  const uint64_t* start;  // NULL: all zero.
  const uint64_t* count;
  const void* data;        // The box's first element. May be NULL if the box is empty.
  const int64_t* strides;  // Bytes between neighbours on each axis, of any sign. NULL: packed.
} sluice_source;

// The same for memory that a get fills.
typedef struct sluice_target {
  const char* array;
  sluice_dtype dtype;
  int axes;
  const uint64_t* start;
  const uint64_t* count;
  void* data;
  const int64_t* strides;
} sluice_target;

// ---- Index lists. One may serve many arrays, steps and threads.

typedef struct sluice_list sluice_list;

// An entry whose elements are neither put nor written to, such as a halo cell.
#define SLUICE_SKIP INT64_C(-1)

// Copies `indices`, which come in any order. They number the points of `axes` neighbouring axes in
// C order; usually that is 1. A get may repeat an index; a put may not.
sluice_code sluice_list_new(const int64_t* indices, size_t count, int axes, sluice_list** list);
// Calls that have started are not affected.
void sluice_list_free(sluice_list* list);

// Goes with a piece. Place i along its `axis` holds the array's index list[i]. There the piece
// starts at 0 and counts the list's entries.
typedef struct sluice_along {
  const sluice_list* list;  // NULL: the piece is a plain box.
  int axis;
} sluice_along;

// ---- Declarations. One may serve many steps. Do not change one while another thread uses it.

typedef struct sluice_declaration sluice_declaration;

sluice_code sluice_declaration_new(uint32_t participants, sluice_declaration** declaration);
void sluice_declaration_free(sluice_declaration* declaration);
// Copies everything that `array` points to. A name that is already there is replaced in place, and
// keeps its attributes and whether it is shared or fixed.
sluice_code sluice_declaration_set_array(sluice_declaration* declaration,
                                         const sluice_array* array);
sluice_code sluice_declaration_add_consumers(sluice_declaration* declaration, const char* group,
                                             uint32_t ranks);
sluice_code sluice_declaration_set_fill_timeout(sluice_declaration* declaration,
                                                int64_t timeout_ms);
sluice_code sluice_declaration_set_expected_bytes(sluice_declaration* declaration, uint64_t bytes);
sluice_code sluice_declaration_set_queue_limit(sluice_declaration* declaration, uint32_t steps);
// The stream's window: memory for so many steps is granted before the stream starts, and no other
// stream takes it. Count those that a reader keeps open, and the one that it waits for.
sluice_code sluice_declaration_set_open_steps(sluice_declaration* declaration, uint32_t steps);
// The most puts that one participant makes to the step. Small puts take more memory for each byte.
sluice_code sluice_declaration_set_puts_per_rank(sluice_declaration* declaration, uint32_t puts);
// Once released, a step stays for observers until a later one is declared. It awaits no subscriber.
sluice_code sluice_declaration_set_keep_newest(sluice_declaration* declaration, bool keep);
// Any number of ranks may then put the array, each of them whole and with the same bytes.
sluice_code sluice_declaration_set_shared(sluice_declaration* declaration, const char* array,
                                          bool shared);
// It then has the same values in every step until a rewind. Each writer puts its part once, and
// keeps a copy for the later steps.
sluice_code sluice_declaration_set_fixed(sluice_declaration* declaration, const char* array,
                                         bool fixed);
// Puts and gets may then use any type of real floats, whichever of those the array holds.
sluice_code sluice_declaration_set_convertible(sluice_declaration* declaration, const char* array,
                                               bool convertible);
// Puts then round the array's floats to so many bits of mantissa. 0: they stay as they are.
sluice_code sluice_declaration_set_keep_bits(sluice_declaration* declaration, const char* array,
                                             uint32_t bits);
// Copies an attribute to an array that has been set, or with NULL to the step. One of the same name
// is replaced in place.
sluice_code sluice_declaration_set_attribute(sluice_declaration* declaration, const char* array,
                                             const sluice_attribute* attribute);
// The same for one text.
sluice_code sluice_declaration_set_text(sluice_declaration* declaration, const char* array,
                                        const char* name, const char* text);

// ---- Connecting

typedef struct sluice_client sluice_client;

// Polled about every 100 ms on a thread that is blocked in a call, and as an open or a next ends.
// True ends that call with SLUICE_CANCELLED, and the client stays usable.
typedef bool (*sluice_interrupt_hook)(void* context);

// `cluster_file` NULL or empty: $SLUICE_CLUSTER. The file need not exist yet.
sluice_code sluice_connect(const char* cluster_file, int64_t timeout_ms, sluice_client** client);
sluice_code sluice_connect_interruptible(const char* cluster_file, int64_t timeout_ms,
                                         sluice_interrupt_hook interrupted, void* context,
                                         sluice_client** client);
void sluice_client_free(sluice_client* client);

// ---- Calls in the background

// The memory of a call's pieces belongs to the client until a wait returns or the call is freed.
// Its other arguments are copied.
typedef struct sluice_call sluice_call;
typedef struct sluice_step sluice_step;

bool sluice_call_done(const sluice_call* call);
// Blocks until the call ends, and returns its code. `step` receives what sluice_start_open or
// sluice_start_next opened; pass NULL for other calls.
sluice_code sluice_call_wait(sluice_call* call, sluice_step** step);
// Blocks until the pieces' memory is the caller's again: once a put has copied them all to its
// buffer, or else when the call ends, with its code. Only sluice_call_wait says that a put is
// saved.
sluice_code sluice_call_wait_copied(sluice_call* call);
// As sluice_call_wait, but a put that has failed is made again from its buffer, and waited for.
sluice_code sluice_call_retry(sluice_call* call, int64_t timeout_ms);
// Cancels the call if it is still running.
void sluice_call_free(sluice_call* call);

// ---- A job's ranks

// Processes that open writers or readers together. sluice/mpi.h makes this of a communicator.
typedef struct sluice_ranks {
  uint32_t rank;
  uint32_t size;
  int64_t handle;
  // Collective. Replaces each value by its greatest on any rank. False if that has failed.
  bool (*maximize)(int64_t handle, int64_t* values, int count);
} sluice_ranks;

#define SLUICE_RUN_NAME_BYTES 21
// Writes a name that no other run has, in that many bytes with its NUL. One process draws it, and
// tells the others.
sluice_code sluice_draw_run_name(char* name);

// ---- Writing

typedef struct sluice_writer sluice_writer;

// Fences the rank's earlier writers for good, and reopens a closed stream. If it fails or is
// cancelled, the stream closes again, but those writers may have been fenced.
sluice_code sluice_open_writer(const sluice_client* client, const char* stream,
                               uint32_t participant, int64_t timeout_ms, sluice_writer** writer);
// `run` names this copy of the model. NULL or empty: $SLUICE_RUN, which `sluice run` sets.
// `first_step` points to the number of the stream's very first step, or is NULL.
sluice_code sluice_open_writer_of_run(const sluice_client* client, const char* stream,
                                      uint32_t participant, const char* run,
                                      const uint64_t* first_step, int64_t timeout_ms,
                                      sluice_writer** writer);

// Collective, also on a rank whose client is NULL. Either all succeed, or all get the same error.
// The run's name is the one that any rank was given, or else one that rank 0 draws.
sluice_code sluice_open_writer_together(const sluice_client* client, const char* stream,
                                        sluice_ranks ranks, const char* run,
                                        const uint64_t* first_step, int64_t timeout_ms,
                                        sluice_writer** writer);

// Flags of a put.
enum {
  SLUICE_SEAL = 0,  // This is the participant's last put of the step.
  SLUICE_MORE = 1   // Another follows.
};

// Declares the step, unless `declaration` is NULL, and puts the pieces. SLUICE_OK means that they
// survive a node's loss. On any return their memory is the caller's again.
sluice_code sluice_put(const sluice_writer* writer, uint64_t step,
                       const sluice_declaration* declaration, const sluice_source* pieces,
                       size_t piece_count, int flags, int64_t timeout_ms);
sluice_code sluice_start_put(const sluice_writer* writer, uint64_t step,
                             const sluice_declaration* declaration, const sluice_source* pieces,
                             size_t piece_count, int flags, int64_t timeout_ms, sluice_call** call);
// The same with index lists: `along` has one element for each piece, or is NULL.
sluice_code sluice_put_along(const sluice_writer* writer, uint64_t step,
                             const sluice_declaration* declaration, const sluice_source* pieces,
                             const sluice_along* along, size_t piece_count, int flags,
                             int64_t timeout_ms);
sluice_code sluice_start_put_along(const sluice_writer* writer, uint64_t step,
                                   const sluice_declaration* declaration,
                                   const sluice_source* pieces, const sluice_along* along,
                                   size_t piece_count, int flags, int64_t timeout_ms,
                                   sluice_call** call);
// The same, but it first packs a copy of the pieces into at most `buffer_bytes` of memory, which
// the client allocates. That is freed when the put succeeds, or else with the call.
sluice_code sluice_start_put_buffered(const sluice_writer* writer, uint64_t step,
                                      const sluice_declaration* declaration,
                                      const sluice_source* pieces, const sluice_along* along,
                                      size_t piece_count, int flags, int64_t timeout_ms,
                                      uint64_t buffer_bytes, sluice_call** call);

// One participant's part of one step, written piece by piece.
typedef struct sluice_draft sluice_draft;

// Sends nothing. The first add declares the step, unless `declaration` is NULL.
sluice_code sluice_begin(const sluice_writer* writer, uint64_t step,
                         const sluice_declaration* declaration, sluice_draft** draft);
// On any return the pieces' memory is the caller's again. Up to 512 KiB are copied; more are waited
// for until they are saved. After a retryable code, repeat the call. Any other ends the draft.
sluice_code sluice_draft_add(const sluice_draft* draft, const sluice_source* pieces,
                             size_t piece_count, int64_t timeout_ms);
// The same with index lists, as sluice_put_along. A large add does not wait if a packed copy of it
// fits in `buffer_bytes`, which the client allocates.
sluice_code sluice_draft_add_buffered(const sluice_draft* draft, const sluice_source* pieces,
                                      const sluice_along* along, size_t piece_count,
                                      int64_t timeout_ms, uint64_t buffer_bytes);
// SLUICE_OK means that all adds survive a node's loss. It fails if any add has.
sluice_code sluice_draft_seal(const sluice_draft* draft, int64_t timeout_ms);
// Gives up what is not saved yet, and makes the draft's later calls fail. Neither of these seals.
void sluice_draft_drop(const sluice_draft* draft);
void sluice_draft_free(sluice_draft* draft);

// This participant has no more steps. Does not wait for readers.
sluice_code sluice_writer_close(const sluice_writer* writer, int64_t timeout_ms);
// Leaves without ending the stream: another process will carry on.
sluice_code sluice_writer_detach(const sluice_writer* writer, int64_t timeout_ms);
// Without a close or detach first, readers are told that a producer was lost.
void sluice_writer_free(sluice_writer* writer);

// ---- Reading

typedef struct sluice_reader sluice_reader;

sluice_code sluice_open_reader(const sluice_client* client, const char* stream, const char* group,
                               uint32_t rank, sluice_reader** reader);
// `ranks` is the size of its group, as this reader's job has it. 0: it does not say.
sluice_code sluice_open_reader_of_ranks(const sluice_client* client, const char* stream,
                                        const char* group, uint32_t rank, uint32_t ranks,
                                        sluice_reader** reader);
// Collective, as sluice_open_writer_together is. The ranks are the whole group.
sluice_code sluice_open_reader_together(const sluice_client* client, const char* stream,
                                        const char* group, sluice_ranks ranks,
                                        sluice_reader** reader);
void sluice_reader_free(sluice_reader* reader);

// Waits until every participant has sealed step `number`.
sluice_code sluice_open(const sluice_reader* reader, uint64_t number, int64_t timeout_ms,
                        sluice_step** step);
sluice_code sluice_start_open(const sluice_reader* reader, uint64_t number, int64_t timeout_ms,
                              sluice_call** call);
// Opens the oldest step that this consumer has not released and this reader has not opened.
sluice_code sluice_next(const sluice_reader* reader, int64_t timeout_ms, sluice_step** step);
sluice_code sluice_start_next(const sluice_reader* reader, int64_t timeout_ms, sluice_call** call);
// Releases a step, opened or not. An incomplete one is given up for the whole group. One that a
// rewind discarded gets SLUICE_REWOUND, until an open or a next has reported that rewind.
sluice_code sluice_reader_release(const sluice_reader* reader, uint64_t number, int64_t timeout_ms);
// Says that this consumer has dealt with the SLUICE_REWOUND or SLUICE_DATA_LOST that it was given.
// Every other call says so too, so this is only for a process that ends instead.
sluice_code sluice_reader_confirm(const sluice_reader* reader, int64_t timeout_ms);

uint64_t sluice_step_number(const sluice_step* step);
// How many times the stream had been rewound when the step was put.
uint32_t sluice_step_attempt(const sluice_step* step);
size_t sluice_step_array_count(const sluice_step* step);
// Describe an array. What `array` then points to lives as long as `step`.
sluice_code sluice_step_array(const sluice_step* step, size_t index, sluice_array* array);
sluice_code sluice_step_find_array(const sluice_step* step, const char* name, sluice_array* array);
// The bits of mantissa that the array was rounded to, or 0 if it was not.
sluice_code sluice_step_keep_bits(const sluice_step* step, const char* array, uint32_t* bits);
sluice_code sluice_step_convertible(const sluice_step* step, const char* array, bool* convertible);
sluice_code sluice_step_fixed(const sluice_step* step, const char* array, bool* fixed);
// The attributes of an array, or with NULL of the step. They live as long as `step`.
sluice_code sluice_step_attributes(const sluice_step* step, const char* array,
                                   const sluice_attribute** attributes, size_t* count);
// One of those. SLUICE_NO_SUCH_ARRAY if there is none of that name.
sluice_code sluice_step_find_attribute(const sluice_step* step, const char* array, const char* name,
                                       sluice_attribute* attribute);

// Disjoint boxes that cover what nobody put of `array`: for each, its start and then its count,
// one number an axis. Pass `*boxes` to sluice_free.
sluice_code sluice_step_holes(const sluice_step* step, const char* array, int64_t timeout_ms,
                              uint64_t** boxes, size_t* box_count);
void sluice_free(void* memory);

// Fills the pieces with exactly what was put. After an error their contents are unspecified.
sluice_code sluice_get(const sluice_step* step, const sluice_target* pieces, size_t piece_count,
                       int64_t timeout_ms);
sluice_code sluice_start_get(const sluice_step* step, const sluice_target* pieces,
                             size_t piece_count, int64_t timeout_ms, sluice_call** call);
// The same with index lists: `along` has one element for each piece, or is NULL.
sluice_code sluice_get_along(const sluice_step* step, const sluice_target* pieces,
                             const sluice_along* along, size_t piece_count, int64_t timeout_ms);
sluice_code sluice_start_get_along(const sluice_step* step, const sluice_target* pieces,
                                   const sluice_along* along, size_t piece_count,
                                   int64_t timeout_ms, sluice_call** call);
// The same for every Nth index. Place i along an axis of piece p holds the array's index
// start + i * every[p][axis], so its count is of what is taken. `every[p]` may be NULL.
sluice_code sluice_get_every(const sluice_step* step, const sluice_target* pieces,
                             const sluice_along* along, const uint64_t* const* every,
                             size_t piece_count, int64_t timeout_ms);
sluice_code sluice_start_get_every(const sluice_step* step, const sluice_target* pieces,
                                   const sluice_along* along, const uint64_t* const* every,
                                   size_t piece_count, int64_t timeout_ms, sluice_call** call);

// A box of an array that is not complex.
typedef struct sluice_region {
  const char* array;
  const uint64_t* start;  // NULL: the origin.
  const uint64_t* count;  // NULL: up to the end of each axis.
} sluice_region;

// Of the stored values, without holes, NaNs, and those that equal a fill value other than 0 or the
// attribute _FillValue or missing_value.
typedef struct sluice_statistics {
  uint64_t count;  // If it is 0, the next three are NaN.
  double minimum;
  double maximum;
  double mean;
  int64_t integer_minimum;  // Of integers, which a double may round. Cast those of a uint64.
  int64_t integer_maximum;
} sluice_statistics;

// Fills one for each region. The nodes compute them, so the values are not moved.
sluice_code sluice_get_statistics(const sluice_step* step, const sluice_region* regions,
                                  size_t region_count, int64_t timeout_ms,
                                  sluice_statistics* statistics);

// This consumer is done with the step, for good. The handle must still be freed.
sluice_code sluice_release(const sluice_step* step, int64_t timeout_ms);
sluice_code sluice_start_release(const sluice_step* step, int64_t timeout_ms, sluice_call** call);
// Lets the step leave memory, without releasing it, and waits for that.
sluice_code sluice_unpin(const sluice_step* step, int64_t timeout_ms);
// Unpins without waiting. It never releases.
void sluice_step_free(sluice_step* step);

// ---- Subscriptions

// All zeros is one rank that takes each step.
typedef struct sluice_subscription {
  uint32_t ranks;
  // The most complete steps that wait for the group. Past that, or if a put needs their room, it
  // skips the oldest that none of its ranks has opened. 0: it skips nothing.
  uint32_t max_lag;
  uint64_t every;             // It takes the steps whose numbers are multiples of this,
  const char* const* arrays;  // and that have any of these arrays, if there are some.
  size_t array_count;
  // Where a new group begins: at that step, or as far back as the stream has every step. With
  // neither, at the oldest step that waits for a subscriber, or else at the next to be declared.
  const uint64_t* first_step;
  bool from_oldest;
} sluice_subscription;

// Makes `group` a consumer of the stream, or changes its terms. `first_step` receives the step from
// which it misses none. That and `terms` may be NULL.
sluice_code sluice_subscribe(const sluice_client* client, const char* stream, const char* group,
                             const sluice_subscription* terms, int64_t timeout_ms,
                             uint64_t* first_step);
sluice_code sluice_unsubscribe(const sluice_client* client, const char* stream, const char* group,
                               int64_t timeout_ms);

// The steps first, first + stride, ..., last.
typedef struct sluice_step_range {
  uint64_t first;
  uint64_t last;
  uint64_t stride;
} sluice_step_range;

// The earlier steps that the group has skipped, and that no other step has told of. Pass `*ranges`
// to sluice_free.
sluice_code sluice_step_skipped(const sluice_step* step, sluice_step_range** ranges, size_t* count);
// The same for those that no step has told of yet, as at the end of the stream.
sluice_code sluice_reader_skipped(const sluice_reader* reader, int64_t timeout_ms,
                                  sluice_step_range** ranges, size_t* count);

// One of a group of workers, which it subscribes if need be. sluice_next takes a step that no other
// worker has. If it dies or drops the step, another takes that, and this one's release then gets
// SLUICE_CONFLICT. With `stand_by`, its stream ends only once the others have released their steps.
sluice_code sluice_open_worker(const sluice_client* client, const char* stream, const char* group,
                               bool stand_by, int64_t timeout_ms, sluice_reader** worker);
// The same with limits, of which 0 is none. It drops a step that it has had for `time_limit_ms`. A
// step is set aside after `max_deliveries`, or without that after one overrun. It stays for a
// worker with wider limits, and sluice_next gives SLUICE_CONFLICT in place of the stream's end.
sluice_code sluice_open_limited_worker(const sluice_client* client, const char* stream,
                                       const char* group, bool stand_by, int64_t time_limit_ms,
                                       uint32_t max_deliveries, int64_t timeout_ms,
                                       sluice_reader** worker);
// 1, and one more for each worker of the group that may have had the step before.
uint32_t sluice_step_delivery(const sluice_step* step);
// The sluice_next of whichever of the client's readers has a step, or an error, first. `*which` is
// its place, or `count` if the error is not one reader's. Ended streams are passed over, until all
// have ended.
sluice_code sluice_next_of_any(const sluice_client* client, sluice_reader* const* readers,
                               size_t count, int64_t timeout_ms, size_t* which, sluice_step** step);

// ---- Observing. An observer is no consumer and pins nothing, so its steps may be freed at any
// time.

typedef struct sluice_observer sluice_observer;

sluice_code sluice_open_observer(const sluice_client* client, const char* stream,
                                 sluice_observer** observer);
void sluice_observer_free(sluice_observer* observer);
// The numbers of the steps that are complete and not yet freed. Pass `*numbers` to sluice_free.
sluice_code sluice_observer_steps(const sluice_observer* observer, int64_t timeout_ms,
                                  uint64_t** numbers, size_t* count);
// Waits until every participant has sealed step `number`.
sluice_code sluice_observe(const sluice_observer* observer, uint64_t number, int64_t timeout_ms,
                           sluice_step** step);
// Opens the newest complete step, or waits for one.
sluice_code sluice_observe_latest(const sluice_observer* observer, int64_t timeout_ms,
                                  sluice_step** step);
// The same, but waits for one that is newer than any that this observer has opened.
sluice_code sluice_observe_next(const sluice_observer* observer, int64_t timeout_ms,
                                sluice_step** step);

// ---- Administration

#define SLUICE_WHOLE_GROUP INT64_C(-1)

// Records a step without waiting for its room.
sluice_code sluice_declare(const sluice_client* client, const char* stream, uint64_t step,
                           const sluice_declaration* declaration, int64_t timeout_ms);
// Ends the stream on behalf of all its participants.
sluice_code sluice_close_stream(const sluice_client* client, const char* stream,
                                int64_t timeout_ms);
// Discards one step, read or not.
sluice_code sluice_abort(const sluice_client* client, const char* stream, uint64_t step,
                         int64_t timeout_ms);
// Counts one consumer, or SLUICE_WHOLE_GROUP, as having released every step.
sluice_code sluice_retire(const sluice_client* client, const char* stream, const char* group,
                          int64_t rank, int64_t timeout_ms);
// Discards `first` and all later steps, and refuses every writer opened so far.
sluice_code sluice_rewind(const sluice_client* client, const char* stream, uint64_t first,
                          int64_t timeout_ms);
// The text of `sluice status --json`. Pass `*json` to sluice_free.
sluice_code sluice_status_json(const sluice_client* client, int64_t timeout_ms, char** json);
// Starts moving a node's fragments and vote away.
sluice_code sluice_drain_node(const sluice_client* client, uint32_t node, int64_t timeout_ms);
// Declares that a dead node will never return. Fails with SLUICE_CONFLICT while an unreleased step
// may be unreadable without it.
sluice_code sluice_remove_node(const sluice_client* client, uint32_t node, int64_t timeout_ms);
// Has a cluster that waits for missing nodes or folders go on without them. If the parity does not
// cover them, every step is lost for good. With a quorum, it only gives up the folders that release
// 0.3.0 went on without, if any.
sluice_code sluice_accept_loss(const sluice_client* client, int64_t timeout_ms);
// Caps what a stream's steps take, with parity. A trailing star names all streams with that prefix
// together. It replaces their last quota, and SLUICE_NO_CAP for both removes that.
#define SLUICE_NO_CAP UINT64_MAX
sluice_code sluice_set_quota(const sluice_client* client, const char* streams,
                             uint64_t memory_bytes, uint64_t flash_bytes, int64_t timeout_ms);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-*,readability-identifier-naming,*-macro-usage)

#endif  // SLUICE_SLUICE_H_
