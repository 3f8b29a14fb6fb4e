// Preloaded, this makes every thread late now and then, as an overloaded machine does. About once
// in $STALL_EVERY_MS, one that has waited sleeps on for up to $STALL_MS. Each sync also takes up
// to $STALL_SYNC_MS, as on a busy disk, in one process in $STALL_SYNC_ONE_IN. With $STALL_NO_NODES,
// nodes have only the slow syncs. See ../README.md.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/magic.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/vfs.h>
#include <time.h>
#include <unistd.h>

static long up_to(const char* variable) {
  const char* most = getenv(variable);
  return most ? arc4random_uniform(atoi(most)) : 0;
}

static int is_spared;
__attribute__((constructor)) static void spare_nodes(int count, char** words) {
  is_spared = getenv("STALL_NO_NODES") && count > 1 && strcmp(words[1], "node") == 0;
}

static int late(int result) {
  if (is_spared) return result;
  static _Thread_local long due_ms;
  const int error = errno;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  const long now_ms = now.tv_sec * 1000 + now.tv_nsec / 1000000;
  if (now_ms >= due_ms) {
    const long stall_ms = due_ms == 0 ? 0 : up_to("STALL_MS");
    if (stall_ms > 0) usleep(1000 * stall_ms);
    due_ms = now_ms + stall_ms + 2 * up_to("STALL_EVERY_MS");
  }
  errno = error;
  return result;
}

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

int epoll_wait(int set, struct epoll_event* events, int most, int timeout) {
  return late(NEXT(epoll_wait)(set, events, most, timeout));
}

int poll(struct pollfd* files, nfds_t count, int timeout) {
  return late(NEXT(poll)(files, count, timeout));
}

static int has_slow_disk;
__attribute__((constructor)) static void draw_disk(void) {
  has_slow_disk = up_to("STALL_SYNC_ONE_IN") == 0;
}

static int slowly(int (*sync)(int), int file) {
  struct statfs disk = {0};
  fstatfs(file, &disk);
  if (has_slow_disk && disk.f_type != TMPFS_MAGIC) usleep(1000 * up_to("STALL_SYNC_MS"));
  return late(sync(file));
}

int fsync(int file) { return slowly(NEXT(fsync), file); }
int fdatasync(int file) { return slowly(NEXT(fdatasync), file); }
