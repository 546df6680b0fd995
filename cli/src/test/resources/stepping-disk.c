/* As a preloaded library, this counts the syncs, renames and removals under STEPS_ROOT, as bytes of the file `steps` in STEPS_STATE.
   From the step STEPS_FROM on they wait, or with STEPS_ERRNO fail, until that folder has a file `mended`.
   With STEPS_FOLDERS only the syncs of folders count, and with STEPS_LOCKS only the steps on locks. SteppingDisk.java uses it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* Returns whether the call fails. */
static int step(const char *path, int syncs_folder) {
  const char *root = getenv("STEPS_ROOT"), *state = getenv("STEPS_STATE"), *number = getenv("STEPS_ERRNO");
  if (!root || strncmp(path, root, strlen(root)) != 0 || (getenv("STEPS_FOLDERS") && !syncs_folder)) return 0;
  if (getenv("STEPS_LOCKS") && !strstr(path, ".lock")) return 0;
  char steps[PATH_MAX], mended[PATH_MAX];
  snprintf(steps, sizeof steps, "%s/steps", state);
  snprintf(mended, sizeof mended, "%s/mended", state);
  int file = open(steps, O_WRONLY | O_APPEND | O_CLOEXEC);
  long count = write(file, "!", 1) == 1 ? lseek(file, 0, SEEK_CUR) : 0;
  close(file);
  /* A process that outlives its test goes on once the folder is gone. */
  while (count >= atol(getenv("STEPS_FROM")) && access(mended, F_OK) != 0 && access(steps, F_OK) == 0) {
    if (number) return errno = atoi(number), 1;
    usleep(10000);
  }
  return 0;
}

int fsync(int fd) {
  char link[32], path[PATH_MAX] = {0};
  struct stat status;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && fstat(fd, &status) == 0 && step(path, S_ISDIR(status.st_mode))) return -1;
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}

int rename(const char *from, const char *to) {
  return step(from, 0) ? -1 : ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}

int unlink(const char *path) {
  return step(path, 0) ? -1 : ((int (*)(const char *))dlsym(RTLD_NEXT, "unlink"))(path);
}
