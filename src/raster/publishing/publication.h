// All the outputs of one command, which appear together or not at all.
//
// Each is written in a hidden folder. publish() flushes them all, checks again that they may
// replace what is there, and only then renames. If a rename fails, the earlier ones are taken back.
//
// Only SIGKILL or a loss of power can come between two renames. An output of one file is then the
// old or the new. An output with side files may also lack its main file, which leaves first and
// arrives last, so that no mixture can be opened. A symbolic link is replaced, never its target.
#pragma once

#include <map>
#include <vector>

#include "raster/publishing/renames.h"
#include "raster/publishing/staged_output.h"

namespace patchcensus {

class Publication {
 public:
  // With `overwrite`, an output replaces or removes every file that names_of_output() lists. The
  // caller must have made sure that none of those is an input, or part of another output.
  explicit Publication(bool overwrite) : overwrite_(overwrite) {}

  // Call it before the work, which then is not done in vain. The result lives as long as this.
  [[nodiscard]] Result<const StagedOutput*> add(const std::filesystem::path& destination);

  // QGIS reads no style from inside a GeoTIFF, so NAME.qml goes beside NAME.tif. It replaces only a
  // style of ours that nobody has changed, and an empty `style` removes that. If it cannot be
  // saved, nothing is published. If its name is taken or too long, the raster goes without it.
  void add_style(const std::filesystem::path& raster, std::string style);

  // Requires: every output is complete and closed.
  [[nodiscard]] Result<> publish();

 private:
  [[nodiscard]] Result<> check_names(const std::filesystem::path& destination) const;
  [[nodiscard]] Result<> put_all_in_place(Renames& renames) const;
  [[nodiscard]] Result<> put_in_place(const StagedOutput& output, Renames& renames) const;

  bool overwrite_;
  std::vector<std::unique_ptr<StagedOutput>> outputs_;
  std::map<std::filesystem::path, std::string> styles_;  // By their rasters' destinations.
};

}  // namespace patchcensus
