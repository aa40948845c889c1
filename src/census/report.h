// The result document. docs/reference/interface.md describes it.
#pragma once

#include "census/job.h"
#include "census/result_text.h"
#include "metrics/catalogue.h"

namespace patchcensus {

// All that depends on the map and the job alone is the same to the last bit, however the totals
// were come by. What may differ goes under "run", where the caller adds its times.
// Requires: `totals` are those of the whole landscape, and conserved. `absent` comes from
// absent_from_map().
[[nodiscard]] Json report(const Totals& totals, const Job& job, const MapInfo& map,
                          const std::set<Code>& absent = {});

// The same, for whoever only passes its numbers on. Parsing them takes longer than a small census.
struct ReportInHalves {
  std::string numbers;  // A JSON object on one line.
  Json rest;
};
[[nodiscard]] ReportInHalves report_in_halves(const Totals& totals, const Job& job,
                                              const MapInfo& map, const std::set<Code>& absent);

void add_warnings(const std::vector<std::string>& sentences, Json& document);

// What every result ends with: the warnings of its map, and the job as it was run.
void add_warnings_and_run(Json& json, const Job& job, const MapInfo& map);

// The same for a job with regions. Their entries are kept as text, which takes a fifth of the
// memory and needs no further work on its way from a worker to the user.
class RegionReporter {
 public:
  // Requires: `map` outlives it.
  RegionReporter(Job job, const MapInfo& map, size_t regions);

  // One line of JSON. `cells` counts no-data too. Requires: as for report().
  [[nodiscard]] std::string entry(const std::string& name, const Totals& totals,
                                  uint64_t cells) const;

  // Blanks what no entry will show, in the totals of any part of a region.
  void drop_unreported(Totals& totals) const;

  // The document, less its "regions".
  [[nodiscard]] Json rest() const;

 private:
  Job job_;
  const MapInfo& map_;
  Legend styles_;
  std::vector<const Metric*> metrics_;
  bool in_detail_;
  bool reports_shapes_ = true;
  bool has_fewer_metrics_ = false;
};

// Those of the whole result, and those of its first few regions that have their own.
[[nodiscard]] std::vector<std::string> warnings_of(const ResultDocument& result);

// The little of such an entry that is about the whole region.
[[nodiscard]] Json parse_without_classes(std::string_view entry);

}  // namespace patchcensus
