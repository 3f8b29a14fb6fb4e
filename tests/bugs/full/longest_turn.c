// Preloaded into a node, it appends to $TURNS_FILE the processor time, in ms, of each long turn of
// the control loop. Processor time, unlike the clock, means the same on a busy machine.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

static double SpentMilliseconds(void) {
  struct timespec spent;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &spent);
  return 1e3 * (double)spent.tv_sec + (double)spent.tv_nsec / 1e6;
}

int epoll_wait(int epoll, struct epoll_event* events, int most, int timeout) {
  static double began = 0;
  if (gettid() != getpid()) return epoll_pwait(epoll, events, most, timeout, NULL);
  const double turn = SpentMilliseconds() - began;
  FILE* file = began > 0 && turn > 2 ? fopen(getenv("TURNS_FILE"), "a") : NULL;
  if (file != NULL) {
    fprintf(file, "%.1f\n", turn);
    fclose(file);
  }
  const int count = epoll_pwait(epoll, events, most, timeout, NULL);
  began = SpentMilliseconds();
  return count;
}
