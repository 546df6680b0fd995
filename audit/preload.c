/* Preloaded into nodes. It adds the seconds in the file CONFIG.clock to the time of day, as they change.
   Under root it also gives each node a group id of its own, by which the firewall tells them apart. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile long *offset;

__attribute__((constructor)) static void prepare(int argc, char **argv) {
  char path[4096];
  if (argc < 2 || strcmp(argv[argc - 2], "--config") != 0) return;
  if (geteuid() == 0 && setgid(20000 + getpid() % 40000) != 0) perror("setgid");
  snprintf(path, sizeof path, "%s.clock", argv[argc - 1]);
  int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  if (file < 0 || posix_fallocate(file, 0, sizeof *offset) != 0) return;
  offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (offset && clock == CLOCK_REALTIME) time->tv_sec += *offset;
  return result;
}
