#include "base/check.h"

#include <poll.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>

#include "base/printable.h"

namespace patchcensus {

void stop_on_broken_check(const char* file, int line, const std::string& sentence) {
  // A stalled reader must not keep the process alive.
  pollfd log{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&log, 1, /*timeout=*/1000) != 0) {
    fmt::print(stderr, "patchcensus: internal error at {}:{}: {}\n", file, line,
               printable(sentence, "\n"));
  }
  std::abort();
}

}  // namespace patchcensus
