#include "cli/start_again.h"

#include <sys/mman.h>
#include <unistd.h>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <vector>

#include "base/text.h"
#include "cli/stream_progress.h"

namespace patchcensus {
namespace {

std::map<std::string, std::string> copies;  // Of pipes, by their names.

// A path may follow a flag and "=".
std::string with_name_of_copy(const std::string& word) {
  const size_t start = word.starts_with("--") ? word.find('=') + 1 : 0;
  const auto copy = copies.find(word.substr(start));
  return copy == copies.end() ? word : word.substr(0, start) + copy->second;
}

}  // namespace

std::string readable_again(const std::string& path) {
  if (std::error_code ignored; !std::filesystem::is_fifo(path, ignored)) return path;
  const int descriptor = memfd_create("input", /*flags=*/0);
  if (descriptor < 0) return path;
  constexpr size_t most_bytes = 32 << 20;  // Its reader refuses less than this.
  std::string text(most_bytes, '\0');
  text.resize(std::ifstream(path, std::ios::binary).read(text.data(), most_bytes).gcount());
  if (write(descriptor, text.data(), text.size()) != std::ssize(text)) throw std::bad_alloc();
  return copies[path] = "/dev/fd/" + std::to_string(descriptor);
}

void start_again(char** argv) {
  constexpr const char* counter = "PATCHCENSUS_RESTARTS";
  constexpr int most_restarts = 3;
  const char* text = std::getenv(counter);
  const int restarts = parse_number<int>(text == nullptr ? "0" : text).value_or(most_restarts);
  if (restarts >= most_restarts || !StreamProgress::hand_on_all()) return;
  std::vector<std::string> words;
  for (char** word = argv; *word != nullptr; ++word) words.push_back(with_name_of_copy(*word));
  for (size_t i = 0; i < words.size(); ++i) argv[i] = words[i].data();
  setenv(counter, std::to_string(restarts + 1).c_str(), 1);
  std::error_code ignored;
  execv(std::filesystem::read_symlink("/proc/self/exe", ignored).c_str(), argv);
}

}  // namespace patchcensus
