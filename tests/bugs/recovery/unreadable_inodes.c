// Preloaded into a node. While the file $FAULT exists, its disk cannot read the inodes of spill
// files.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int stat(const char* path, struct stat* info) {
  if (strstr(path, "/segment-") != NULL && access(getenv("FAULT"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  int (*const next)(const char*, struct stat*) = dlsym(RTLD_NEXT, "stat");
  return next(path, info);
}
