// Usage: hold_memory_mapping DEVICE
// Holds DEVICE only through mmap(), prints a line, and writes to DEVICE at the end of its input.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const size_t size_bytes = 4096;
  const int descriptor = argument_count == 2 ? open(arguments[1], O_RDWR) : -1;
  char* const data = mmap(NULL, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (data == MAP_FAILED || close(descriptor) != 0) {
    perror("cannot map DEVICE");
    return 1;
  }
  puts("mapped");
  fflush(stdout);
  getchar();
  strcpy(data, "written");
  return msync(data, size_bytes, MS_SYNC) != 0;
}
