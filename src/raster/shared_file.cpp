#include "raster/shared_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <filesystem>
#include <system_error>

namespace patchcensus {
namespace {

// O_PATH only names the file, so opening a pipe or a device neither blocks nor has any effect.
constexpr int open_flags = O_PATH | O_CLOEXEC;

mode_t mode_of(int descriptor) {
  struct stat facts{};
  return fstat(descriptor, &facts) == 0 ? facts.st_mode : 0;
}

tl::unexpected<Error> cannot_open(const std::string& url, const std::string& reason) {
  return fail(Problem::bad_input,
              "{} cannot be opened ({}); check the path, and that every node has it mounted.", url,
              reason);
}

}  // namespace

Result<std::shared_ptr<const SharedFile>> SharedFile::open(const std::string& url,
                                                           const std::string& allowed) {
  if (!allowed.starts_with(file_scheme) || !url.starts_with(allowed)) {
    return cannot_open(url, "it is in no allowed folder");
  }
  int descriptor = ::open(allowed.substr(file_scheme.size()).c_str(), open_flags);
  if (descriptor < 0) return cannot_open(url, std::generic_category().message(errno));
  auto file = std::make_shared<const SharedFile>(descriptor);

  for (const auto& name : std::filesystem::path(url.substr(allowed.size())).relative_path()) {
    if (name.empty()) continue;
    if (name == "..") return cannot_open(url, "it leads out of the allowed folder");
    descriptor = openat(file->descriptor_, name.c_str(), open_flags | O_NOFOLLOW);
    if (descriptor < 0) return cannot_open(url, std::generic_category().message(errno));
    file = std::make_shared<const SharedFile>(descriptor);
    if (S_ISLNK(mode_of(descriptor))) return link_refused(url);
  }
  const mode_t mode = mode_of(descriptor);
  if (url.ends_with('/') ? S_ISDIR(mode) : S_ISREG(mode)) return file;
  return cannot_open(
      url, S_ISDIR(mode) ? "a folder's URL ends in a slash" : "it is the wrong kind of file");
}

SharedFile::~SharedFile() {
  close(descriptor_);
}

tl::unexpected<Error> link_refused(const std::string& url) {
  return fail(Problem::bad_input,
              "{} is reached through a symbolic link, which workers do not follow; put the file "
              "itself there, or import with --upload.",
              url);
}

}  // namespace patchcensus
