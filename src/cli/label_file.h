// A labelled map on its way into a file on this machine.
#pragma once

#include <memory>
#include <mutex>

#include "cli/output_file.h"
#include "paint/tiff.h"

namespace patchcensus {

// Nothing appears at the path until finish() succeeds.
class LabelFile {
 public:
  [[nodiscard]] static Result<std::unique_ptr<LabelFile>> create(const std::string& path,
                                                                 const LabelLayout& layout,
                                                                 const MapInfo& map);
  LabelFile(OutputFile file, TiffAssembly assembly)
      : file_(std::move(file)), assembly_(std::move(assembly)) {}

  // From many threads at once.
  [[nodiscard]] Result<> write(const LabelFragment& fragment);
  [[nodiscard]] Result<> finish();

 private:
  std::mutex mutex_;
  OutputFile file_;
  TiffAssembly assembly_;
};

// Fails unless `path` is fit for a GeoTIFF, and free or allowed to be replaced.
[[nodiscard]] Result<> check_label_path(const std::string& path, bool overwrite);

// Finishes a labelled map, without the statistics and overviews that a viewer kept of an old one.
[[nodiscard]] Result<> finish_labels(OutputFile& file);

}  // namespace patchcensus
