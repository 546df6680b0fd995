/* As a preloaded library, this makes writes and syncs fail in the files under FAULTY_DISK_ROOT, as
   FaultyDisk.java orders through a shared page. It also keeps, for each of those files, an undo log
   of the writes since its last sync. A failed sync or a power cut plays that log backwards. Once a
   sync has skipped some writes, a shadow of the file holds what has really reached the disk.

   As a program, it is the power cut: `cut-power SEED FILE...`. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

/* The codes of FaultyDisk.Fault. */
enum { NONE, WRITE_EIO, WRITE_ENOSPC, SHORT_WRITE, TORN_WRITE, SYNC_EIO, SYNC_LOSES_WRITES, SYNC_SKIPS_WRITES };
enum { AT_POSITION = -1, LOCKS = 64, BLOCK = 4096 };

static struct {
  _Atomic int64_t fault;
  _Atomic int64_t only_call; /* 0 for every call */
  _Atomic int64_t calls;     /* that the fault and the pattern matched */
  _Atomic int64_t failures;
  _Atomic int64_t one_in;    /* the chance that each of those calls fails */
  _Atomic int64_t bad_inode; /* 0 for none */
  _Atomic int64_t bad_block;
  char pattern[];
} *orders;

/* An undo log's record. The bytes that were overwritten follow it. */
struct undo {
  int64_t offset, length, old_size, old_bytes;
};

static const char *root, *state;
/* A file's lock keeps its undo log in the order of its writes. */
static pthread_mutex_t locks[LOCKS];
/* A full disk takes part of a write, and refuses the rest when the caller comes back with it. */
static __thread ino_t torn;

__attribute__((constructor)) static void prepare(void) {
  root = getenv("FAULTY_DISK_ROOT");
  state = getenv("FAULTY_DISK_STATE");
  if (!root || !state) return;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/orders", state);
  int file = open(path, O_RDWR | O_CLOEXEC);
  void *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (page == MAP_FAILED) {
    perror(path);
    _exit(1);
  }
  orders = page;
  close(file);
}

struct file {
  struct stat status;
  char link[32], path[PATH_MAX], undo_log[PATH_MAX], shadow[PATH_MAX + 8];
};

