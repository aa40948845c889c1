// A patch table on its way into a file: CSV, or points in any OGR format, by the extension.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/result.h"
#include "census/patch_table.h"
#include "grid/map_info.h"
#include "grid/patch.h"

namespace patchcensus {

// Nothing appears at the path until finish() succeeds, unless it is a pipe or a device.
class PatchFile {
 public:
  [[nodiscard]] static Result<std::unique_ptr<PatchFile>> create(const std::string& path,
                                                                 const MapInfo& map,
                                                                 const TableForm& form);
  virtual ~PatchFile() = default;

  // From many threads at once. `region` is for a form that has regions.
  [[nodiscard]] virtual Result<> write(std::span<const Patch> patches,
                                       const std::string& region) = 0;
  [[nodiscard]] virtual Result<> finish() = 0;
};

// A pipe, a device, or a name that asks for no other format.
[[nodiscard]] bool takes_csv(const std::string& path);

}  // namespace patchcensus
