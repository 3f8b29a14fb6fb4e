// A C program whose library must neither end nor hang it. Its first argument picks what it does.
#include <dirent.h>
#include <sluice/sluice.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

enum { kBadSetUp = 2, kPatience = 90000, kShortTimeout = 5000, kCells = 1 << 21 };

static sluice_client* client;
static sluice_writer* writer;
static sluice_reader* reader;
static sluice_declaration* layout;

static void Must(sluice_code code) {
  if (code == SLUICE_OK) return;
  puts(sluice_error_message());
  _exit(kBadSetUp);
}

static void Begin(const char* stream, sluice_dtype dtype, const uint64_t* length) {
  const sluice_array array = {.name = "x", .dtype = dtype, .axes = 1, .shape = length};
  Must(sluice_declaration_new(1, &layout));
  Must(sluice_declaration_set_array(layout, &array));
  Must(sluice_declaration_add_consumers(layout, "g", 1));
  Must(sluice_connect(NULL, kPatience, &client));
  Must(sluice_open_writer(client, stream, 0, kPatience, &writer));
  Must(sluice_open_reader(client, stream, "g", 0, &reader));
}

static void CloseWriter(void) {
  puts(sluice_error_message());
  puts(sluice_code_name(sluice_writer_close(writer, kPatience)));
}

// One call fails in main, and another in an atexit handler.
static void FailAtExit(const char* stream) {
  const uint64_t length = 1;
  sluice_step* step = NULL;
  Begin(stream, SLUICE_UINT8, &length);
  Must(sluice_close_stream(client, stream, kPatience));
  if (sluice_next(reader, kPatience, &step) != SLUICE_END_OF_STREAM) _exit(kBadSetUp);
  puts(sluice_error_message());
  Must(sluice_rewind(client, stream, 0, kPatience));
  atexit(CloseWriter);
}

static void LeaveAddressSpace(rlim_t kib) {
  char pages[32] = "";
  FILE* const sizes = fopen("/proc/self/statm", "re");
  if (sizes == NULL || fgets(pages, sizeof pages, sizes) == NULL) _exit(kBadSetUp);
  fclose(sizes);
  const rlim_t used = strtoul(pages, NULL, 10) * getpagesize();
  const struct rlimit limit = {used + kib * 1024, RLIM_INFINITY};
  setrlimit(RLIMIT_AS, &limit);
}

// A strided put, with so many KiB of address space left.
static void PutWithoutMemory(const char* kib) {
  static float values[2 * kCells];
  const uint64_t length = kCells;
  const int64_t stride = 2 * sizeof(float);
  const sluice_source source = {"x", SLUICE_FLOAT32, 1, NULL, &length, values, &stride};
  Begin(kib, SLUICE_FLOAT32, &length);
  LeaveAddressSpace(strtoul(kib, NULL, 10));
  puts(sluice_code_name(sluice_put(writer, 0, layout, &source, 1, SLUICE_SEAL, kShortTimeout)));
}

static int ThreadsOfTheClient(void) {
  int threads = -3;  // Not ".", ".." and this one.
  DIR* const tasks = opendir("/proc/self/task");
  if (tasks == NULL) _exit(kBadSetUp);
  while (readdir(tasks) != NULL) ++threads;
  closedir(tasks);
  return threads;
}

// Large puts, now blocking and now in the background.
static void CountThreads(void) {
  enum { kBytes = 96 << 20, kPromised = 5 };
  static char values[2 * kBytes];
  const uint64_t length = kBytes;
  const int64_t stride = 2;
  const sluice_source source = {"x", SLUICE_UINT8, 1, NULL, &length, values, &stride};
  Begin("s", SLUICE_UINT8, &length);
  for (int step = 0; step < 40 && ThreadsOfTheClient() <= kPromised; ++step) {
    if (step % 10 < 5) {
      Must(sluice_put(writer, step, layout, &source, 1, SLUICE_SEAL, kPatience));
    } else {
      sluice_call* call = NULL;
      Must(sluice_start_put(writer, step, layout, &source, 1, SLUICE_SEAL, kPatience, &call));
      while (!sluice_call_done(call)) usleep(1000);
      Must(sluice_call_wait(call, NULL));
      sluice_call_free(call);
    }
    Must(sluice_reader_release(reader, step, kPatience));
  }
  printf("%d\n", ThreadsOfTheClient());
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IONBF, 0);
  if (argc == 3 && strcmp(argv[1], "exit") == 0) FailAtExit(argv[2]);
  if (argc == 3 && strcmp(argv[1], "memory") == 0) PutWithoutMemory(argv[2]);
  if (argc == 2 && strcmp(argv[1], "threads") == 0) CountThreads();
  return 0;
}
