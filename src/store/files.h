// Whole files, read at once and written so that a crash leaves the old bytes or the new.
//
// A missing file or folder is Problem::not_found and a lack of rights is Problem::denied. Anything
// else, a full disk too, is Problem::unavailable.
#pragma once

#include <sys/types.h>
#include <filesystem>
#include <string>
#include <string_view>
#include <system_error>

#include "base/result.h"

namespace patchcensus {

// Of a longer file, only the first `most_bytes`.
[[nodiscard]] Result<std::string> read_file(const std::filesystem::path& path,
                                            size_t most_bytes = SIZE_MAX);

// On success the file survives a loss of power. Its folder must exist. It never has more rights
// than `mode`, so 0600 keeps a secret. A crash may leave a file "<name>.<random>.tmp" beside it.
[[nodiscard]] Result<> write_file(const std::filesystem::path& path, std::string_view bytes,
                                  mode_t mode = 0644);

// Makes the names in a folder survive a loss of power.
[[nodiscard]] Result<> sync_folder(const std::filesystem::path& folder);

// The same for a file's bytes, or for a folder and all that lies below it.
[[nodiscard]] Result<> sync_tree(const std::filesystem::path& path);

// The error for a failed attempt to `verb` ("read", "remove") a path.
[[nodiscard]] tl::unexpected<Error> file_error(std::string_view verb,
                                               const std::filesystem::path& path,
                                               std::error_code cause);

// Whether such an error is for lack of room, on the disk or within a quota.
[[nodiscard]] bool says_disk_is_full(const Error& error);

}  // namespace patchcensus
