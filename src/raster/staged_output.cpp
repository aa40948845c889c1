#include "raster/staged_output.h"

#include <fcntl.h>
#include <unistd.h>
#include <algorithm>
#include <cstring>

#include "raster/unfinished_folders.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

bool flush_to_disk(const fs::path& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const bool flushed = fsync(descriptor) == 0;
  close(descriptor);
  return flushed;
}

}  // namespace

Result<> check_not_replaced(const std::string& input, const std::vector<std::string>& outputs) {
  for (const std::string& output : outputs) {
    if (std::error_code ignored; !fs::equivalent(input, output, ignored)) continue;
    return fail(Problem::bad_input,
                "The job reads {}, which an output would replace; give the output another name.",
                output);
  }
  return {};
}

void remove_sidecars(const fs::path& file) {
  std::error_code ignored;
  for (const char* suffix : {".aux.xml", ".ovr", ".msk"}) {
    fs::remove(file.string() + suffix, ignored);
  }
}

Result<StagedOutput> StagedOutput::create(const fs::path& destination) {
  StagedOutput output;
  output.destination_ = destination;
  std::error_code error;
  if (fs::exists(destination, error) && !fs::is_regular_file(destination, error)) {
    return output.cannot_write("it exists and is not a plain file");
  }
  std::string folder = destination.parent_path() / ".patchcensus-partial-XXXXXX";
  const std::lock_guard lock(unfinished_folders().mutex);
  if (mkdtemp(folder.data()) == nullptr) return output.cannot_write(std::strerror(errno));
  unfinished_folders().paths.insert(folder);
  output.folder_.reset(new fs::path(folder));
  return output;
}

Result<> StagedOutput::publish() const {
  std::error_code error;
  std::vector<fs::path> files(fs::directory_iterator(*folder_, error), {});
  if (error) return cannot_write(error.message());
  if (!std::ranges::all_of(files, flush_to_disk)) return cannot_write(std::strerror(errno));
  const std::lock_guard lock(unfinished_folders().mutex);
  if (fs::exists(destination_, error)) remove_sidecars(destination_);
  std::partition(files.begin(), files.end(), [&](const fs::path& file) { return file != path(); });
  for (const fs::path& file : files) {
    fs::rename(file, destination_.parent_path() / file.filename(), error);
    if (error) return cannot_write(error.message());
  }
  return {};
}

tl::unexpected<Error> StagedOutput::cannot_write(const std::string& reason) const {
  return fail(Problem::bad_input,
              "{} cannot be written ({}); choose a file in a folder that exists, is writable and "
              "has room.",
              destination_.string(), reason);
}

void StagedOutput::RemoveFolder::operator()(const fs::path* folder) const {
  std::error_code ignored;
  const std::lock_guard lock(unfinished_folders().mutex);
  fs::remove_all(*folder, ignored);
  unfinished_folders().paths.erase(*folder);
  delete folder;
}

}  // namespace patchcensus
