// Loaded into a command ahead of the C library, whose pthread_detach reads the thread's descriptor once more after
// it has let the thread go. This one does so later, as if it had lost its processor in between.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

int pthread_detach(pthread_t thread) {
    int (*detach)(pthread_t) = dlsym(RTLD_NEXT, "pthread_detach");
    int result = detach(thread);
    usleep(200 * 1000);
    (void)*(volatile char *)thread;
    return result;
}
