#include "base/system.h"

#include <fcntl.h>
#include <unistd.h>
#include <cstdlib>
#include <filesystem>

namespace patchcensus {

const char* const null_device = "/dev/null";

std::string path_of_program() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/exe", ignored);
}

std::string bundle_of_program(const std::string& program) {
  return std::filesystem::path(program).parent_path().parent_path() / "lib/patchcensus";
}

int create_nameless_file() {
  const char* folder = std::getenv("TMPDIR");
  std::string path = std::string(folder == nullptr ? "/tmp" : folder) + "/patchcensus-XXXXXX";
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor >= 0) unlink(path.c_str());
  return descriptor;
}

std::string path_of_descriptor(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

std::string as_the_disk_compares(std::string path) {
  return path;
}

std::string with_forward_slashes(std::string text) {
  return text;
}

bool is_possible_name(const char* /*name*/) {
  return true;
}

}  // namespace patchcensus
