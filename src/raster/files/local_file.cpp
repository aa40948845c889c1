#include <fcntl.h>
#include <unistd.h>
#include <system_error>

#include "raster/files/source_file.h"

namespace patchcensus {
namespace {

class LocalFile final : public SourceFile {
 public:
  explicit LocalFile(int descriptor) : descriptor_(descriptor) {}
  ~LocalFile() override { close(descriptor_); }

  // A write stamps the file before it changes any byte, so we look at the stamp after reading.
  [[nodiscard]] Result<std::string> read(uint64_t offset, std::span<char> bytes) override {
    while (!bytes.empty()) {
      const ssize_t count =
          pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (count < 0) return local_error(errno);
      if (count == 0) break;
      offset += count;
      bytes = bytes.subspan(count);
    }
    struct stat now{};
    if (fstat(descriptor_, &now) != 0) return local_error(errno);
    std::string version = local_version(now);
    if (bytes.empty() || version != facts.version) return version;
    return fail(Problem::unavailable, "it ends before its size is reached");
  }

  [[nodiscard]] uint64_t read_ahead_bytes() const override { return 8 << 10; }

 private:
  int descriptor_;
};

}  // namespace

OpenedFile open_local_file(const std::string& path) {
  // Without O_NONBLOCK, opening a pipe would wait for a writer.
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return local_error(errno);
  auto file = std::make_unique<LocalFile>(descriptor);
  struct stat facts{};
  if (fstat(descriptor, &facts) != 0) return local_error(errno);
  if (S_ISDIR(facts.st_mode)) {
    file->facts = {.version = version_of_folders, .is_folder = true};
  } else if (S_ISREG(facts.st_mode)) {
    file->facts = {local_version(facts), static_cast<uint64_t>(facts.st_size)};
  } else {
    return fail(Problem::bad_input, "it is not a plain file");
  }
  return file;
}

// Tiles from one archive often agree in size and in the time of writing, which any program can set.
// Only the kernel sets the other time, at every write and rename. The inode's number is left out,
// because not every shared file system shows the same on all nodes.
std::string local_version(const struct stat& facts) {
  return fmt::format("{} {}.{} {}.{}", facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec,
                     facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec);
}

tl::unexpected<Error> local_error(int number) {
  const bool is_absent = number == ENOENT || number == ENOTDIR || number == ENAMETOOLONG;
  const bool is_lasting = number == EACCES || number == EPERM || number == ELOOP;
  return fail(Error{is_absent    ? Problem::not_found
                    : is_lasting ? Problem::bad_input
                                 : Problem::unavailable,
                    std::generic_category().message(number)});
}

}  // namespace patchcensus
