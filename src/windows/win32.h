// For the files of this folder only, since windows.h defines macros with everyday names.
#pragma once

#include <io.h>
#include <windows.h>

namespace patchcensus {

inline constexpr DWORD share_all = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;

// Sets errno from GetLastError(), and returns -1.
int last_failure();

[[nodiscard]] HANDLE handle_of_descriptor(int descriptor);

// Returns a descriptor, as open() does. The other arguments are those of CreateFileW.
int create_file(const FileName& name, DWORD access, DWORD how, DWORD flags);

// Replaces the last six letters with random ones.
void fill_pattern(std::string& pattern);

}  // namespace patchcensus
