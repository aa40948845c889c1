// Takes the place of base/system.cpp.
#include "base/system.h"

#include <algorithm>
#include <filesystem>
#include <random>

#include "windows/win32.h"

namespace patchcensus {

namespace fs = std::filesystem;

const char* const null_device = "NUL";

// Windows looks for a program's libraries beside it.
std::string bundle_of_program(const std::string& program) {
  return fs::path(program).parent_path().generic_string();
}

void fill_pattern(std::string& pattern) {
  std::random_device random;
  std::generate(pattern.end() - 6, pattern.end(), [&] { return 'a' + random() % 26; });
}

int create_nameless_file() {
  const char* chosen = std::getenv("TMPDIR");
  std::error_code ignored;
  const fs::path folder = chosen == nullptr ? fs::temp_directory_path(ignored) : chosen;
  for (std::string name = (folder / "patchcensus-XXXXXX").string();;) {
    fill_pattern(name);
    const int descriptor = create_file(name.c_str(), GENERIC_READ | GENERIC_WRITE, CREATE_NEW,
                                       FILE_FLAG_DELETE_ON_CLOSE);
    if (descriptor >= 0 || errno != EEXIST) return descriptor;
  }
}

std::string path_of_descriptor(int descriptor) {
  std::wstring path(32768, 0);
  path.resize(
      GetFinalPathNameByHandleW(handle_of_descriptor(descriptor), path.data(), path.size(), 0));
  return fs::path(path).string();
}

// Windows ignores case, and the dots and spaces at the end of a name.
std::string as_the_disk_compares(std::string path) {
  std::wstring whole(32768, 0);
  whole.resize(GetFullPathNameW(fs::path(path).c_str(), whole.size(), whole.data(), nullptr));
  CharUpperBuffW(whole.data(), whole.size());
  return whole.empty() ? path : fs::path(whole).generic_string();
}

// A path begins with a folder that exists, which JSON, a URL and the name of a class do not.
std::string with_forward_slashes(std::string text) {
  const size_t first = text.find('\\');
  if (first == text.npos || !is_possible_name(text.c_str())) return text;
  if (std::error_code ignored; !fs::is_directory(text.substr(0, first + 1), ignored)) return text;
  if (text.starts_with(R"(\\?\UNC\)")) text.erase(2, 6);
  if (text.starts_with(R"(\\?\)")) text.erase(0, 4);
  std::ranges::replace(text, '\\', '/');
  return text;
}

bool is_possible_name(const char* name) {
  return MultiByteToWideChar(CP_UTF8, MB_ERR_INVALID_CHARS, name, -1, nullptr, 0) > 0;
}

}  // namespace patchcensus
