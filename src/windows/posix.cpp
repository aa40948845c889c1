// The calls of windows/posix.h that are not about files.
#include <algorithm>
#include <filesystem>

#include "base/system.h"
#include "windows/win32.h"

// It needs windows.h before it.
#include <psapi.h>

namespace patchcensus {
namespace {

std::filesystem::path file_of_module(HMODULE module) {
  std::wstring path(32768, 0);
  path.resize(GetModuleFileNameW(module, path.data(), path.size()));
  return path;
}

// What follows the pattern's first letter, "?" or "[...]", if that stands for `letter`.
const char* after_match(const char* pattern, char letter) {
  const bool is_negated = *pattern == '[' && (pattern[1] == '!' || pattern[1] == '^');
  const char* first = pattern + 1 + is_negated;
  const char* end = *pattern == '[' && *first != '\0' ? std::strchr(first + 1, ']') : nullptr;
  if (end == nullptr) return *pattern == '?' || *pattern == letter ? pattern + 1 : nullptr;
  bool is_listed = false;
  while (first < end) {
    const char* last = first + 2 < end && first[1] == '-' ? first + 2 : first;
    is_listed |= *first <= letter && letter <= *last;
    first = last + 1;
  }
  return is_listed != is_negated ? end + 1 : nullptr;
}

}  // namespace

std::string path_of_program() {
  return file_of_module(nullptr).generic_string();
}

void* dlopen(const char* name, int /*flags*/) {
  const std::filesystem::path file = file_of_module(nullptr).parent_path() / name;
  return LoadLibraryExW(file.lexically_normal().c_str(), nullptr,
                        LOAD_LIBRARY_SEARCH_DLL_LOAD_DIR | LOAD_LIBRARY_SEARCH_SYSTEM32);
}

void* dlsym(void* library, const char* name) {
  const auto own = static_cast<HMODULE>(library);
  if (const FARPROC address = GetProcAddress(own, name)) return reinterpret_cast<void*>(address);
  HMODULE modules[1024];
  DWORD bytes = 0;
  K32EnumProcessModules(GetCurrentProcess(), modules, sizeof modules, &bytes);
  for (size_t i = 0; i < std::min<size_t>(bytes, sizeof modules) / sizeof(HMODULE); ++i) {
    const FARPROC address = GetProcAddress(modules[i], name);
    if (address && file_of_module(modules[i]).parent_path() == file_of_module(own).parent_path()) {
      return reinterpret_cast<void*>(address);
    }
  }
  return nullptr;
}

const char* dlerror() {
  thread_local std::string text;
  text = std::system_category().message(static_cast<int>(GetLastError()));
  return text.c_str();
}

int fnmatch(const char* pattern, const char* text, int flags) {
  if (*pattern == '*') {
    return fnmatch(pattern + 1, text, flags) != 0 &&
           (*text == '\0' || fnmatch(pattern, text + 1, flags) != 0);
  }
  if (*pattern == '\0' || *text == '\0') return *pattern != *text;
  const char* rest = after_match(pattern, *text);
  return rest == nullptr ? 1 : fnmatch(rest, text + 1, flags);
}

const char* strcasestr(const char* text, const char* word) {
  for (const size_t size = std::strlen(word); strncasecmp(text, word, size) != 0; ++text) {
    if (*text == '\0') return nullptr;
  }
  return text;
}

const void* memmem(const void* text, size_t size, const void* word, size_t word_size) {
  const std::string_view all(static_cast<const char*>(text), size);
  const size_t at = all.find(static_cast<const char*>(word), 0, word_size);
  return at == all.npos ? nullptr : all.data() + at;
}

int setenv(const char* name, const char* value, int overwrite) {
  return overwrite || std::getenv(name) == nullptr ? _putenv_s(name, value) : 0;
}

int unsetenv(const char* name) {
  return _putenv_s(name, "");
}

void pause() {
  Sleep(INFINITE);
}

int gettid() {
  return static_cast<int>(GetCurrentThreadId());
}

}  // namespace patchcensus
