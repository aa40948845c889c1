#include "raster/publishing/staged_output.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cstring>
#include <map>

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

// The first error number in each hidden folder, or 0. Drivers may spell a path in another way, so
// the key is only the folder's own name, which is random.
struct Failures {
  std::mutex mutex;
  std::map<std::string, int> by_folder;
};

Failures& failures() {
  static auto* const all = new Failures;  // An interrupt may need it after main has returned.
  return *all;
}

// Unlike std::filesystem, this works when memory has run out. It follows no symbolic link.
bool remove_tree(int parent, const char* name) {
  const int folder = openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  alignas(dirent64) char entries[4096];
  for (long size = 0; (size = syscall(SYS_getdents64, folder, entries, sizeof entries)) > 0;) {
    for (long at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + at);
      at += entry->d_reclen;
      const std::string_view inner = entry->d_name;
      if (inner == "." || inner == "..") continue;
      if (unlinkat(folder, entry->d_name, 0) != 0) remove_tree(folder, entry->d_name);
    }
  }
  if (folder >= 0) close(folder);
  return unlinkat(parent, name, AT_REMOVEDIR) == 0 || errno == ENOENT;
}

}  // namespace

Result<std::unique_ptr<StagedOutput>> StagedOutput::create(const fs::path& destination) {
  std::unique_ptr<StagedOutput> output(new StagedOutput(destination));
  std::string folder = destination.parent_path() / ".patchcensus-partial-XXXXXX";
  const auto delay = delay_interrupts();
  if (mkdtemp(folder.data()) == nullptr) return output->cannot_write(std::strerror(errno));
  output->folder_ = folder;
  output->key_ = output->folder_.filename();
  output->cleanup_.emplace([own = output.get()] { own->remove(); });
  for (const fs::path& inner : {output->new_files(), output->old_files()}) {
    if (std::error_code error; !fs::create_directory(inner, error)) {
      return output->cannot_write(error.message());
    }
  }
  const std::lock_guard lock(failures().mutex);
  failures().by_folder[output->key_] = 0;
  return output;
}

void StagedOutput::remove() const {
  // After an interrupt, other threads may add or remove files until the folder itself is gone.
  for (int attempt = 0; attempt < 100 && !is_kept_; ++attempt) {
    if (remove_tree(AT_FDCWD, folder_.c_str())) break;
  }
}

StagedOutput::~StagedOutput() {
  const std::lock_guard lock(failures().mutex);
  failures().by_folder.erase(key_);
}

Result<> StagedOutput::check_writes() const {
  const std::lock_guard lock(failures().mutex);
  const int error_number = failures().by_folder[key_];
  if (error_number != 0) return cannot_write(std::strerror(error_number));
  return {};
}

tl::unexpected<Error> StagedOutput::cannot_write(const std::string& reason) const {
  return fail(Problem::bad_input,
              "{} cannot be written ({}); choose a file in a folder that exists, is writable and "
              "has room.",
              destination_.string(), reason);
}

void note_failed_write(const std::string& file, int error_number) {
  const std::lock_guard lock(failures().mutex);
  for (auto& [folder, first] : failures().by_folder) {
    if (first != 0 || file.find(folder) == std::string::npos) continue;
    first = error_number != 0 ? error_number : EIO;
  }
}

}  // namespace patchcensus
