// Preloaded into the program. Before each opening or read of a file below $FAILING_FOLDER, it asks
// the test at the socket $FAILING_SOCKET what should happen: see places.py. With
// $FAILING_FROM_BYTE, it asks only about the reads that start there or later.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#define NEXT(function) reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function))

namespace {

// 'e' for an error, 's' for a short read, and anything else for neither.
char verdict_on(int descriptor, off_t offset) {
  static const char* const first = std::getenv("FAILING_FROM_BYTE");
  if (first != nullptr && offset < std::atoll(first)) return 0;
  static const char* const folder = std::getenv("FAILING_FOLDER");
  char link[32];
  char path[PATH_MAX] = {};
  std::snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || std::strstr(path, folder) != path) return 0;
  sockaddr_un address{AF_UNIX, {}};
  std::strcpy(address.sun_path, std::getenv("FAILING_SOCKET"));
  const int line = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  char verdict = 0;
  if (connect(line, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) {
    recv(line, &verdict, 1, 0);
  }
  close(line);
  return verdict;
}

bool fails(int descriptor, size_t& count, off_t offset = 0) {
  const char verdict = verdict_on(descriptor, offset);
  if (verdict == 's') count = (count + 1) / 2;
  if (verdict == 'e') errno = EIO;
  return verdict == 'e';
}

}  // namespace

extern "C" {

int open(const char* path, int flags, ...) {
  __builtin_va_list more;
  __builtin_va_start(more, flags);
  const int descriptor = NEXT(open)(path, flags, __builtin_va_arg(more, int));
  __builtin_va_end(more);
  if (descriptor < 0 || verdict_on(descriptor, 0) != 'e') return descriptor;
  close(descriptor);
  errno = EIO;
  return -1;
}

ssize_t read(int descriptor, void* bytes, size_t count) {
  return fails(descriptor, count) ? -1 : NEXT(read)(descriptor, bytes, count);
}

ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  return fails(descriptor, count, offset) ? -1 : NEXT(pread)(descriptor, bytes, count, offset);
}

ssize_t pread64(int descriptor, void* bytes, size_t count, off_t offset) {
  return pread(descriptor, bytes, count, offset);
}

// The C library's own calls to read() cannot be caught.
size_t fread(void* bytes, size_t size, size_t count, FILE* file) {
  size_t whole = count;
  return fails(fileno(file), whole) ? 0 : NEXT(fread)(bytes, size, count, file);
}
}
