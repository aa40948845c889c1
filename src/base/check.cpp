#include "base/check.h"

#include <cstdio>
#include <cstdlib>

#include "base/printable.h"

namespace patchcensus {

void stop_on_broken_check(const char* file, int line, const std::string& sentence) {
  fmt::print(stderr, "patchcensus: internal error at {}:{}: {}\n", file, line,
             printable(sentence, "\n"));
  std::abort();
}

}  // namespace patchcensus
