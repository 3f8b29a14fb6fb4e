// tunnel NETNS PORT SPIN_US: joins a tap "wire" in that namespace to a tap PORT here, as a cloud's
// tunnel does.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
static int tap(const char* name) {
  int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  struct ifreq r = {.ifr_flags = IFF_TAP | IFF_NO_PI};
  strcpy(r.ifr_name, name);
  if (ioctl(fd, TUNSETIFF, &r)) {
    perror("tap");
    exit(1);
  }
  return fd;
}
static long cpu(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}
int main(int c, char** v) {
  static char b[70000];
  struct pollfd p[2] = {{tap(v[2]), POLLIN}, {0, POLLIN}};
  setns(open(v[1], O_RDONLY), CLONE_NEWNET);
  p[1].fd = tap("wire");
  puts("up");
  fflush(stdout);
  for (;;) {
    poll(p, 2, -1);
    for (int i = 0; i < 2; i++)
      for (int k = 0; k < 16; k++) {
        int n = read(p[i].fd, b, sizeof b);
        if (n <= 0) break;
        for (long e = cpu() + atoi(v[3]); cpu() < e;)
          ;
        if (write(p[!i].fd, b, n) < 0) break;
      }
  }
}
