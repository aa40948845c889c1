#include "cli/start_again.h"

#include <unistd.h>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/text.h"

namespace patchcensus {
namespace {

// A path may follow a flag and "=", or "@".
bool names_a_stream(std::string_view word) {
  for (size_t start = 0; start < word.size(); ++start) {
    if (start > 0 && word[start - 1] != '=' && word[start - 1] != '@') continue;
    const std::string_view path = word.substr(start);
    std::error_code ignored;
    if (path == "-" || path.starts_with("/dev/std") || path.starts_with("/dev/fd/") ||
        path.starts_with("/vsistd") || std::filesystem::is_other(path, ignored)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void start_again(char** argv) {
  constexpr const char* counter = "PATCHCENSUS_RESTARTS";
  constexpr int most_restarts = 3;
  const char* text = std::getenv(counter);
  const int restarts = parse_number<int>(text == nullptr ? "0" : text).value_or(most_restarts);
  if (restarts >= most_restarts) return;
  for (char** word = argv; *word != nullptr; ++word) {
    if (names_a_stream(*word)) return;
  }
  setenv(counter, std::to_string(restarts + 1).c_str(), 1);
  std::error_code ignored;
  execv(std::filesystem::read_symlink("/proc/self/exe", ignored).c_str(), argv);
}

}  // namespace patchcensus
