#include "cli/label_file.h"

#include <CLI/StringTools.hpp>

#include "base/check.h"

namespace patchcensus {

namespace fs = std::filesystem;

Result<std::unique_ptr<LabelFile>> LabelFile::create(const std::string& path,
                                                     const LabelLayout& layout,
                                                     const MapInfo& map) {
  TRY_ASSIGN(auto geo_tags, geo_tags_of(map, layout.bounds));
  TRY_ASSIGN(auto file, OutputFile::staged(path));
  TRY(file.write(TiffAssembly::opening(0)));
  return std::make_unique<LabelFile>(std::move(file), TiffAssembly(layout, std::move(geo_tags)));
}

Result<> LabelFile::write(const LabelFragment& fragment) {
  const std::lock_guard lock(mutex_);
  assembly_.add(fragment);
  return file_.write(fragment.data);
}

Result<> LabelFile::finish() {
  CHECK(assembly_.is_complete(), "the labelled map lost or repeated blocks");
  TRY(file_.write(assembly_.closing()));
  TRY(file_.write_over_start(TiffAssembly::opening(assembly_.data_bytes())));
  return finish_labels(file_);
}

Result<> check_label_path(const std::string& path, bool overwrite) {
  const std::string extension = CLI::detail::to_lower(fs::path(path).extension());
  if (extension == ".tif" || extension == ".tiff") return check_not_overwriting(path, overwrite);
  return fail(Problem::bad_input, "A labelled map is a GeoTIFF; end the name {} with .tif.", path);
}

Result<> finish_labels(OutputFile& file) {
  remove_sidecars(file.path());  // Even if the old map itself is gone.
  return file.finish();
}

}  // namespace patchcensus
