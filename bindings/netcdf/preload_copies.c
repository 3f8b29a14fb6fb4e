// Stands before the calls by which programs copy a file. A view's file has no values, so its copy
// would keep nothing, and the call fails.
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#undef _FILE_OFFSET_BITS
#include <dlfcn.h>
#include <errno.h>
#include <linux/fs.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "entry.h"
#include "preload.h"

enum { kEndBytes = sizeof SLUICE_VIEW_END - 1 };

// They are looked up at the start, since a signal's handler may call them. Until then, as in
// another library's constructor, calls go straight to the kernel.
static __typeof__(&read) next_read;
static __typeof__(&ioctl) next_ioctl;
static __typeof__(&sendfile) next_sendfile;
static __typeof__(&copy_file_range) next_copy_file_range;
#define NEXT(name, ...) \
  (next_##name != NULL ? next_##name(__VA_ARGS__) : syscall(SYS_##name, __VA_ARGS__))

__attribute__((constructor)) static void FindNext(void) {
  next_read = dlsym(RTLD_NEXT, "read");
  next_ioctl = dlsym(RTLD_NEXT, "ioctl");
  next_sendfile = dlsym(RTLD_NEXT, "sendfile");
  next_copy_file_range = dlsym(RTLD_NEXT, "copy_file_range");
}

static bool RefusesCopy(int file) {
  const int before = errno;
  struct stat found;
  char end[kEndBytes];
  const bool is_view = fstat(file, &found) == 0 && S_ISREG(found.st_mode) &&
                       pread(file, end, kEndBytes, found.st_size - kEndBytes) == kEndBytes &&
                       memcmp(end, SLUICE_VIEW_END, kEndBytes) == 0 && TellOfCopy(file);
  errno = is_view ? EIO : before;
  return is_view;
}

static bool MayEndView(const char* bytes, ssize_t count) {
  return count >= kEndBytes && memcmp(bytes + count - kEndBytes, SLUICE_VIEW_END, kEndBytes) == 0;
}

static size_t Checked(FILE* file, const void* bytes, size_t size, size_t got) {
  if (!MayEndView(bytes, (ssize_t)(size * got)) || !RefusesCopy(fileno(file))) return got;
  file->_flags |= _IO_ERR_SEEN;
  return 0;
}

// The C library's own reads pass `read` by.
#undef fread_unlocked
#define STAND_BEFORE_STREAM(name, parameters, arguments)      \
  size_t name parameters {                                    \
    static _Atomic(void*) known;                              \
    __typeof__(&(name)) next = known;                         \
    if (next == NULL) known = next = dlsym(RTLD_NEXT, #name); \
    return Checked(file, to, size, next arguments);           \
  }

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)

ssize_t read(int file, void* to, size_t bytes) {
  const ssize_t got = NEXT(read, file, to, bytes);
  return MayEndView(to, got) && RefusesCopy(file) ? -1 : got;
}

// clang-format off
STAND_BEFORE_STREAM(fread, (void* to, size_t size, size_t count, FILE* file),
                    (to, size, count, file))
STAND_BEFORE_STREAM(fread_unlocked, (void* to, size_t size, size_t count, FILE* file),
                    (to, size, count, file))
STAND_BEFORE_STREAM(__fread_chk, (void* to, size_t room, size_t size, size_t count, FILE* file),
                    (to, room, size, count, file))
// clang-format on

int ioctl(int file, unsigned long request, ...) {
  va_list rest;
  va_start(rest, request);
  const intptr_t argument = va_arg(rest, intptr_t);
  va_end(rest);
  if (request == FICLONE && RefusesCopy((int)argument)) return -1;
  return (int)NEXT(ioctl, file, request, argument);
}

ssize_t sendfile(int to, int from, off_t* offset, size_t bytes) {
  return RefusesCopy(from) ? -1 : NEXT(sendfile, to, from, offset, bytes);
}

ssize_t sendfile64(int to, int from, off64_t* offset, size_t bytes) {
  return sendfile(to, from, offset, bytes);
}

ssize_t copy_file_range(int from, off64_t* from_offset, int to, off64_t* to_offset, size_t bytes,
                        unsigned flags) {
  if (RefusesCopy(from)) return -1;
  return NEXT(copy_file_range, from, from_offset, to, to_offset, bytes, flags);
}

#pragma GCC visibility pop
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
