// A patch table on its way into a file: CSV, Parquet, or points in any OGR format, by the
// extension.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "table/patch_columns.h"

namespace patchcensus {

enum class TableFormat { csv, parquet, points };

// A pipe, a device or a name without an extension takes CSV, unless the name ends in .parquet.
[[nodiscard]] TableFormat table_format_of(const std::string& path);

// Nothing appears at the path until finish() succeeds, unless it is a pipe or a device.
class PatchFile {
 public:
  [[nodiscard]] static Result<std::unique_ptr<PatchFile>> create(const std::string& path,
                                                                 const MapInfo& map,
                                                                 const TableForm& form);
  virtual ~PatchFile() = default;

  // From many threads at once. `patches` is a span of them or a PatchBatch, and `region` is for a
  // form that has regions.
  [[nodiscard]] Result<> write(const auto& patches, const std::string& region) {
    return rows_of_this_thread().add(patches, region);
  }

  // Once the threads have finished.
  [[nodiscard]] Result<> finish();

 protected:
  explicit PatchFile(TableForm form) : form_(std::move(form)) {}

 private:
  // Each thread gets a sink of its own, so that they encode in parallel. Called one at a time.
  virtual TableBatchSink make_sink() = 0;
  virtual Result<> close() = 0;

  PatchRows& rows_of_this_thread();

  TableForm form_;
  std::mutex rows_mutex_;
  std::map<std::thread::id, PatchRows> rows_;
};

}  // namespace patchcensus
