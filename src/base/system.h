// What differs between systems, where POSIX has no call for it. system.cpp has Linux's answers, and
// src/windows has those of Windows, along with the calls of POSIX that it lacks.
#pragma once

#include <string>

namespace patchcensus {

extern const char* const null_device;

// Empty if it is not known.
[[nodiscard]] std::string path_of_program();

// The folder in which a wheel keeps the libraries and data of this program.
[[nodiscard]] std::string bundle_of_program(const std::string& program);

// The descriptor of a new file in TMPDIR that is gone once that is closed, or -1 with errno set.
[[nodiscard]] int create_nameless_file();

// A name by which the descriptor's file can be opened again.
[[nodiscard]] std::string path_of_descriptor(int descriptor);

// The same text for all spellings of a whole path that the system takes for one name.
[[nodiscard]] std::string as_the_disk_compares(std::string path);

// The layers know only "/" between folders. Text that is no path is returned as it is.
[[nodiscard]] std::string with_forward_slashes(std::string text);

// GDAL cuts names at any byte, and std::filesystem::path throws for one that no file could have.
[[nodiscard]] bool is_possible_name(const char* name);

}  // namespace patchcensus
