/* As a preloaded library, this gives elapsed time plus STEADY_CLOCK_OFFSET_NS for the time of day.
   As a program, it prints the offset that makes both clocks agree now. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>

#define SECOND_NS 1000000000LL

static int (*real_clock)(clockid_t, struct timespec *);
static long long offset_ns;

/* Another library's constructor may ask for the time before this one has run. */
__attribute__((constructor)) static void prepare(void) {
  const char *offset = getenv("STEADY_CLOCK_OFFSET_NS");
  offset_ns = offset ? atoll(offset) : 0;
  real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

static long long real_ns(clockid_t clock) {
  struct timespec now;
  real_clock(clock, &now);
  return now.tv_sec * SECOND_NS + now.tv_nsec;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  if (!real_clock) prepare();
  if (!offset_ns || (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE)) return real_clock(clock, now);
  long long ns = real_ns(CLOCK_MONOTONIC) + offset_ns;
  *now = (struct timespec){ns / SECOND_NS, ns % SECOND_NS};
  return 0;
}

int gettimeofday(struct timeval *day, void *zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (zone) *(struct timezone *)zone = (struct timezone){0, 0};
  *day = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t *seconds) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (seconds) *seconds = now.tv_sec;
  return now.tv_sec;
}

int main(void) {
  printf("%lld\n", real_ns(CLOCK_REALTIME) - real_ns(CLOCK_MONOTONIC));
}
