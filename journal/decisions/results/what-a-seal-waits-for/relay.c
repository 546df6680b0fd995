// relay OUTER INNER PACKET_NS BYTE_PS: copies packets between two tun devices, and spends some more time on each.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
static int tun(const char *name) {
  struct ifreq r = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  strncpy(r.ifr_name, name, IFNAMSIZ - 1);
  if (fd < 0 || ioctl(fd, TUNSETIFF, &r) < 0) exit(1);
  return fd;
}
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
int main(int n, char **a) {
  static char b[65536];
  struct pollfd p[2] = {{tun(a[1]), POLLIN}, {tun(a[2]), POLLIN}};
  long each = atol(a[3]), ps = atol(a[4]);
  for (;;) {
    poll(p, 2, -1);
    for (int i = 0; i < 2; i++)
      for (int k = 0; k < 32 && (p[i].revents & POLLIN); k++) {
        long size = read(p[i].fd, b, sizeof b);
        if (size <= 0) break;
        for (long until = now() + each + size * ps / 1000; now() < until;) {}
        if (write(p[1 - i].fd, b, size) < 0) {}
      }
  }
}
