/* Says on the standard error when mallinfo is called, which visits every free block of the heap. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <malloc.h>
#include <unistd.h>

struct mallinfo mallinfo(void) {
  struct mallinfo (*next)(void) = dlsym(RTLD_NEXT, "mallinfo");
  if (write(2, "heap walk\n", 10) < 0) _exit(3);
  return next();
}
