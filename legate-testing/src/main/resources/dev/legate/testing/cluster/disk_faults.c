// A library for LD_PRELOAD that injects faults into I/O under $DISK_FAULT_DIRECTORY.
// DiskFaultInjector.java controls it through two siblings of that directory:
//   DIRECTORY.fault  a symbolic link to "FAULT:GLOB", where FAULT is a constant of DiskFault.java
//   DIRECTORY.hits   the path of each affected call, one on each line
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

enum { CURRENT_OFFSET = -1, POLL_INTERVAL_MICROS = 5000, SLOW_SYNC_MICROS = 50000 };

static char directory[PATH_MAX];
static char control_link[PATH_MAX + sizeof ".fault"];
static char hit_log[PATH_MAX + sizeof ".hits"];

__attribute__((constructor)) static void read_environment(void) {
  const char *value = getenv("DISK_FAULT_DIRECTORY");
  if (value != NULL) {
    snprintf(directory, sizeof directory, "%s", value);
    snprintf(control_link, sizeof control_link, "%s.fault", directory);
    snprintf(hit_log, sizeof hit_log, "%s.hits", directory);
  }
}

static bool has_fault(const char *path, const char *fault) {
  char target[PATH_MAX] = "";
  size_t name_length = strlen(fault);
  return readlink(control_link, target, sizeof target - 1) > 0 &&
         strncmp(target, fault, name_length) == 0 &&
         fnmatch(directory, path, FNM_LEADING_DIR) == 0 &&
         fnmatch(target + name_length + 1, path, FNM_EXTMATCH) == 0;
}

// Returns false if no fault is active. The path of a directory ends with a slash.
static bool describe_file(int descriptor, char path[PATH_MAX], struct stat *status) {
  if (lstat(control_link, status) != 0 || fstat(descriptor, status) != 0) {
    return false;
  }
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link, path, PATH_MAX - sizeof "/");
  if (length > 0) {
    strcpy(path + length, S_ISDIR(status->st_mode) ? "/" : "");
  }
  return length > 0;
}

static int record_hit(const char *path, int error) {
  FILE *log = fopen(hit_log, "ae");
  if (log != NULL) {
    fprintf(log, "%s\n", path);
    fclose(log);
  }
  return error;
}

// Each get_*_error function returns the errno to inject, or 0.
static int get_write_error(int descriptor, off64_t offset, size_t length) {
  char path[PATH_MAX];
  struct stat status;
  if (!describe_file(descriptor, path, &status)) {
    return 0;
  }
  if (fcntl(descriptor, F_GETFL) & O_APPEND) {
    offset = status.st_size;
  } else if (offset == CURRENT_OFFSET) {
    offset = lseek64(descriptor, 0, SEEK_CUR);
  }
  if (offset + (off64_t)length > status.st_size && has_fault(path, "FULL")) {
    return record_hit(path, ENOSPC);
  }
  return has_fault(path, "FAILED_WRITE") ? record_hit(path, EIO) : 0;
}

static int get_sync_error(int descriptor) {
  char path[PATH_MAX];
  struct stat status;
  if (!describe_file(descriptor, path, &status)) {
    return 0;
  }
  if (has_fault(path, "SLOW_SYNC")) {
    usleep(SLOW_SYNC_MICROS);
  }
  if (has_fault(path, "HUNG_SYNC")) {
    record_hit(path, 0);
    do {
      usleep(POLL_INTERVAL_MICROS);
    } while (has_fault(path, "HUNG_SYNC"));
  }
  return has_fault(path, "FAILED_SYNC") ? record_hit(path, EIO) : 0;
}

static int get_allocation_error(const char *path) {
  return has_fault(path, "FULL") ? ENOSPC : 0;
}

static size_t sum_lengths(const struct iovec *buffers, int count) {
  size_t length = 0;
  for (int index = 0; index < count; index++) {
    length += buffers[index].iov_len;
  }
  return length;
}

#define CALL_ORIGINAL(name, arguments)    \
  ({                                      \
    static typeof(name) *original;        \
    if (original == NULL) {               \
      original = dlsym(RTLD_NEXT, #name); \
    }                                     \
    original arguments;                   \
  })

#define INTERCEPT(type, name, parameters, arguments, error_expression) \
  type name parameters {                                               \
    int error = error_expression;                                      \
    if (error != 0) {                                                  \
      errno = error;                                                   \
      return -1;                                                       \
    }                                                                  \
    return CALL_ORIGINAL(name, arguments);                             \
  }

#define INTERCEPT_STATVFS(name)                           \
  int name(const char *path, struct name *status) {       \
    int result = CALL_ORIGINAL(name, (path, status));     \
    if (result == 0 && get_allocation_error(path) != 0) { \
      status->f_bfree = status->f_bavail = 0;             \
    }                                                     \
    return result;                                        \
  }

INTERCEPT(ssize_t, write, (int descriptor, const void *data, size_t length),
          (descriptor, data, length), get_write_error(descriptor, CURRENT_OFFSET, length))
INTERCEPT(ssize_t, writev, (int descriptor, const struct iovec *buffers, int count),
          (descriptor, buffers, count),
          get_write_error(descriptor, CURRENT_OFFSET, sum_lengths(buffers, count)))
INTERCEPT(ssize_t, pwrite, (int descriptor, const void *data, size_t length, off_t offset),
          (descriptor, data, length, offset), get_write_error(descriptor, offset, length))
INTERCEPT(ssize_t, pwrite64, (int descriptor, const void *data, size_t length, off64_t offset),
          (descriptor, data, length, offset), get_write_error(descriptor, offset, length))
INTERCEPT(int, mkdir, (const char *path, mode_t mode), (path, mode), get_allocation_error(path))
INTERCEPT(int, fsync, (int descriptor), (descriptor), get_sync_error(descriptor))
INTERCEPT(int, fdatasync, (int descriptor), (descriptor), get_sync_error(descriptor))
INTERCEPT_STATVFS(statvfs)
INTERCEPT_STATVFS(statvfs64)
