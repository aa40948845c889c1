// Keeps a raster's parts on disk until their places in the file are known. The overviews come first
// there, and their size is known only at the end.
#pragma once

#include <mutex>

#include "cli/output_file.h"
#include "outputs/stored_output.h"

namespace patchcensus {

class SpooledParts {
 public:
  // In the output's hidden folder. Requires: `output` outlives the parts.
  [[nodiscard]] static Result<std::shared_ptr<SpooledParts>> beside(const StagedOutput& output);

  explicit SpooledParts(const StagedOutput& output);
  SpooledParts(const SpooledParts&) = delete;
  SpooledParts& operator=(const SpooledParts&) = delete;
  ~SpooledParts();

  // Many threads may call this at once.
  [[nodiscard]] Result<> add(const OutputPart& part, std::string_view bytes);

  [[nodiscard]] const std::vector<OutputPart>& parts() const { return parts_; }

  // Frees the part's room, if the file system can, so the disk need not hold the raster twice.
  [[nodiscard]] Result<> move_to(OutputFile& file, size_t part);

 private:
  const StagedOutput& output_;
  int descriptor_;
  std::mutex mutex_;
  std::vector<OutputPart> parts_;
  std::vector<off_t> offsets_{0};  // Of each part, and of their end.
  std::string buffer_;
};

}  // namespace patchcensus
