#include "raster/files/shared_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <filesystem>

#include "raster/files/source_file.h"
#include "raster/files/world_files.h"

namespace patchcensus {
namespace {

// O_PATH only names the file, so opening a pipe or a device neither blocks nor has any effect.
constexpr int open_flags = O_PATH | O_CLOEXEC;

Result<mode_t> mode_of(int descriptor) {
  struct stat facts{};
  if (fstat(descriptor, &facts) != 0) return local_error(errno);
  return facts.st_mode;
}

}  // namespace

Result<std::shared_ptr<const SharedFile>> SharedFile::open(const std::string& url,
                                                           const std::string& allowed) {
  if (!allowed.starts_with(file_scheme) || !url.starts_with(allowed)) {
    return fail(Problem::bad_input, "it is in no allowed folder");
  }
  int descriptor = ::open(allowed.substr(file_scheme.size()).c_str(), open_flags);
  if (descriptor < 0) return local_error(errno);
  auto file = std::make_shared<const SharedFile>(descriptor);

  for (const auto& name : std::filesystem::path(url.substr(allowed.size())).relative_path()) {
    if (name.empty()) continue;
    if (name == "..") return fail(Problem::bad_input, "it leads out of the allowed folder");
    descriptor = openat(file->descriptor_, name.c_str(), open_flags | O_NOFOLLOW);
    if (descriptor < 0 && errno == ENOENT && url.ends_with(name.native())) {
      const std::string stored = WorldFiles().as_stored(std::filesystem::path(file->path()) / name);
      descriptor = openat(file->descriptor_, std::filesystem::path(stored).filename().c_str(),
                          open_flags | O_NOFOLLOW);
    }
    if (descriptor < 0) return local_error(errno);
    file = std::make_shared<const SharedFile>(descriptor);
    TRY_ASSIGN(const mode_t mode, mode_of(descriptor));
    if (S_ISLNK(mode)) return link_refused();
  }
  TRY_ASSIGN(const mode_t mode, mode_of(descriptor));
  if (url.ends_with('/') ? S_ISDIR(mode) : S_ISREG(mode)) return file;
  return fail(Error{Problem::bad_input, S_ISDIR(mode) ? "a folder's URL ends in a slash"
                                                      : "it is the wrong kind of file"});
}

SharedFile::~SharedFile() {
  close(descriptor_);
}

tl::unexpected<Error> link_refused() {
  return fail(Problem::bad_input, "workers follow no symbolic link, but --upload does");
}

}  // namespace patchcensus
