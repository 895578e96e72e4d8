/* Preload it. While the file that $SYNC_US names exists, each sync takes so many microseconds longer. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int fdatasync(int fd) {
    long us = 0;
    FILE *file = fopen(getenv("SYNC_US"), "r");
    if (file && fscanf(file, "%ld", &us) == 1) usleep(us);
    if (file) fclose(file);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
