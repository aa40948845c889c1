// The table of regions: for each map and region, a row for its landscape and one for each class in
// it.
#pragma once

#include "census/job.h"
#include "regions/json_view.h"
#include "table/schema.h"

namespace patchcensus {

inline constexpr const char* region_table_output = "region_table";
inline constexpr size_t max_squares_in_a_table = 100'000'000;

[[nodiscard]] Option region_table_option();

[[nodiscard]] inline bool has_region_table(const Job& job) {
  return job.request.contains(region_table_output);
}

// Refuses what such a job cannot have besides.
[[nodiscard]] Result<> check_region_table(const Job& job);

[[nodiscard]] TableSchema region_table_schema(const Job& job);

// Makes rows of a result's entries, so the two cannot differ. For one thread.
class RegionRows {
 public:
  RegionRows(const Job& job, TableBatchSink sink);

  struct Added {
    std::string_view status;
    size_t rows = 0;
  };

  // `entry` is what RegionReporter::entry gave for that region.
  [[nodiscard]] Result<Added> add(const std::string& layer, const Region& region,
                                  std::string_view entry);
  [[nodiscard]] Result<Added> add(const std::string& layer, const SkippedRegion& region);
  [[nodiscard]] Result<> flush() { return batch_.flush_to(sink_); }

 private:
  void add_numbers(JsonView subject, double left_out);
  Result<Added> add_texts(const std::string& layer, const std::string& region, Added added,
                          const std::string& reason);

  TableSchema schema_;
  TableBatch batch_;
  TableBatchSink sink_;
};

}  // namespace patchcensus
