#include "census/region_rows.h"

#include "census/option_types.h"
#include "census/region_job.h"
#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

enum Column : size_t {
  layer_column,
  region_column,
  status_column,
  class_column,
  cells_column,
  left_out_column,
  first_metric_column  // The last column has the reason.
};

bool is_key(JsonView key, std::string_view name) {
  return key.text().size() == name.size() + 2 && key.text().substr(1).starts_with(name);
}

}  // namespace

Option region_table_option() {
  // Lets a job have 10 million regions in place of 300,000. Off because the result then lacks them;
  // turn it on for a register or a fine grid. See journal/registers.md.
  return {.name = region_table_output,
          .type = flag(),
          .help =
              "A table with a row for each map, region and class, in place of the result's "
              "regions. It takes millions of them.",
          .output = OutputKind::table};
}

Result<> check_region_table(const Job& job) {
  if (!has_region_table(job)) return {};
  if (!job.has_regions()) {
    return fail(Problem::bad_input, "A table of regions needs --regions or --grid; add one.");
  }
  if (job.has_tables()) {
    return fail(Problem::bad_input,
                "A job with a table of regions has no other output; make a job for each.");
  }
  // Each batch of regions would repeat a pass over the whole map.
  if (job.crosses_borders() || job.request.value("mmu_fill", Json()) == "neighbour") {
    return fail(Problem::bad_input,
                "A table of regions cannot have mesh_cbc or --mmu-fill neighbour; ask for those "
                "without the table.");
  }
  return {};
}

// Only real numbers can be null, as the class of a landscape is.
TableSchema region_table_schema(const Job& job) {
  using enum ColumnType;
  TableSchema schema{{"layer", text}, {"region", text}, {"status", text},
                     {"class", real}, {"cells", real},  {"left_out", real}};
  const auto metrics = select_metrics(metrics_for_regions(job, max_regions), job.edge_depth > 0);
  for (const Metric* metric : metrics.value()) {
    schema.push_back({metric->name, real,
                      metric->is_count ? ColumnEncoding::dictionary : ColumnEncoding::plain});
  }
  schema.push_back({"reason", text});
  return schema;
}

RegionRows::RegionRows(const Job& job, TableBatchSink sink)
    : schema_(region_table_schema(job)), batch_(schema_), sink_(std::move(sink)) {}

// A subject has its metrics in the order of the columns, but only those of its level.
void RegionRows::add_numbers(JsonView subject, double left_out) {
  const size_t end = schema_.size() - 1;
  for (size_t column = class_column; column < end; ++column) {
    std::get<RealValues>(batch_.columns[column])
        .push_back(column == left_out_column ? left_out : undefined);
  }
  const auto set = [&](size_t column, JsonView value) {
    std::get<RealValues>(batch_.columns.at(column)).back() = value.number().value_or(undefined);
  };
  for (auto member = subject.begin(); member != subject.end(); ++member) {
    if (is_key(member.key(), "class")) set(class_column, *member);
    if (is_key(member.key(), "cells")) set(cells_column, *member);
    if (!is_key(member.key(), "metrics")) continue;
    size_t column = first_metric_column;
    for (auto metric = (*member).begin(); metric != subject.end(); ++metric) {
      while (!is_key(metric.key(), schema_.at(column).name)) ++column;
      set(column, *metric);
    }
  }
}

Result<RegionRows::Added> RegionRows::add_texts(const std::string& layer, const std::string& region,
                                                Added added, const std::string& reason) {
  append_text(layer, added.rows, batch_.columns[layer_column]);
  append_text(region, added.rows, batch_.columns[region_column]);
  append_text(std::string(added.status), added.rows, batch_.columns[status_column]);
  append_text(reason, added.rows, batch_.columns.back());
  batch_.rows += added.rows;
  if (batch_.rows >= max_batch_rows / 2) TRY(flush());  // No region has that many classes.
  return added;
}

Result<RegionRows::Added> RegionRows::add(const std::string& layer, const Region& region,
                                          std::string_view entry) {
  const auto [share, landscape, classes] =
      JsonView::of_checked_object(entry).members<3>({"left_out", "landscape", "classes"});
  const double left_out = share.number().value_or(undefined);
  Added added{share.is_null() ? "empty" : region.is_partly_off_the_map ? "partly_off" : "ok", 1};
  add_numbers(landscape, left_out);
  for (const JsonView each : classes) {
    add_numbers(each, left_out);
    ++added.rows;
  }
  return add_texts(layer, region.name, added, "");
}

Result<RegionRows::Added> RegionRows::add(const std::string& layer, const SkippedRegion& region) {
  add_numbers({}, undefined);
  return add_texts(layer, region.name, {"invalid", 1}, region.flaw);
}

}  // namespace patchcensus
