// Loaded into a node ahead of the C library. While the file that SICK_DISK names exists, reads and writes
// in the folder named cache do as its first letter says: h hangs, and f fails.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static char sickness(void) {
    char letter = 0;
    int file = open(getenv("SICK_DISK"), O_RDONLY);
    if (file >= 0) {
        if (read(file, &letter, 1) != 1) letter = 0;
        close(file);
    }
    return letter;
}

static int fails(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/cache/")) return 0;
    while (sickness() == 'h') usleep(50000);
    if (sickness() != 'f') return 0;
    errno = EIO;
    return 1;
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    return fails(descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, length, offset);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    return fails(descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
