#include "store/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <algorithm>
#include <cerrno>
#include <random>

#include "base/pulse.h"

namespace patchcensus {

namespace fs = std::filesystem;

namespace {

// So that a large file on a slow mount gives signs of life on its way.
constexpr size_t most_bytes_per_call = 256 << 10;

constexpr std::string_view advice_if_full = "free some space on that disk";

class OpenFile {
 public:
  OpenFile(const fs::path& path, int flags, mode_t mode = 0)
      : descriptor_(TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, mode))) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() {
    if (is_open()) close(descriptor_);
  }

  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  [[nodiscard]] int descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

std::error_code last_error() {
  return {errno, std::generic_category()};
}

// One put syncs its file and each folder above it, and on a busy disk each takes seconds. So may
// the calls between them.
bool sync_file(const OpenFile& file) {
  show_life();
  if (fsync(file.descriptor()) != 0) return false;
  show_life();
  return true;
}

std::error_code write_new_file(const fs::path& path, std::string_view bytes, mode_t mode) {
  const OpenFile file(path, O_WRONLY | O_CREAT | O_EXCL, mode);
  if (!file.is_open()) return last_error();
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        write(file.descriptor(), bytes.data(), std::min(bytes.size(), most_bytes_per_call)));
    if (count < 0) return last_error();
    bytes.remove_prefix(count);
    if (!bytes.empty()) show_life();
  }
  return sync_file(file) ? std::error_code() : last_error();
}

}  // namespace

Result<std::string> read_file(const fs::path& path, size_t most_bytes) {
  const OpenFile file(path, O_RDONLY);
  struct stat facts{};
  if (!file.is_open() || fstat(file.descriptor(), &facts) != 0) {
    return file_error("read", path, last_error());
  }
  // The size is only a hint: pipes and the files of /proc claim to be empty.
  std::string bytes(std::min<size_t>(facts.st_size + 1, most_bytes), '\0');
  size_t size = 0;
  while (size < most_bytes) {
    if (size == bytes.size()) bytes.resize(std::min(std::max<size_t>(2 * size, 4096), most_bytes));
    const ssize_t count = TEMP_FAILURE_RETRY(
        read(file.descriptor(), &bytes[size], std::min(bytes.size() - size, most_bytes_per_call)));
    if (count < 0) return file_error("read", path, last_error());
    if (count == 0) break;
    size += count;
    if (static_cast<size_t>(count) == most_bytes_per_call) show_life();
  }
  bytes.resize(size);
  return bytes;
}

Result<> write_file(const fs::path& path, std::string_view bytes, mode_t mode) {
  thread_local std::random_device random;
  const fs::path draft = fmt::format("{}.{:08x}{:08x}.tmp", path.string(), random(), random());
  std::error_code cause = write_new_file(draft, bytes, mode);
  if (!cause) fs::rename(draft, path, cause);
  if (cause) {
    unlink(draft.c_str());
    return file_error("write", path, cause);
  }
  return sync_folder(path.has_parent_path() ? path.parent_path() : ".");
}

Result<> sync_folder(const fs::path& folder) {
  const OpenFile file(folder, O_RDONLY | O_DIRECTORY);
  if (!file.is_open() || !sync_file(file)) {
    return file_error("sync", folder, last_error());
  }
  return {};
}

Result<> sync_tree(const fs::path& path) {
  std::error_code cause;
  if (fs::is_directory(path, cause)) {
    for (fs::directory_iterator at(path, cause), end; !cause && at != end; at.increment(cause)) {
      TRY(sync_tree(at->path()));
    }
  }
  if (cause) return file_error("sync", path, cause);
  const OpenFile file(path, O_RDONLY);
  if (!file.is_open() || !sync_file(file)) {
    return file_error("sync", path, last_error());
  }
  return {};
}

tl::unexpected<Error> file_error(std::string_view verb, const fs::path& path,
                                 std::error_code cause) {
  const auto because = [&](Problem problem, std::string_view advice) {
    return fail(problem, "Cannot {} {} ({}); {}.", verb, path.string(), cause.message(), advice);
  };
  switch (cause.value()) {
    case ENOENT:
    case ENOTDIR:
    case EISDIR:
      return because(Problem::not_found, "check the path");
    case EACCES:
    case EPERM:
      return because(Problem::denied, "check its owner and permissions");
    case ENOSPC:
    case EDQUOT:
      return because(Problem::unavailable, advice_if_full);
    default:
      return because(Problem::unavailable, "check that disk");
  }
}

bool says_disk_is_full(const Error& error) {
  return error.message.find(advice_if_full) != std::string::npos;
}

}  // namespace patchcensus
