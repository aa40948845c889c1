#include "raster/publishing/publication.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>
#include <algorithm>
#include <cstring>
#include <deque>
#include <fstream>
#include <set>
#include <thread>

#include "raster/publishing/output_names.h"
#include "raster/qgis_style.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* staged_style = "style";

bool is_there(const fs::path& name) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(name, ignored));
}

fs::path folder_of(const StagedOutput& output) {
  std::error_code ignored;
  return fs::canonical(output.destination().parent_path() / ".", ignored);
}

// Some file systems cannot flush a folder, and one may be allowed to write in it but not to read.
std::error_code flush_to_disk(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int number = descriptor >= 0 && fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) close(descriptor);
  if (std::error_code ignored; (number == EINVAL || number == EACCES || number == ENOTSUP) &&
                               fs::is_directory(path, ignored)) {
    return {};
  }
  return {number, std::generic_category()};
}

Result<> flush_new_files(const StagedOutput& output) {
  TRY(output.check_writes());
  std::error_code error;
  fs::recursive_directory_iterator file(output.new_files(), error);
  while (!error && file != end(file)) {
    error = flush_to_disk(file->path());
    if (!error) file.increment(error);
  }
  if (error) return output.cannot_write(error.message());
  return {};
}

Result<> stage_style(const StagedOutput& output, const std::string& style) {
  if (style.empty()) return {};
  const fs::path path = output.scratch(staged_style);
  if (std::ofstream(path) << style << std::flush && !flush_to_disk(path)) return {};
  return output.cannot_write(fmt::format("its style {} could not be saved",
                                         style_beside(output.destination()).filename().string()));
}

Result<> put_style_in_place(const StagedOutput& output, Renames& renames) {
  const fs::path style = style_beside(output.destination());
  std::error_code error;
  if (is_unchanged_style_of_ours(style)) {
    error = renames.move(style, output.old_files() / style.filename());
  }
  if (!error && is_there(output.scratch(staged_style))) {
    error = renames.move(output.scratch(staged_style), style);
  }
  if (!error || error == std::errc::file_exists || error == std::errc::filename_too_long) return {};
  return output.cannot_write(fmt::format("its style {} could not be saved: {}",
                                         style.filename().string(), error.message()));
}

// Two jobs that replace one shapefile at once must take turns. But a file system may have no locks,
// and another program may hold this one for good, so a job goes on without it in the end.
class FolderLock {
 public:
  explicit FolderLock(const fs::path& folder)
      : descriptor_(open(folder.c_str(), O_RDONLY | O_CLOEXEC)) {
    const auto deadline = std::chrono::steady_clock::now() + 10s;
    while (flock(descriptor_, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(2ms);
    }
  }
  ~FolderLock() {
    if (descriptor_ >= 0) close(descriptor_);
  }
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;

 private:
  int descriptor_;
};

}  // namespace

Result<const StagedOutput*> Publication::add(const fs::path& destination) {
  TRY(check_names(destination));
  TRY_ASSIGN(auto output, StagedOutput::create(destination));
  return outputs_.emplace_back(std::move(output)).get();
}

void Publication::add_style(const fs::path& raster, std::string style) {
  styles_[raster] = std::move(style);
}

Result<> Publication::check_names(const fs::path& destination) const {
  TRY(check_replaceable(destination, destination, overwrite_));
  for (const fs::path& name : names_of_output(destination)) {
    TRY(check_replaceable(name, destination, overwrite_));
  }
  return {};
}

Result<> Publication::publish() {
  if (outputs_.empty()) return {};
  std::set<fs::path> folders;
  for (const auto& output : outputs_) {
    TRY(flush_new_files(*output));
    const auto style = styles_.find(output->destination());
    if (style != styles_.end()) TRY(stage_style(*output, style->second));
    folders.insert(folder_of(*output));
  }
  const std::deque<FolderLock> locks(folders.begin(), folders.end());
  const auto delay = delay_interrupts();
  Renames renames;
  Result<> outcome = put_all_in_place(renames);
  if (outcome || renames.undo()) return outcome;
  for (const auto& output : outputs_) output->keep();
  return fail(Problem::failed,
              "{} The old files could not all be put back; they are in the folders "
              ".patchcensus-partial-*/old beside the outputs.",
              outcome.error().message);
}

Result<> Publication::put_all_in_place(Renames& renames) const {
  for (const auto& output : outputs_) TRY(check_names(output->destination()));
  for (const auto& output : outputs_) {
    TRY(put_in_place(*output, renames));
    if (styles_.contains(output->destination())) TRY(put_style_in_place(*output, renames));
  }
  for (const auto& output : outputs_) {
    if (const auto error = flush_to_disk(folder_of(*output))) {
      return output->cannot_write(error.message());
    }
  }
  return {};
}

Result<> Publication::put_in_place(const StagedOutput& output, Renames& renames) const {
  const fs::path& destination = output.destination();
  const std::vector<fs::path> names = names_of_output(destination);
  std::vector<fs::path> olds;
  std::ranges::copy_if(names, std::back_inserter(olds), is_there);
  for (const fs::path& old : olds) TRY(check_replaceable(old, destination, overwrite_));

  std::error_code error;
  std::vector<fs::path> news(fs::directory_iterator(output.new_files(), error), {});
  if (error) return output.cannot_write(error.message());
  if (news.empty()) return output.cannot_write("its driver made no file");
  std::ranges::sort(news, std::greater(), [&](const fs::path& file) {
    return std::ranges::find(names, file.filename(), &fs::path::filename) - names.begin();
  });

  const auto aside = [&](const fs::path& old) { return output.old_files() / old.filename(); };
  if (news.size() == 1 && olds.size() == 1 && news[0].filename() == olds[0].filename()) {
    error = renames.replace(news[0], olds[0], aside(olds[0]));
    if (error) return output.cannot_write(error.message());
    return {};
  }
  for (const fs::path& old : olds) {
    // On a disk that ignores case, two of these names are one file.
    if (is_there(old)) error = renames.move(old, aside(old));
    if (error) return output.cannot_write(error.message());
  }
  for (const fs::path& file : news) {
    // It may be one that names_of_output() does not know, and then it might be an input's.
    const fs::path name = destination.parent_path() / file.filename();
    error = renames.move(file, name);
    if (error == std::errc::file_exists) {
      return fail(Problem::bad_input, "{} is in the way; remove it, or choose another name.",
                  name.string());
    }
    if (error) return output.cannot_write(error.message());
  }
  return {};
}

}  // namespace patchcensus