static int is_on_the_disk(int fd, struct file *file) {
  if (!orders || fstat(fd, &file->status) != 0) return 0;
  if (!S_ISREG(file->status.st_mode) && !S_ISDIR(file->status.st_mode)) return 0;
  snprintf(file->link, sizeof file->link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(file->link, file->path, sizeof file->path - 1);
  if (length < 0) return 0;
  file->path[length] = 0;
  snprintf(file->undo_log, sizeof file->undo_log, "%s/undo/%ju-%ju", state,
           (uintmax_t)file->status.st_dev, (uintmax_t)file->status.st_ino);
  snprintf(file->shadow, sizeof file->shadow, "%s.shadow", file->undo_log);
  size_t prefix = strlen(root);
  return strncmp(file->path, root, prefix) == 0 && (file->path[prefix] == '/' || !file->path[prefix]);
}

/* The fault that strikes this call, if one between first and last is ordered. */
static int fault_for(const struct file *file, int first, int last) {
  int fault = orders->fault;
  const char *name = file->path + strlen(root);
  if (fault < first || fault > last || fnmatch(orders->pattern, name + (*name == '/'), 0) != 0) return NONE;
  int64_t call = ++orders->calls;
  if (orders->only_call && call != orders->only_call) return NONE;
  uint32_t dice = 0;
  if (orders->one_in > 1 && (getentropy(&dice, sizeof dice) != 0 || dice % orders->one_in != 0)) return NONE;
  orders->failures++;
  return fault;
}

static void log_undo(int fd, struct file *file, off_t offset, size_t length) {
  int flags = fcntl(fd, F_GETFL);
  if (flags & O_DSYNC) {
    unlink(file->undo_log);
    return;
  }
  fstat(fd, &file->status);
  off_t size = file->status.st_size;
  if (flags & O_APPEND) offset = size;
  if (offset == AT_POSITION) offset = lseek(fd, 0, SEEK_CUR);
  struct undo undo = {offset, length, size, 0};
  char *old = NULL;
  if (offset < size) {
    int reader = (flags & O_ACCMODE) == O_RDWR ? fd : open(file->link, O_RDONLY | O_CLOEXEC);
    old = malloc(length);
    undo.old_bytes = pread(reader, old, length, offset);
    if (reader != fd) close(reader);
  }
  /* An empty file may have the inode of a deleted one, whose log must not apply to it. */
  if (!size) unlink(file->shadow);
  int log = open(file->undo_log, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | (size ? 0 : O_TRUNC), 0644);
  struct iovec parts[] = {{&undo, sizeof undo}, {old, undo.old_bytes}};
  /* With a record missing, the rest could undo what was synced. Without the log, nothing is undone. */
  if (undo.old_bytes < 0 || syscall(SYS_writev, log, parts, 2) != (long)sizeof undo + undo.old_bytes)
    unlink(file->undo_log);
  close(log);
  free(old);
}

/* Undoes the unsynced writes but for the first few. The file shrinks again, or else ends in zeros. */
static void lose_writes(struct file *file, const char *in, int percent_kept, int shrink) {
  int log = open(file->undo_log, O_RDONLY | O_CLOEXEC);
  if (log < 0) return;
  off_t end = lseek(log, 0, SEEK_END), *starts = malloc((end / sizeof(struct undo) + 1) * sizeof *starts);
  size_t count = 0;
  struct undo undo;
  for (off_t at = 0; pread(log, &undo, sizeof undo, at) == sizeof undo; count++) {
    starts[count] = at;
    at += sizeof undo + undo.old_bytes;
    if (at > end) break; /* The process was killed before this write. */
  }
  int fd = open(in, O_WRONLY | O_CLOEXEC);
  for (size_t kept = count * percent_kept / 100; count > kept;) {
    off_t at = starts[--count];
    if (pread(log, &undo, sizeof undo, at) != sizeof undo) break;
    if (shrink && lseek(fd, 0, SEEK_END) > undo.old_size && ftruncate(fd, undo.old_size) != 0) break;
    off_t room = lseek(fd, 0, SEEK_END) - undo.offset;
    char *old = calloc(undo.length + 1, 1);
    if (room > 0 && pread(log, old, undo.old_bytes, at + sizeof undo) == undo.old_bytes)
      syscall(SYS_pwrite64, fd, old, room < undo.length ? room : undo.length, undo.offset);
    free(old);
  }
  close(fd);
  close(log);
  free(starts);
  unlink(file->undo_log);
}

static void copy(const char *from, const char *to, off_t offset, off_t length) {
  int in = open(from, O_RDONLY | O_CLOEXEC), out = open(to, O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  char *bytes = malloc(length + 1);
  ssize_t got = pread(in, bytes, length, offset);
  if (got > 0) syscall(SYS_pwrite64, out, bytes, got, offset);
  free(bytes);
  close(in);
  close(out);
}

static int has_shadow(const struct file *file) { return access(file->shadow, F_OK) == 0; }

/* The unsynced writes stay readable, but no later sync takes them to the disk. */
static void skip_writes(struct file *file) {
  if (!has_shadow(file) && S_ISREG(file->status.st_mode)) {
    copy(file->link, file->shadow, 0, file->status.st_size);
    lose_writes(file, file->shadow, 0, 0);
  }
  unlink(file->undo_log);
}

static void sync_shadow(const struct file *file) {
  int log = open(file->undo_log, O_RDONLY | O_CLOEXEC);
  struct undo undo;
  for (off_t at = 0; pread(log, &undo, sizeof undo, at) == sizeof undo; at += sizeof undo + undo.old_bytes)
    copy(file->link, file->shadow, undo.offset, undo.length);
  close(log);
}

/* Whether these bytes reach into the block that FaultyDisk.spoil has made unreadable. */
static int meets_bad_block(int fd, off_t offset, size_t length) {
  struct stat status;
  if (!orders || !orders->bad_inode || fstat(fd, &status) != 0) return 0;
  if ((int64_t)status.st_ino != orders->bad_inode || status.st_size <= orders->bad_block * BLOCK) return 0;
  if (offset == AT_POSITION) offset = lseek(fd, 0, SEEK_CUR);
  return length > 0 && offset / BLOCK <= orders->bad_block && (offset + (off_t)length - 1) / BLOCK >= orders->bad_block;
}

static ssize_t really_write(int fd, const struct iovec *parts, int count, off_t offset) {
  return offset == AT_POSITION ? syscall(SYS_writev, fd, parts, count)
                               : syscall(SYS_pwritev, fd, parts, count, offset, 0L);
}

static ssize_t write_parts(int fd, const struct iovec *parts, int count, off_t offset) {
  struct file file;
  if (count < 1 || !is_on_the_disk(fd, &file)) return really_write(fd, parts, count, offset);
  int fault = torn == file.status.st_ino ? WRITE_ENOSPC : fault_for(&file, WRITE_EIO, TORN_WRITE);
  if (meets_bad_block(fd, offset, parts[0].iov_len)) fault = WRITE_EIO;
  if (fault == TORN_WRITE && parts[0].iov_len < 2) fault = WRITE_ENOSPC;
  torn = fault == TORN_WRITE ? file.status.st_ino : 0;
  if (fault == WRITE_EIO || fault == WRITE_ENOSPC) {
    errno = fault == WRITE_EIO ? EIO : ENOSPC;
    return -1;
  }
  struct iovec half = {parts[0].iov_base, (parts[0].iov_len + 1) / 2};
  if (fault != NONE && half.iov_len > 0) {
    parts = &half;
    count = 1;
  }
  size_t length = 0;
  for (int i = 0; i < count; i++) length += parts[i].iov_len;
  pthread_mutex_t *lock = &locks[file.status.st_ino % LOCKS];
  pthread_mutex_lock(lock);
  log_undo(fd, &file, offset, length);
  ssize_t written = really_write(fd, parts, count, offset);
  pthread_mutex_unlock(lock);
  return written;
}

static int sync_file(int fd, long call) {
  struct file file;
  if (!is_on_the_disk(fd, &file)) return syscall(call, fd);
  int fault = fault_for(&file, SYNC_EIO, SYNC_SKIPS_WRITES);
  pthread_mutex_t *lock = &locks[file.status.st_ino % LOCKS];
  pthread_mutex_lock(lock);
  if (fault == SYNC_LOSES_WRITES) lose_writes(&file, file.link, 0, 0);
  if (fault == SYNC_SKIPS_WRITES) skip_writes(&file);
  if (fault == NONE && has_shadow(&file)) sync_shadow(&file);
  /* Before the sync, since it does not cover what another thread writes while it runs. */
  if (fault == NONE) unlink(file.undo_log);
  pthread_mutex_unlock(lock);
  if (fault == NONE) return syscall(call, fd);
  errno = EIO;
  return -1;
}

#define ONE_PART(bytes, length) &(struct iovec){(void *)(bytes), length}, 1
ssize_t write(int fd, const void *bytes, size_t n) { return write_parts(fd, ONE_PART(bytes, n), AT_POSITION); }
ssize_t pwrite(int fd, const void *bytes, size_t n, off_t at) { return write_parts(fd, ONE_PART(bytes, n), at); }
ssize_t pwrite64(int fd, const void *bytes, size_t n, off64_t at) { return write_parts(fd, ONE_PART(bytes, n), at); }
ssize_t writev(int fd, const struct iovec *parts, int n) { return write_parts(fd, parts, n, AT_POSITION); }
ssize_t pwritev(int fd, const struct iovec *parts, int n, off_t at) { return write_parts(fd, parts, n, at); }
ssize_t pwritev64(int fd, const struct iovec *parts, int n, off64_t at) { return write_parts(fd, parts, n, at); }
ssize_t pread64(int fd, void *bytes, size_t n, off64_t at) {
  if (!meets_bad_block(fd, at, n)) return syscall(SYS_pread64, fd, bytes, n, at);
  errno = EIO;
  return -1;
}
int fsync(int fd) { return sync_file(fd, SYS_fsync); }
int fdatasync(int fd) { return sync_file(fd, SYS_fdatasync); }

int main(int argc, char **argv) {
  srand(atoi(argv[1]));
  for (int i = 2; i < argc; i++) {
    struct file file;
    int fd = open(argv[i], O_RDONLY);
    if (!is_on_the_disk(fd, &file)) {
      fprintf(stderr, "%s is not on the disk\n", argv[i]);
      return 1;
    }
    /* The kernel may have written the older of the unsynced pages by itself. */
    lose_writes(&file, file.link, atoi(argv[1]) != 0 && rand() % 2 ? rand() % 100 : 0, 1);
    if (has_shadow(&file)) copy(file.shadow, file.link, 0, lseek(fd, 0, SEEK_END));
    unlink(file.shadow);
    close(fd);
  }
  return 0;
}
